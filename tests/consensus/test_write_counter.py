import shutil
import sys

import msgspec
import pytest

from mirelay.consensus import write_counter
from mirelay.consensus.log import HardState, WriteId
from mirelay.consensus.write_counter import WriteCounter, get_default_counter_path

linux_only = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has a counter")


def make_state(write_id, previous_write_id):
    return HardState(write_id=WriteId(*write_id), previous_write_id=WriteId(*previous_write_id))


RECORDED_STATE = make_state((1, 10), (1, 9))


@pytest.fixture
def counter_path(tmp_path):
    path = tmp_path / "counter"
    WriteCounter(path).record_state(RECORDED_STATE)
    return path


@pytest.mark.parametrize(
    ("hard_state", "is_current"),
    [
        pytest.param(RECORDED_STATE, True, id="intact"),
        pytest.param(make_state((1, 11), (1, 10)), True, id="crash_before_record"),
        pytest.param(make_state((2, 1), (1, 10)), True, id="crash_before_first_record"),
        pytest.param(make_state((1, 9), (1, 8)), False, id="old_disk"),
        pytest.param(make_state((2, 11), (2, 10)), False, id="written_while_recovering"),
        pytest.param(make_state((7, 10), (7, 9)), False, id="other_replica"),
        pytest.param(HardState(term=5), False, id="empty_or_salvaged"),
    ],
)
def test_only_the_recorded_write_and_its_successor_are_current(
    counter_path, hard_state, is_current
):
    assert WriteCounter(counter_path).is_disk_current(hard_state) == is_current
    assert WriteCounter(counter_path).has_lost_writes(hard_state) != is_current
    counter_path.unlink()  # As in a reboot.
    assert not WriteCounter(counter_path).has_lost_writes(hard_state)


def test_cleared_counter_trusts_no_disk(counter_path):
    WriteCounter(counter_path).clear()
    assert not WriteCounter(counter_path).is_disk_current(RECORDED_STATE)


@pytest.mark.parametrize("data", [b"", b"\xff", b'[2,{"boot_nonce":1,"write_count":10}]'])
def test_unreadable_counter_trusts_no_disk(counter_path, data):
    counter_path.write_bytes(data)
    assert not WriteCounter(counter_path).is_disk_current(RECORDED_STATE)


def test_state_without_write_id_is_never_current(counter_path):
    counter = WriteCounter(counter_path)
    counter.record_state(HardState())
    assert not counter.is_disk_current(HardState())


def test_counter_without_path_trusts_no_disk():
    counter = WriteCounter(None)
    counter.record_state(RECORDED_STATE)
    assert not counter.is_disk_current(RECORDED_STATE)


@linux_only
def test_default_path_requires_a_private_directory(tmp_path, monkeypatch):
    monkeypatch.setattr(write_counter, "_SHARED_MEMORY_DIRECTORY", tmp_path)
    path = get_default_counter_path("/data/replica-0")
    assert path.parent.parent == tmp_path
    assert path != get_default_counter_path("/data/replica-1")
    path.parent.chmod(0o777)
    with pytest.raises(PermissionError, match="mode 0700"):
        get_default_counter_path("/data/replica-0")


@pytest.mark.parametrize("is_portable", [False, True])
@pytest.mark.parametrize("difference", ["directory", "boot"])
def test_copy_confirms_no_disk_unless_it_is_portable(
    tmp_path, monkeypatch, difference, is_portable
):
    path = tmp_path / "first" / "counter"
    WriteCounter(path, is_portable=is_portable).record_state(RECORDED_STATE)
    if difference == "directory":
        path = shutil.copytree(path.parent, tmp_path / "second") / path.name
    else:
        monkeypatch.setattr(write_counter, "_BOOT_ID_PATH", tmp_path / "boot_id")
        (tmp_path / "boot_id").write_text("another boot")
    counter = WriteCounter(path, is_portable=is_portable)
    assert counter.is_disk_current(RECORDED_STATE) == is_portable
    assert not counter.has_lost_writes(RECORDED_STATE)


def test_counter_is_compatible_with_earlier_releases(counter_path):
    record = msgspec.json.decode(counter_path.read_bytes(), type=tuple[int, WriteId | None])
    assert record == (1, RECORDED_STATE.write_id)
    counter_path.write_bytes(msgspec.json.encode(record))
    assert WriteCounter(counter_path).is_disk_current(RECORDED_STATE)


def test_peer_clocks_last_until_the_counter_is_cleared(counter_path):
    WriteCounter(counter_path).record_peer_clocks(samples := {2: (2**64 - 1, 500, 700)})
    assert WriteCounter(counter_path).load_peer_clocks() == samples
    WriteCounter(counter_path).clear()
    assert WriteCounter(counter_path).load_peer_clocks() == {}
