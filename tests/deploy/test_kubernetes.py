"""Runs the Kubernetes examples' commands without a container, on directories for their mounts."""

import os
import re
import socket
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import kubernetes_validate
import pytest
import requests
import yaml

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
AGGREGATORS, MEMBERS = ["a0", "a1", "a2"], ["m0", "m1", "m2", "m3"]
ROLES = ["member", "aggregator"]


def load_resources(role):
    return list(yaml.safe_load_all((DEPLOY_DIRECTORY / f"kubernetes/{role}.yaml").read_text()))


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def run_as(root, organization, arguments):
    environment = {"NILHAVEN_ORG": organization, "NILHAVEN_EXCHANGE": "exchange"}
    command = [os.environ["NILHAVEN_BINARY"], *arguments.split()]
    return subprocess.check_output(command, cwd=root, env=environment, text=True)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """A directory with each organization's directory, after the steps of docs/setup.md."""

    def run_at_each(organizations, arguments):
        return [run_as(root, organization, arguments) for organization in organizations]

    root = tmp_path_factory.mktemp("consortium")
    for name in AGGREGATORS + MEMBERS:
        role = "member" if name in MEMBERS else f"aggregator --address {find_free_address()}"
        run_as(root, name, f"org init --consortium payments --name {name} --role {role}")
    for step in ["round1", "round2", "finish"]:
        run_at_each(AGGREGATORS, f"ceremony {step}")
    run_as(root, "a0", "manifest draft --min-responders 2")
    run_at_each(MEMBERS, "manifest contribute")
    manifest_hash = re.search(r"^hash\W+(\w+)", run_as(root, "a0", "manifest assemble"), re.M)[1]
    run_at_each(AGGREGATORS, f"manifest sign --hash {manifest_hash}")
    run_as(root, "a0", "manifest finalize")
    run_at_each(AGGREGATORS + MEMBERS, f"manifest accept --hash {manifest_hash}")
    return root


class Pod:
    """The first pod of an example, with each mount path below `root`."""

    def __init__(self, role, consortium, root):
        self.root, self.name, self.address = root, f"nilhaven-{role}-0", find_free_address()
        self.spec = load_resources(role)[-1]["spec"]["template"]["spec"]
        for path in ["node", "volume", "secrets/node", "secrets/http"]:
            (root / path).mkdir(parents=True)
        self.certificate, key = root / "secrets/http/tls.crt", root / "secrets/http/tls.key"
        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90"
        request += " -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
        request += f" -keyout {key} -out {self.certificate}"
        subprocess.run(["openssl", *request.split()], check=True, capture_output=True)
        key.chmod(0o440)
        arguments = f"config generate --node-dir {root / self.name} --http-listen {self.address}"
        arguments += f" --http-certificate {self.certificate} --http-private-key {key}"
        if role == "member":
            arguments += " --store-peers " + ",".join(find_free_address() for _ in range(3))
        run_as(consortium, "m0" if role == "member" else "a0", arguments)
        with tarfile.open(root / f"secrets/node/{self.name}.tar.gz", "w:gz") as archive:
            archive.add(root / self.name, self.name)

    def map_paths(self, words):
        pattern = r'(?<![^\s"])/(?=node|volume|secrets)'
        return [re.sub(pattern, f"{self.root}/", word) for word in words]

    def unpack_node_directory(self):
        path = f"{Path(os.environ['NILHAVEN_BINARY']).parent}:{os.environ['PATH']}"
        command = self.map_paths(self.spec["initContainers"][-1]["command"])
        subprocess.run(command, env={"PATH": path, "POD_NAME": self.name}, check=True, timeout=60)

    def start_node(self, runtime_directory):
        dockerfile = (DEPLOY_DIRECTORY / "docker/Dockerfile").read_text()
        container = self.spec["containers"][0]
        mount = next(entry for entry in container["volumeMounts"] if entry["name"] == "runtime")
        variable, suffix = re.search(rf"(\w+)={mount['mountPath']}(\S*)", dockerfile).groups()
        return subprocess.Popen(
            [os.environ["NILHAVEN_BINARY"], *self.map_paths(container["args"])],
            env={variable: f"{runtime_directory}{suffix}"},
            stderr=subprocess.PIPE,
            text=True,
        )

    def is_live(self):
        path = self.spec["containers"][0]["livenessProbe"]["httpGet"]["path"]
        try:
            return requests.get(f"https://{self.address}{path}", verify=self.certificate).ok
        except requests.ConnectionError:
            return False


@pytest.mark.parametrize("role", ROLES)
def test_resources_match_the_schema(role):
    for resource in load_resources(role):
        kubernetes_validate.validate(resource, "1.34", strict=True)


@pytest.mark.parametrize("role", ROLES)
def test_recreated_pod_keeps_its_marker(role, consortium, tmp_path):
    pod, marker_names = Pod(role, consortium, tmp_path), []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:
        for _ in range(2):
            pod.unpack_node_directory()
            with pod.start_node(runtime_directory) as node:
                try:
                    deadline = time.monotonic() + 60
                    while not (pod.is_live() and any(tmp_path.glob("volume/**/attestation-1"))):
                        assert node.poll() is None, node.stderr.read()
                        assert time.monotonic() < deadline, "the node bound no marker in 60 s"
                        time.sleep(0.1)
                finally:
                    node.terminate()
                    node.communicate()
            assert node.returncode == 0
            marker_names.append(sorted(os.listdir(f"{runtime_directory}/markers")))
    assert marker_names[0]
    assert marker_names[0] == marker_names[1]
    assert not any(tmp_path.glob("volume/**/keys"))


def test_node_does_not_start_without_a_tmpfs(consortium, tmp_path):
    pod = Pod("aggregator", consortium, tmp_path)
    pod.unpack_node_directory()
    # /tmp may be a tmpfs, whereas /var/tmp persists.
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as directory,
        pod.start_node(directory) as node,
    ):
        try:
            _, errors = node.communicate(timeout=30)
        finally:
            node.kill()
    assert node.returncode == 1
    assert "is not on a tmpfs" in errors


@pytest.mark.parametrize("role", ROLES)
def test_volume_gains_the_versions_of_a_renewed_secret(role, consortium, tmp_path):
    pod = Pod(role, consortium, tmp_path)
    pod.unpack_node_directory()
    manifests = tmp_path / "volume/manifests"
    newest = max(manifests.glob("[0-9]*.json"))
    contents = newest.read_bytes()
    newest.unlink()
    (manifests / "api-tokens.json").write_text("kept")
    pod.unpack_node_directory()
    assert newest.read_bytes() == contents
    assert (manifests / "api-tokens.json").read_text() == "kept"


def test_volume_gains_the_approvals_of_a_renewed_secret(consortium, tmp_path):
    pod = Pod("member", consortium, tmp_path)
    pod.unpack_node_directory()
    manifests = tmp_path / "volume/manifests"
    renewed = (manifests / "approvals.json").read_text()
    own = re.sub(r"[0-9a-f]{64}", "0" * 64, renewed)
    assert own != renewed
    for path in manifests.glob("approvals*.json"):
        path.write_text(own)
    pod.unpack_node_directory()
    assert (manifests / "approvals.json").read_text() == own
    assert (manifests / "approvals.provisioned.json").read_text() == renewed
