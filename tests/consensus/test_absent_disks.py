"""F203: a disk that a cold start did not include may end in a write that was committed."""

import random

import pytest

from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.log import HardState, LogLoss, LogWrite
from mirelay.consensus.messages import AppendRequest, Entry, Rejoin
from mirelay.consensus.node import RaftConfig, RaftNode
from tests.consensus.memory_log_store import MemoryLogStore
from tests.support.known_bugs import expect_failure


def is_last_write_kept(payload=b"last", is_cold_start=True, **options):
    log = MemoryLogStore()
    log.write(LogWrite(HardState(1, commit_index=1), (Entry(1, 1, b"first"), Entry(2, 1, payload))))
    node = RaftNode(
        RaftConfig(0, 3),
        log,
        log.load_hard_state(),
        boot_nonce=1,
        is_disk_trusted=False,
        random=random.Random(0),
        now_ms=0,
        **options,
    )
    entries = (Entry(2, 9, Rejoin(1, 2, is_cold_start)),)
    try:
        node.receive(AppendRequest(1, 0, 9, 2, (1, 2, 3), 0, 1, 1, 2, entries), 0)
    except HistoryConflictError:
        return node.get_entries(2, 3)[0].payload == payload
    return False


@pytest.mark.parametrize(
    "options",
    [
        {"is_restored": True},
        {"has_reissued_keys": True},
        pytest.param({}, marks=expect_failure("F203: with --keep-keys, it looks like an old disk")),
    ],
)
def test_recovery_without_a_disk_does_not_replace_its_last_write(options):
    assert is_last_write_kept(**options)


def test_ordinary_election_replaces_the_last_write_and_any_replaces_a_rejoin():
    assert not is_last_write_kept(is_cold_start=False, has_reissued_keys=True)
    assert not is_last_write_kept(Rejoin(0, 7), has_reissued_keys=True)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_stale_end_of_a_damaged_log_is_replaced(is_accepted):
    loss = LogLoss(is_accepted=is_accepted)
    assert not is_last_write_kept(log_loss=loss, has_reissued_keys=True)
