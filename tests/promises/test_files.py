"""The history file, heartbeat logs, the scorer configuration and the scan for leaks."""

import gzip
from pathlib import Path

import pytest
from promise_check.cluster import SCORER_TABLE, Cluster, Node, configure_scorers
from promise_check.heartbeats import load_downtimes
from promise_check.history import RECORD_TYPES, load_history, save_history
from promise_check.scan import compute_marker, scan_files

OWN_SUBJECT = f"pc012abc-m00-{compute_marker(0)}-1"


def test_history_file_round_trips(builder, tmp_path):
    save_history(builder.history, tmp_path / "history.jsonl.gz")
    assert load_history(tmp_path / "history.jsonl.gz") == builder.history


@pytest.mark.parametrize(
    ("version", "covered", "is_pause"),
    [(1, [], False), (2, [1], False), (3, [1], True), (4, [1], True)],
)
def test_history_fixture_opens(tmp_path, version, covered, is_pause):
    fixture = Path(__file__).parent / f"fixtures/history-v{version}.jsonl"
    (tmp_path / "history.jsonl.gz").write_bytes(gzip.compress(fixture.read_bytes()))
    history = load_history(tmp_path / "history.jsonl.gz")
    assert history.setup.member_count == 4
    assert history.exchanges[0].get_outcome() == "created"
    assert history.exchanges[0].level == (2 if version == 4 else None)
    assert history.exports[0].get_content("report") == history.exchanges[0].get_content()
    assert history.decisions[0].covered == covered
    assert history.decisions[0].is_copy == (version == 4)
    assert history.downtimes[0].is_pause == is_pause
    assert all(len(getattr(history, name)) == 1 for name in RECORD_TYPES)


def test_only_long_heartbeat_gaps_are_downtimes(tmp_path):
    path = tmp_path / "heartbeat.log"
    path.write_text('["a0", "m00-0"]\n10.00\n10.01\n10.40\n13.00\n13.01\n')
    downtimes = load_downtimes(path)
    assert [downtime.node for downtime in downtimes] == ["a0", "m00-0"]
    assert (downtimes[0].start_s, downtimes[0].end_s) == pytest.approx((10.3, 13.1))


def test_configure_replaces_scorer_and_its_subtables(tmp_path):
    path = tmp_path / "nodes/m00-0/node.toml"
    path.parent.mkdir(parents=True)
    path.write_text("node = 0\n[scorer]\nx = [1]\n[scorer.weights]\ny = 1\n[http]\nz = 1\n")
    configure_scorers(tmp_path)
    assert path.read_text() == "node = 0\n[http]\nz = 1\n\n" + SCORER_TABLE


@pytest.mark.parametrize(
    ("data", "log", "message_count"),
    [
        ("ciphertext", "", 0),
        (OWN_SUBJECT, "", 1),
        (compute_marker(1), "", 1),
        ("ciphertext", OWN_SUBJECT, 1),
        (None, "", 1),
        ("ciphertext", None, 1),
    ],
)
def test_scan_expects_no_identifier_on_disk(tmp_path, data, log, message_count):
    node = Node("m00-0", 0, "host", "url", "token", tmp_path / "data", ())
    cluster = Cluster(tmp_path, [[node]], [], None)
    for path, text in ((node.data_directory / "file", data), (cluster.get_log_path(node), log)):
        path.parent.mkdir()
        if text is not None:
            path.write_text(text)
    assert len(scan_files(cluster, node)) == message_count
