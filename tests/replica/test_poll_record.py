"""The file of cut-off polls survives a restart, and its failures do not stop the replica."""

import pytest

from mirelay.replica.disk.poll_record import PollRecord, RecordedPoll

POLL = RecordedPoll(applied_ms=5000, min_turn_id=3, monotonic_ms=70_000)


async def test_restart_keeps_everything_but_the_monotonic_time(tmp_path):
    record = PollRecord(path := tmp_path / "polls.json")
    record.add_poll("account", 4000, POLL)
    record.add_poll("refunded", 4000, POLL)
    record.record_overflow(POLL)
    record.record_overflow(RecordedPoll(6000, 9, 71_000))
    await record.save_changes()
    record.remove_poll("refunded", 4000)
    await record.save_changes()
    assert PollRecord(path).list_polls() == [("account", 4000, RecordedPoll(5000, 3, None))]
    assert PollRecord(path).overflow == RecordedPoll(5000, 3, None)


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
