import pytest
from msgspec.structs import replace

from mirelay.client.checkpoint_file import CheckpointFileError
from mirelay.contributor.state import StateDirectory, StateError
from mirelay.contributor.submission import (
    EncodedTurn,
    load_encoded_turn,
    save_encoded_turn,
)
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.records import Turn
from mirelay.protocol.tokens import Invite
from mirelay.storage.files import DirectoryLockedError

INVITE = Invite("a" * 64, "", ("https://127.0.0.1:1",))


@pytest.fixture
def state(tmp_path):
    directory = StateDirectory(tmp_path / "state")
    directory.initialize(INVITE)
    return directory


def test_joining_again_keeps_the_private_key(state):
    public_key = state.load_key().public_key
    state.initialize(INVITE)
    assert state.load_key().public_key == public_key
    assert state.key_path.stat().st_mode & 0o077 == 0


def test_directory_of_another_network_is_refused(state):
    with pytest.raises(StateError, match="belongs to network a"):
        state.initialize(Invite("b" * 64, "", INVITE.urls))
    assert state.load_invite() == INVITE


def test_missing_invite_names_the_next_command(tmp_path):
    with pytest.raises(StateError, match="mirelay join"):
        StateDirectory(tmp_path).load_invite()


@pytest.mark.parametrize("content", ['{"format_version": 2}', '{"ledger_ind', ""])
def test_unreadable_file_is_named(state, content):
    (state.path / "index.json").write_text(content)
    with pytest.raises(CheckpointFileError, match=r"index\.json"):
        state.checkpoint_file.load_checkpoint()


def test_index_never_decreases_with_two_writers(state):
    state.checkpoint_file.advance_checkpoint(LedgerPosition(9, "9" * 64))
    StateDirectory(state.path).checkpoint_file.advance_checkpoint(LedgerPosition(7, "7" * 64))
    assert state.checkpoint_file.load_checkpoint() == LedgerPosition(9, "9" * 64)


def test_file_with_only_an_index_gains_the_hash_of_that_index(state):
    (state.path / "index.json").write_text('{"ledger_index":9,"format_version":1}\n')
    assert state.checkpoint_file.load_checkpoint() == LedgerPosition(9, None)
    state.checkpoint_file.advance_checkpoint(LedgerPosition(9, "9" * 64))
    assert state.checkpoint_file.load_checkpoint() == LedgerPosition(9, "9" * 64)


def test_second_device_lock_is_refused(state):
    with state.lock_device(), pytest.raises(DirectoryLockedError), state.lock_device():
        pass


def test_sequence_and_device_id_survive_restarts(state):
    sequences, device_ids = [], set()
    for poll_count in (1, 5000, 3):
        with state.lock_device() as device:
            sequences += [device.allocate_sequence() for _ in range(poll_count)]
            device_ids.add(device.device_id)
    assert sequences == sorted(set(sequences))
    assert len(device_ids) == 1


def test_saved_turn_is_ignored_if_damaged_or_from_another_turn(tmp_path):
    path = tmp_path / "submission"
    encoded = EncodedTurn(3, "parent", (b"segment",), "hash", bytes(80))
    turn = Turn(3, "account", 0, "parent", 400, 0, 1, 0)
    assert load_encoded_turn(path, turn) is None
    save_encoded_turn(path, turn, encoded)
    assert load_encoded_turn(path, turn) == encoded
    assert load_encoded_turn(path, replace(turn, parent_hash="other parent")) is None
    for name in ("turn_id", "parent_version", "recipe_revision", "assigned_ms"):
        assert load_encoded_turn(path, replace(turn, **{name: 4})) is None
    content = path.read_bytes()
    for index, byte in enumerate(content):
        for mask in (1, 128):
            path.write_bytes(content[:index] + bytes([byte ^ mask]) + content[index + 1 :])
            assert load_encoded_turn(path, turn) is None
