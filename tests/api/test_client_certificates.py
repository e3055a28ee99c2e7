"""A node that requires client certificates, from a CA and with revocations that OpenSSL writes."""

import contextlib
import os
import re
import signal
import ssl
import subprocess
import time
from urllib.parse import urlsplit

import pytest
import requests
from cluster import wait_until

from nilhaven import Client, ProblemError, RetryPolicy, UnavailableError

SETTINGS = """
[http.tls]
certificate = "{directory}/server.pem"
private_key = "{directory}/server.key"
client_ca = "{directory}/client-ca.pem"
client_crl = "{directory}/crl.pem"
"""
CA_SETTINGS = """
[ca]
default_ca = own
[own]
database = index
default_md = sha256
default_crl_days = 1
crlnumber = crlnumber
serial = serial
copy_extensions = copy
policy = names
[names]
commonName = supplied
"""
NEW_CERTIFICATE = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 2"
LEAF = "-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
ISSUED_LEAF = f"{LEAF} -CA ca.pem -CAkey ca.key"
CA_COMMAND = "ca -config ca.conf -cert ca.pem -keyfile ca.key"


def run_openssl(directory, arguments):
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def create_certificate(directory, name, options):
    files = f"-subj /CN={name} -out {name}.pem -keyout {name}.key"
    run_openssl(directory, f"{NEW_CERTIFICATE} {files} {options}")


def concatenate_files(directory, output_name, names):
    (directory / output_name).write_text("".join((directory / name).read_text() for name in names))


@contextlib.contextmanager
def restore_file(path):
    text = path.read_text()
    yield
    path.write_text(text)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pki")
    for name, text in [("ca.conf", CA_SETTINGS), ("index", ""), ("crlnumber", "01\n")]:
        (directory / name).write_text(text)
    for name, options in [
        ("ca", "-addext keyUsage=keyCertSign,cRLSign"),
        ("server", ISSUED_LEAF),
        ("client", ISSUED_LEAF),
        ("leaked", ISSUED_LEAF),
        ("self-signed", LEAF),
    ]:
        create_certificate(directory, name, options)
    concatenate_files(directory, "client-ca.pem", ["ca.pem"])
    run_openssl(directory, f"{CA_COMMAND} -gencrl -out crl.pem")
    return directory


@pytest.fixture(scope="module")
def node(cluster, directory, restart_node):
    node = cluster.get_node("member")
    with node.config.open("a") as config:
        config.write(SETTINGS.format(directory=directory))
    node.url = node.url.replace("http:", "https:")
    restart_node(node, ca_file=directory / "ca.pem")
    return node


def connect(node, directory, name=None, token=None):
    files = name and {"cert_file": directory / f"{name}.pem", "key_file": directory / f"{name}.key"}
    return Client(
        node.url,
        token or node.token,
        ca_file=directory / "ca.pem",
        report_policy=RetryPolicy(timeout_s=5, attempt_timeout_s=5),
        **(files or {}),
    )


def is_accepted(client):
    with contextlib.suppress(ProblemError, UnavailableError):
        return bool(client.list_tokens())


def test_request_needs_both_a_certificate_and_a_token(node, directory):
    wait_until(lambda: is_accepted(connect(node, directory, "client")))
    with pytest.raises(ProblemError, match="client certificate is missing"):
        connect(node, directory).list_tokens()
    with pytest.raises(ProblemError, match="bearer token"):
        connect(node, directory, "client", token="wrong").list_tokens()
    with pytest.raises(UnavailableError):
        connect(node, directory, "self-signed").list_tokens()

    command = [os.environ["NILHAVEN_BINARY"], "token", "list", "--url", node.url]
    command += ["--token", node.token, "--ca-file=ca.pem", "--cert-file=client.pem"]
    for key_name, expected in [("client", "config"), ("leaked", "private key of that leaf")]:
        result = subprocess.run(
            [*command, f"--key-file={key_name}.key"], cwd=directory, capture_output=True, text=True
        )
        assert expected in result.stdout + result.stderr


def test_rejected_certificate_is_counted(node, directory):
    def get_rejection_count():
        text = requests.get(f"{node.url}/metrics", verify=directory / "ca.pem", timeout=30).text
        return int(text.split("\nnilhaven_http_client_certificates_rejected_total ")[1].split()[0])

    initial_count = get_rejection_count()
    assert not is_accepted(connect(node, directory, "self-signed"))
    wait_until(lambda: get_rejection_count() > initial_count)


