"""The file of cut-off polls survives a restart, and its failures do not stop the replica."""

import pytest

from mirelay.replica.disk.poll_record import PollRecord, RecordedPoll

POLL = RecordedPoll(applied_ms=5000, min_turn_id=3, monotonic_ms=70_000, estimated_ms=8000)


async def test_restart_keeps_everything_but_the_monotonic_time(tmp_path):
    record = PollRecord(path := tmp_path / "polls.json")
    record.add_poll("account", 4000, POLL)
    record.add_poll("refunded", 4000, POLL)
    record.record_overflow(POLL)
    record.record_overflow(RecordedPoll(6000, 9, 71_000, 9000))
    await record.save_changes()
    record.remove_poll("refunded", 4000)
    await record.save_changes()
    assert PollRecord(path).list_polls() == [("account", 4000, RecordedPoll(5000, 3, None, 8000))]
    assert PollRecord(path).overflow == RecordedPoll(5000, 3, None, 9000)


@pytest.mark.parametrize("data", [b"", b"\xff\0", b'{"polls": 1}', b'{"format_version": 2}'])
def test_unreadable_file_is_reported_and_ignored(tmp_path, caplog, data):
    (path := tmp_path / "polls.json").write_bytes(data)
    assert PollRecord(path).is_empty
    assert f"Cannot read {path}" in caplog.text


async def test_failed_write_is_reported_once_and_repeated(tmp_path, caplog):
    record = PollRecord(path := tmp_path / "absent" / "polls.json")
    record.add_poll("account", 4000, POLL)
    for _ in range(2):
        await record.save_changes()
    assert caplog.text.count(f"Cannot write {path}") == 1
    path.parent.mkdir()
    await record.save_changes()
    assert len(PollRecord(path).list_polls()) == 1


async def test_restart_drops_polls_without_an_estimate_and_dates_the_others_by_the_ledger(tmp_path):
    record, undated_poll = PollRecord(path := tmp_path / "polls.json"), RecordedPoll(0, 1, 70_000)
    record.add_poll("undated", 4000, undated_poll)
    record.record_overflow(undated_poll)
    record.add_poll("account", 4000, POLL)
    await record.save_changes()
    ((account_id, _, poll),) = PollRecord(path).list_polls()
    assert (account_id, poll.compute_min_arrival_ms(offset_ms=0)) == ("account", 5000)
    assert PollRecord(path).overflow is None
