"""A node that requires client certificates, from a CA and with revocations that OpenSSL writes."""

import contextlib
import functools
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
OIDC_SETTINGS = """
[http.oidc]
issuer = "https://127.0.0.1:1"
audience = "api"
ca_file = "provider.pem"
roles.analyst = ["read"]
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
        return read_metric(node, directory, "client_certificates_rejected_total")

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
    is_trusted = functools.partial(is_name_accepted, node, directory)
    for name in ["first", "second"]:
        create_certificate(directory, name, ISSUED_LEAF)
    run_openssl(directory, f"{CA_COMMAND} -gencrl -out old-crl.pem")
    for name in ["first", "second"]:
        with restore_file(directory / "index"):
            run_openssl(directory, f"{CA_COMMAND} -revoke {name}.pem")
            run_openssl(directory, f"{CA_COMMAND} -gencrl -out {name}-crl.pem")
    concatenate_files(directory, "crl.pem", ["old-crl.pem", "second-crl.pem"])
    wait_until(lambda: is_trusted("first") and not is_trusted("second"))
    concatenate_files(directory, "crl.pem", ["first-crl.pem"])
    wait_until(lambda: not is_trusted("first"))
    assert not is_trusted("second")
    assert is_trusted("client")
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: is_trusted("second"))


def is_name_accepted(node, directory, name):
    with contextlib.suppress(requests.RequestException):
        files = (directory / f"{name}.pem", directory / f"{name}.key")
        headers = {"Authorization": f"Bearer {node.token}"}
        url, ca_file = f"{node.url}/v1/status", directory / "ca.pem"
        return requests.get(url, cert=files, headers=headers, verify=ca_file, timeout=30).ok


def read_metric(node, directory, name):
    text = requests.get(f"{node.url}/metrics", verify=directory / "ca.pem", timeout=30).text
    return float(text.split(f"\nnilhaven_http_{name} ")[1].split()[0])


def run_config_check(node, *options):
    command = [os.environ["NILHAVEN_BINARY"], "config", "check", "--config", node.config]
    return subprocess.run([*command, *options], capture_output=True, text=True)


def test_list_of_the_new_key_revokes_after_a_rekey(node, directory, restart_node):
    def has_failed():
        return read_metric(node, directory, "tls_reload_failed") == 1

    create_certificate(directory, "before-rekey", ISSUED_LEAF)
    run_openssl(directory, f"{NEW_CERTIFICATE} -subj /CN=ca -out new-ca.pem -keyout new-ca.key")
    new_ca_command = "ca -config ca.conf -cert new-ca.pem -keyfile new-ca.key"
    with restore_file(directory / "crl.pem"), restore_file(directory / "client-ca.pem"):
        run_openssl(directory, f"{CA_COMMAND} -revoke before-rekey.pem")
        run_openssl(directory, f"{new_ca_command} -gencrl -out crl.pem")
        wait_until(has_failed)
        assert "add that key's certificate" in run_config_check(node).stderr
        assert not is_name_accepted(node, directory, "before-rekey")
        assert is_name_accepted(node, directory, "client")

        # The files do not show whether the CA has another list for the earlier key.
        concatenate_files(directory, "client-ca.pem", ["ca.pem", "new-ca.pem"])
        assert "client_crl_covers_earlier_keys" in run_config_check(node).stderr
        restart_node(node, ca_file=directory / "ca.pem")
        assert has_failed()
        assert not is_name_accepted(node, directory, "client")

        with restore_file(node.config):
            node.config.write_text(
                node.config.read_text() + "client_crl_covers_earlier_keys = true\n"
            )
            assert run_config_check(node).returncode == 0
            restart_node(node, ca_file=directory / "ca.pem")
        wait_until(lambda: is_name_accepted(node, directory, "client"))
        assert not has_failed()
        assert not is_name_accepted(node, directory, "before-rekey")
    restart_node(node, ca_file=directory / "ca.pem")
    wait_until(lambda: is_name_accepted(node, directory, "client"))


@pytest.mark.parametrize("is_continued", [False, True])
def test_sighup_keeps_an_earlier_keys_list_only_if_it_is_continued(node, directory, is_continued):
    def publish_list(command):
        run_openssl(directory, f"{command} -gencrl -out next-crl.pem")
        (directory / "next-crl.pem").rename(directory / "crl.pem")
        os.kill(node.pid, signal.SIGHUP)

    is_trusted = functools.partial(is_name_accepted, node, directory)
    run_openssl(directory, f"{NEW_CERTIFICATE} -subj /CN=ca -out new-ca.pem -keyout new-ca.key")
    new_ca_command = CA_COMMAND.replace("ca.pem", "new-ca.pem").replace("ca.key", "new-ca.key")
    create_certificate(directory, "of-old-key", ISSUED_LEAF)
    create_certificate(directory, "of-new-key", f"{LEAF} -CA new-ca.pem -CAkey new-ca.key")
    with restore_file(directory / "crl.pem"), restore_file(directory / "client-ca.pem"):
        concatenate_files(directory, "client-ca.pem", ["ca.pem", "new-ca.pem"])
        with restore_file(directory / "index"):
            run_openssl(directory, f"{CA_COMMAND} -revoke of-old-key.pem")
            publish_list(CA_COMMAND)
            wait_until(lambda: not is_trusted("of-old-key") and is_trusted("client"))
        if is_continued:
            run_openssl(directory, f"{CA_COMMAND} -revoke of-old-key.pem")
        publish_list(new_ca_command)
        wait_until(lambda: is_trusted("of-new-key"))
        wait_until(lambda: bool(is_trusted("client")) == is_continued)
        assert not is_trusted("of-old-key")
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: read_metric(node, directory, "tls_reload_failed") == 0)


def test_distribution_point_may_be_a_directory_name(node, directory):
    points = "".join(
        f"[point{number}]\nfullname = dirName:name{number}\n[name{number}]\nCN = CRL{number}\n"
        f"[leaf{number}]\ncrlDistributionPoints = point{number}\n"
        for number in (1, 2)
    )
    scope = "[scope]\nissuingDistributionPoint = critical, @point1\n"
    (directory / "points.conf").write_text(CA_SETTINGS + points + scope)
    for number in (1, 2):
        options = f"{ISSUED_LEAF} -config points.conf -extensions leaf{number}"
        create_certificate(directory, f"partition-{number}", options)
    with restore_file(directory / "crl.pem"):
        command = CA_COMMAND.replace("ca.conf", "points.conf")
        run_openssl(directory, f"{command} -gencrl -crlexts scope -out crl.pem")
        os.kill(node.pid, signal.SIGHUP)
        wait_until(lambda: not is_name_accepted(node, directory, "partition-2"))
        assert is_name_accepted(node, directory, "partition-1")


@pytest.mark.parametrize(
    ("key", "digest", "expected_cause"),
    [
        ("ec -pkeyopt ec_paramgen_curve:P-521", "sha256", "client_ca.*CN=other.*its key is not"),
        ("rsa:1024", "sha256", "client_ca.*CN=other.*its key is not"),
        ("ec -pkeyopt ec_paramgen_curve:P-384", "sha512", "client_crl.*CN=other.*algorithm"),
        ("rsa:2048", "sha1", "client_crl.*CN=other.*algorithm"),
        ("rsa:2048", "sha512", None),
        ("ed25519", "default", None),
    ],
)
def test_config_check_refuses_an_unusable_ca(node, directory, key, digest, expected_cause):
    files = "-subj /CN=other -out other.pem -keyout other.key"
    run_openssl(directory, f"req -x509 -newkey {key} -noenc -days 2 {files}")
    command = "ca -config ca.conf -cert other.pem -keyfile other.key"
    run_openssl(directory, f"{command} -gencrl -md {digest} -out other-crl.pem")
    create_certificate(directory, "of-other", f"{LEAF} -CA other.pem -CAkey other.key")
    with restore_file(directory / "crl.pem"), restore_file(directory / "client-ca.pem"):
        concatenate_files(directory, "crl.pem", ["crl.pem", "other-crl.pem"])
        concatenate_files(directory, "client-ca.pem", ["ca.pem", "other.pem"])
        os.kill(node.pid, signal.SIGHUP)
        for result in [run_config_check(node), run_config_check(node, "--reload")]:
            assert (result.returncode != 0) == bool(expected_cause), result.stderr
            assert re.search(expected_cause or "", result.stderr)
        if expected_cause:
            wait_until(lambda: read_metric(node, directory, "tls_reload_failed") == 1)
            assert not is_name_accepted(node, directory, "of-other")
        else:
            wait_until(lambda: is_name_accepted(node, directory, "of-other"))
        assert is_name_accepted(node, directory, "client")
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: read_metric(node, directory, "tls_reload_failed") == 0)
    wait_until(lambda: not is_name_accepted(node, directory, "of-other"))


@pytest.mark.parametrize(
    ("old", "new", "expected_cause"),
    [
        ("[keys]\n", '[keys]\ncommand = ["false"]\n', "keys.command"),
        ("[http.tls]\n", f"{OIDC_SETTINGS}[http.tls]\n", "no CA is usable"),
    ],
)
def test_reload_needs_only_the_tls_files(node, directory, old, new, expected_cause):
    files = f"-subj /CN=provider -out {node.config.parent}/provider.pem -keyout provider.key"
    run_openssl(directory, f"{NEW_CERTIFICATE.replace('P-256', 'P-521')} {files}")
    with restore_file(node.config):
        node.config.write_text(node.config.read_text().replace(old, new))
        result = run_config_check(node)
        assert result.returncode != 0 and expected_cause in result.stderr
        assert run_config_check(node, "--reload").returncode == 0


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


def test_failed_reload_of_the_node_certificate_has_a_metric(node, directory):
    def has_value(expected):
        text = requests.get(f"{node.url}/metrics", verify=directory / "ca.pem", timeout=30).text
        return f"\nnilhaven_node_certificate_reload_failed {expected}\n" in text

    with restore_file(node.config.parent / "keys/node.pem"):
        (node.config.parent / "keys/node.pem").write_text("truncated")
        wait_until(lambda: has_value(1))
    wait_until(lambda: has_value(0))
