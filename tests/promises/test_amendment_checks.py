"""Histories with own levels, amendments, victims and staged batches. Member 2 reports."""

import pytest
from promise_check.history import Export

AMENDING_OPERATIONS = pytest.mark.parametrize("operation", ["amend", "set_level"])
COVERED_MEMBERS = pytest.mark.parametrize("covered", [[], [2]])


@pytest.mark.parametrize(
    ("own_level", "level", "expected"),
    [(3, 3, set()), (3, 2, {"report_missing"}), (1, 2, set()), (1, 3, {"sum_too_high"})],
)
def test_level_is_maximum_of_own_and_scored_levels(builder, own_level, level, expected):
    builder.add_write(20, "created", report_id="first")
    builder.add_write(20, "created", report_id="second")
    builder.add_change("save", 20, "created", level=own_level)
    builder.add_verdict(30, level)
    assert builder.list_broken_rules() == expected


@AMENDING_OPERATIONS
@COVERED_MEMBERS
@pytest.mark.parametrize(
    ("outcome", "time_s", "level", "expected"),
    [
        ("amended", 29, 4, {"sum_too_high"}),
        ("amended", 35, 2, set()),
        ("amended", 35, 4, set()),
        ("amended", 35, 0, {"report_missing"}),
        ("amended", 35, 3, {"level_never_written"}),
        ("amended", 35.2, 2, {"report_missing"}),
        ("not_saved", 40, 2, set()),
        ("not_saved", 40, 4, set()),
    ],
)
def test_new_level_replaces_old_one_atomically(
    builder, operation, covered, outcome, time_s, level, expected
):
    builder.add_change("save", 20, "created", level=2)
    builder.add_change(operation, 30, outcome, level=4, revision=2)
    builder.add_verdict(time_s, level, covered=covered)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize("victims", [[], ["subject"]])
@pytest.mark.parametrize(("time_s", "expected"), [(35, set()), (35.2, {"sum_too_high"})])
def test_former_suspect_must_not_count(builder, victims, time_s, expected):
    builder.add_change("save", 20, "created")
    builder.add_change("amend", 30, "amended", ["other"], victims=victims, revision=2)
    builder.add_verdict(time_s, 1)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("level", "expected"), [(0, set()), (1, {"sum_too_high"})])
def test_victim_must_never_count(builder, level, expected):
    builder.add_change("save", 20, "created", ["other"], victims=["subject"])
    builder.add_verdict(21, level)
    assert builder.list_broken_rules() == expected


@AMENDING_OPERATIONS
@pytest.mark.parametrize(
    ("receipts", "expected"),
    [
        ([("amended", 2, 1), ("duplicate", 2, 1), ("conflict", 2, 4)], set()),
        ([("amended", 2, 1), ("amended", 3, 4), ("conflict", 2, 1)], set()),
        ([("amended", 2, 1), ("amended", 2, 4)], {"saved_twice"}),
        ([("amended", 2, 1), ("duplicate", 2, 4)], {"saved_twice"}),
        ([("duplicate", 2, 1), ("amended", 2, 1)], {"amendment_lost"}),
        ([("amended", 3, 1), ("amended", 2, 4)], {"stale_revision_accepted"}),
        ([("amended", 2, 1), ("conflict", 3, 4)], {"false_report_conflict"}),
        ([("report_not_found", 2, 1)], {"report_lost"}),
    ],
)
def test_amendment_receipts_must_agree(builder, operation, receipts, expected):
    builder.add_change("save", 20, "created")
    for time_s, (outcome, revision, level) in enumerate(receipts, start=21):
        builder.add_change(operation, time_s, outcome, level=level, revision=revision)
    builder.add_change("save", 30, "duplicate")
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("outcome", "expected"), [("conflict", set()), ("amended", {"retraction_lost"})]
)
def test_amendment_must_not_undo_retraction(builder, outcome, expected):
    builder.add_change("save", 20, "created")
    builder.add_write(21, "retracted", None)
    builder.add_change("amend", 22, outcome, revision=2)
    assert builder.list_broken_rules() == expected


def test_repeated_save_must_not_conflict_with_amendment(builder):
    builder.add_change("save", 20, "created")
    builder.add_change("amend", 21, "amended", ["other"], revision=2)
    builder.add_change("save", 22, "conflict")
    assert builder.list_broken_rules() == {"false_report_conflict"}


@pytest.mark.parametrize(
    ("first_outcome", "expected"), [("not_saved", set()), ("conflict", {"sum_too_high"})]
)
def test_rejected_amendment_must_not_count(builder, first_outcome, expected):
    builder.add_change("save", 20, "created")
    builder.add_change("amend", 30, first_outcome, level=4, revision=2)
    builder.add_change("amend", 30, "amended", level=2, revision=3)
    builder.add_change("amend", 31, "conflict", level=4, revision=2)
    builder.add_verdict(32, 4)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(
    ("victims", "level", "revision", "is_valid"),
    [(["payer"], 3, 2, True), ([], 3, 2, False), (["payer"], 1, 2, False), ([], None, 1, False)],
)
def test_reads_and_exports_must_show_latest_revision(builder, victims, level, revision, is_valid):
    builder.add_change("save", 20, "created")
    builder.add_change("amend", 21, "amended", victims=["payer"], level=3, revision=2)
    items = [{"value": "subject"}] + [{"value": value, "role": "victim"} for value in victims]
    record = {"state": "live", "identifiers": items, "level": level, "revision": revision}
    builder.add_exchange("read", 2, "report", [], 21.2, 200, record)
    live = {f"probe-{index}": [builder.probes[0]] for index in range(4)} | {"report": ["subject"]}
    attributes = {"report": (victims, level, revision)}
    builder.history.exports.append(Export(2, "node", live, [], attributes))
    assert builder.list_broken_rules() == (set() if is_valid else {"wrong_read", "wrong_export"})


@COVERED_MEMBERS
@pytest.mark.parametrize(
    ("outcome", "time_s", "level", "expected"),
    [
        ("pending", 40, 0, set()),
        ("pending", 40, 1, set()),
        ("committed", 35, 0, set()),
        ("committed", 35.2, 0, {"report_missing"}),
        ("committed", 40, 1, set()),
        ("committed", 40, 2, {"sum_too_high"}),
    ],
)
def test_staged_report_must_count_after_commit(builder, covered, outcome, time_s, level, expected):
    builder.add_change("stage", 20, "created")
    builder.add_change("commit", 30, outcome)
    builder.add_verdict(time_s, level, covered=covered)
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize("operation", ["save", "stage"])
@pytest.mark.parametrize(
    ("outcome", "expected"), [("pending", set()), ("committed", {"report_lost", "wrong_read"})]
)
def test_staged_report_may_be_lost_only_before_commit(builder, operation, outcome, expected):
    builder.add_change("stage", 20, "created")
    builder.add_change("commit", 21, outcome)
    builder.add_exchange("read", 2, "report", [], 22, 404, {"code": "report_not_found"})
    builder.add_change(operation, 23, "created")
    assert builder.list_broken_rules() == expected


@pytest.mark.parametrize(("outcome", "is_valid"), [("retracted", True), ("created", False)])
def test_staging_must_not_undo_retraction(builder, outcome, is_valid):
    builder.add_write(20, "report_not_found", None)
    builder.add_change("stage", 21, outcome)
    builder.add_change("commit", 22, "committed")
    assert builder.list_broken_rules() == (
        set() if is_valid else {"retraction_lost", "report_lost"}
    )
