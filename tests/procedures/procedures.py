"""The procedures of docs/setup.md and docs/operations.md, on a running consortium."""

import re
import shutil
import time

from promise_check.client import read_clock
from promise_check.cluster import SCORER_PATTERN, SCORER_TABLE
from promise_check.history import Downtime
from support.consortium import Node, stop_nodes, wait_until

# `manifest sign` and `manifest publish` refuse a new committee that starts within 60 s.
COMMITTEE_DELAY_S = 75


def configure_scorer(node):
    path = node.directory / "node.toml"
    path.write_text(SCORER_PATTERN.sub("", path.read_text()) + "\n" + SCORER_TABLE)


def get_store_addresses(member):
    settings = (member.nodes[0].directory / "node.toml").read_text()
    return re.findall(r'\[\[store\.peers\]\]\nnode = \d+\naddress = "(.+)"', settings)


class Procedures:
    """Each method of PROCEDURE_NAMES returns once the nodes that it restarted are ready."""

    def __init__(self, consortium, generator):
        self.consortium, self.generator = consortium, generator
        self.aggregators = consortium.aggregators
        self.addresses = {
            aggregator: self.get_declared_address(aggregator) for aggregator in self.aggregators
        }
        self.downtimes = []
        self.absent_member = None
        self.committee_start_s = 0

    def get_declared_address(self, aggregator):
        manifest = aggregator.nodes[0].send_request("GET", "/v1/manifest")[1]["manifest"]
        (entry,) = (item for item in manifest["aggregators"] if item["name"] == aggregator.name)
        return entry["addresses"]

    def select_member(self):
        members = self.consortium.members
        return self.generator.choice([item for item in members if item is not self.absent_member])

    def restart_nodes(self, nodes, run_while_stopped=lambda: None):
        start_s = read_clock()
        stop_nodes(nodes)
        run_while_stopped()
        for node in nodes:
            node.start()
            self.downtimes.append(Downtime(node.name, start_s, read_clock()))
        for node in nodes:
            wait_until(node.is_ready, f"{node.name} is ready", timeout_s=120)

    def run_during_outage(self, procedure):
        """Runs `procedure` while all nodes of one member are down for maintenance."""
        member = self.select_member()
        self.consortium.wait_safe([member])
        self.absent_member = member
        self.restart_nodes(member.nodes, procedure)
        self.absent_member = None

    def publish_change(self, *options, contributors=()):
        self.consortium.run_command("manifest", "draft", *options)
        self.consortium.finalize_draft(contributors)
        self.consortium.publish_version()
        self.consortium.accept_version()

    def renew_node(self, node):
        node.organization.run_command("config", "renew", f"--node-dir={node.directory}")

    def generate_node(self, organization, number, *options):
        node = organization.nodes[number]
        options = [*options, f"--node={number}", f"--http-listen=127.0.0.1:{node.http_port}"]
        organization.run_command("config", "generate", f"--node-dir={node.directory}", *options)

    def replace_node(self, organization, number, *options):
        node = organization.nodes[number]

        def replace_machine():
            (node.directory / "node.log").rename(f"{node.directory}.{len(self.downtimes)}.log")
            shutil.rmtree(node.directory)
            shutil.rmtree(node.runtime_directory)
            self.generate_node(organization, number, *options)
            if organization.role == "member":
                configure_scorer(node)

        return replace_machine

    def publish_addresses(self, aggregators):
        for aggregator in aggregators:
            options = [f"--address={address}" for address in self.addresses[aggregator]]
            aggregator.run_command("org", "set-addresses", *options)
        self.publish_change("--update", ",".join(aggregator.name for aggregator in aggregators))

    def rotate_ca(self, organization):
        organization.run_command("org", "rotate-ca")
        self.publish_change("--update", organization.name)
        for node in organization.nodes:
            self.renew_node(node)
            self.restart_nodes([node])
        organization.run_command("org", "retire-ca")
        self.publish_change("--update", organization.name)

    def rotate_member_ca(self):
        self.rotate_ca(self.select_member())

    def rotate_aggregator_ca(self):
        self.rotate_ca(self.generator.choice(self.aggregators))

    def rotate_secrets(self):
        member = self.select_member()
        options = ["--rotate-seeds", member.name, "--rotate-sealing-key"]
        self.publish_change(*options, contributors=[member])

    def refresh_shares(self):
        for step in ("round1", "round2", "finish"):
            for aggregator in self.aggregators:
                aggregator.run_command("refresh", step)
        for aggregator in self.aggregators:
            for node in aggregator.nodes:
                self.renew_node(node)
        self.publish_change("--refresh-shares")

    def withdraw_version(self):
        """Replaces a draft that one aggregator has signed."""
        consortium, signer = self.consortium, self.generator.choice(self.aggregators)

        def assemble_draft(*options):
            consortium.run_command("manifest", "draft", *options)
            review = consortium.run_command("manifest", "assemble")
            return re.search(r"^hash: ([0-9a-f]{64})", review, re.MULTILINE)[1]

        old_hash = assemble_draft(f"--queries-per-s={self.generator.randint(1000, 1999)}")
        signer.run_command("manifest", "sign", "--hash", old_hash)
        new_hash = assemble_draft("--replace", f"--queries-per-s={2000 + consortium.version}")
        signer.run_command("manifest", "sign", "--hash", new_hash, "--abandon", old_hash)
        consortium.finalize_draft(signers=[item for item in self.aggregators if item is not signer])
        consortium.publish_version()
        consortium.accept_version()

    def revert_cohort_size(self):
        """Publishes a cohort size that no member approves, and then the previous one."""
        self.publish_change("--cohort-size=1")
        self.publish_change("--cohort-size=2")

    def move_member_node(self):
        member = self.select_member()
        addresses = get_store_addresses(member)
        number = self.generator.randrange(len(addresses))
        old_address, addresses[number] = addresses[number], self.consortium.allocate_address()
        replace_machine = self.replace_node(member, number, f"--store-peers={','.join(addresses)}")
        replaced_node, start_s = member.nodes[number], read_clock()
        stop_nodes([replaced_node])
        replace_machine()
        replaced_node.start()
        self.downtimes.append(Downtime(replaced_node.name, start_s, read_clock()))
        for node in member.nodes:
            if node is not replaced_node:
                path = node.directory / "node.toml"
                path.write_text(path.read_text().replace(old_address, addresses[number]))
                self.restart_nodes([node])
        wait_until(replaced_node.is_ready, f"{replaced_node.name} is ready", timeout_s=120)

    def move_aggregator_node(self):
        aggregator = self.generator.choice(self.aggregators)
        number = self.generator.randrange(len(aggregator.nodes))
        self.addresses[aggregator][number] = self.consortium.allocate_address()
        self.publish_addresses([aggregator])
        self.restart_nodes([aggregator.nodes[number]], self.replace_node(aggregator, number))

    def add_committee(self):
        """Returns before the committee's start, so that later procedures overlap it."""
        for aggregator in self.aggregators:
            self.addresses[aggregator].append(self.consortium.allocate_address())
        self.publish_addresses(self.aggregators)
        number = len(self.aggregators[0].nodes)
        for aggregator in self.aggregators:
            aggregator.nodes.append(Node(aggregator, number))
            self.generate_node(aggregator, number)
            aggregator.nodes[number].start()
        self.committee_start_s = time.time() + COMMITTEE_DELAY_S
        start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.committee_start_s))
        self.publish_change(f"--committees={number + 1}", f"--committees-from={start}")
        for aggregator in self.aggregators:
            wait_until(aggregator.nodes[number].is_ready, "the new committee votes", timeout_s=120)


PROCEDURE_NAMES = (
    "rotate_member_ca",
    "rotate_aggregator_ca",
    "rotate_secrets",
    "refresh_shares",
    "withdraw_version",
    "revert_cohort_size",
    "move_member_node",
    "move_aggregator_node",
    "add_committee",
)