def test_certificate_of_version_1_is_named(directory):
    certificate = ssl.PEM_cert_to_DER_cert((directory / "client.pem").read_text())
    version_3, version_1 = bytes.fromhex("a003020102"), bytes.fromhex("a003020100")
    certificate = certificate.replace(version_3, version_1, 1)
    (directory / "version-1.pem").write_text(ssl.DER_cert_to_PEM_cert(certificate))
    command = [os.environ["NILHAVEN_BINARY"], "status", "--url=https://127.0.0.1:1", "--token=a"]
    command += ["--ca-file=ca.pem", "--cert-file=version-1.pem", "--key-file=client.key"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert "X.509 version 3" in result.stderr


def test_revocation_applies_to_an_open_connection_after_sighup(node, directory):
    session = requests.Session()
    session.cert = (directory / "leaked.pem", directory / "leaked.key")
    session.headers["Authorization"] = f"Bearer {node.token}"

    def get_status():
        return session.get(f"{node.url}/v1/status", verify=directory / "ca.pem", timeout=30)

    assert get_status().ok
    run_openssl(directory, f"{CA_COMMAND} -revoke leaked.pem")
    run_openssl(directory, f"{CA_COMMAND} -gencrl -out crl.pem")
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: "Revoked" in get_status().text)
    assert not is_accepted(connect(node, directory, "leaked"))
    wait_until(lambda: is_accepted(connect(node, directory, "client")))


def test_handshake_names_the_cas_in_use(node, directory):
    def list_ca_names():
        command = ["openssl", "s_client", "-connect", node.url.removeprefix("https://")]
        output = subprocess.run(command, input="", capture_output=True, text=True).stdout
        return re.findall(r"^CN ?= ?(.+)$", output.partition("certificate CA names")[2], re.M)

    assert list_ca_names() == ["ca"]
    with restore_file(directory / "client-ca.pem"):
        concatenate_files(directory, "client-ca.pem", ["ca.pem", "self-signed.pem"])
        wait_until(lambda: list_ca_names() == ["ca", "self-signed"])
    wait_until(lambda: list_ca_names() == ["ca"])


def test_only_sighup_removes_a_revocation_list(node, directory):
    def is_name_accepted(name):
        with contextlib.suppress(requests.RequestException):
            files = (directory / f"{name}.pem", directory / f"{name}.key")
            headers = {"Authorization": f"Bearer {node.token}"}
            url, ca_file = f"{node.url}/v1/status", directory / "ca.pem"
            return requests.get(url, cert=files, headers=headers, verify=ca_file, timeout=30).ok

    for name in ["first", "second"]:
        create_certificate(directory, name, ISSUED_LEAF)
    run_openssl(directory, f"{CA_COMMAND} -gencrl -out old-crl.pem")
    for name in ["first", "second"]:
        with restore_file(directory / "index"):
            run_openssl(directory, f"{CA_COMMAND} -revoke {name}.pem")
            run_openssl(directory, f"{CA_COMMAND} -gencrl -out {name}-crl.pem")
    concatenate_files(directory, "crl.pem", ["old-crl.pem", "second-crl.pem"])
    wait_until(lambda: is_name_accepted("first") and not is_name_accepted("second"))
    concatenate_files(directory, "crl.pem", ["first-crl.pem"])
    wait_until(lambda: not is_name_accepted("first"))
    assert not is_name_accepted("second")
    assert is_name_accepted("client")
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: is_name_accepted("second"))


def fetch_server_certificate(node):
    return ssl.get_server_certificate(("127.0.0.1", urlsplit(node.url).port))


def test_leaf_whose_chain_is_not_written_yet_keeps_its_issuer(node, directory):
    create_certificate(directory, "issuer", "-addext keyUsage=keyCertSign -CA ca.pem -CAkey ca.key")
    for name, chain in [("whole", ["issuer.pem"]), ("partial", [])]:
        options = f"-subj /CN={name} -key server.key {LEAF} -CA issuer.pem -CAkey issuer.key"
        run_openssl(directory, f"req -x509 -days 2 -out {name}.pem {options}")
        concatenate_files(directory, "server.pem", [f"{name}.pem", *chain])
        leaf = (directory / f"{name}.pem").read_text()
        wait_until(lambda leaf=leaf: fetch_server_certificate(node) == leaf)
        assert requests.get(f"{node.url}/healthz", verify=directory / "ca.pem", timeout=30).ok


def test_certificate_is_loaded_once_it_becomes_valid(node, directory):
    run_openssl(directory, f"req -new -key server.key -subj /CN=renewed {LEAF} -out renewed.csr")
    # The node first reads the file after at most two polls of 2 s.
    start = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + 8))
    options = f"-batch -notext -rand_serial -outdir . -days 2 -startdate {start}"
    run_openssl(directory, f"{CA_COMMAND} {options} -in renewed.csr -out renewed.pem")
    concatenate_files(directory, "server.pem", ["renewed.pem"])
    wait_until(lambda: fetch_server_certificate(node) == (directory / "renewed.pem").read_text())
