"""The rules for adding and removing members, and the configurations that replicas derive."""

import pytest

from mirelay.consensus.configuration import Configuration
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.messages import Entry
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import MAX_REPLICA_COUNT, Member, Role
from mirelay.replica.blobs.retention import BlobRetention
from mirelay.replica.configurations import load_configurations
from mirelay.replica.core import AppliedState
from tests.consensus.memory_log_store import MemoryLogStore
from tests.ledger.driver import (
    HOLDER,
    OPERATOR,
    REPLICA,
    LedgerDriver,
    create_key,
    get_refusal_code,
)


@pytest.fixture
def driver():
    return LedgerDriver.create_funded()


def create_replica(index, generation=1):
    key = create_key(f"added-{index}").public_key
    return Member(Role.REPLICA, index, generation, key, f"https://{index}:1", f"https://{index}:2")


def add_voter(driver, index):
    driver.send(OPERATOR, commands.AddMember(create_replica(index)))
    driver.apply(commands.PromoteReplica(index))


@pytest.mark.parametrize(
    ("key", "request_", "expected_code"),
    [
        (HOLDER, commands.AddMember(create_replica(1)), ErrorCode.UNAUTHORIZED),
        (HOLDER, commands.RemoveMember(Role.VALIDATOR, 0), ErrorCode.UNAUTHORIZED),
        (OPERATOR, commands.AddMember(create_replica(0)), ErrorCode.STATE_CONFLICT),
        (OPERATOR, commands.AddMember(create_replica(2)), ErrorCode.STATE_CONFLICT),
        (OPERATOR, commands.AddMember(create_replica(1, 0)), ErrorCode.STATE_CONFLICT),
        (OPERATOR, commands.RemoveMember(Role.REPLICA, 0), ErrorCode.STATE_CONFLICT),
        (OPERATOR, commands.RemoveMember(Role.REPLICA, 1), ErrorCode.NOT_FOUND),
    ],
)
def test_invalid_change_is_refused(driver, key, request_, expected_code):
    assert get_refusal_code(driver.send(key, request_)) is expected_code


def test_learner_blocks_other_changes_of_replicas_and_its_index_is_not_reused(driver):
    add_voter(driver, 1)
    driver.send(OPERATOR, commands.AddMember(create_replica(2)))
    for request in (commands.AddMember(create_replica(3)), commands.RemoveMember(Role.REPLICA, 0)):
        assert get_refusal_code(driver.send(OPERATOR, request)) is ErrorCode.STATE_CONFLICT
    driver.send(OPERATOR, commands.RemoveMember(Role.VALIDATOR, 0))
    assert driver.state.learner == create_replica(2)
    driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, 2))
    assert get_refusal_code(driver.apply(commands.PromoteReplica(2)))
    assert get_refusal_code(driver.send(OPERATOR, commands.AddMember(create_replica(2, 9))))
    add_voter(driver, 3)
    assert driver.state.list_indexes(Role.REPLICA) == [0, 1, 3]


def test_number_of_replicas_is_limited(driver):
    for index in range(1, MAX_REPLICA_COUNT + 1):
        add_voter(driver, index)
    assert driver.state.list_indexes(Role.REPLICA) == [*range(MAX_REPLICA_COUNT)]


def test_only_a_voter_signs_a_valid_head(driver):
    key = create_key("added-1")
    driver.send(OPERATOR, commands.AddMember(create_replica(1)))
    with pytest.raises(LedgerVerificationError, match="is not a replica"):
        verify_ledger(driver.export_lines(key))
    driver.apply(commands.PromoteReplica(1))
    driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, 0))
    verify_ledger(driver.export_lines(key))
    with pytest.raises(LedgerVerificationError, match="is not a replica"):
        verify_ledger(driver.export_lines(REPLICA))


def test_retired_rules_admit_no_added_member():
    with pytest.raises(LedgerInvariantError, match="before rules 6"):
        LedgerDriver(rules_version=5).state.apply_event(events.MemberAdded(create_replica(1)))


def test_log_and_state_give_the_same_configuration_after_each_entry(driver):
    def check_configuration(voter_ids, learner_id, index):
        log, entries = MemoryLogStore(), (Entry(e.index, 1, e.body) for e in driver.entries)
        log.write(LogWrite(HardState(), tuple(entries)))
        for applied in (None, AppliedState(driver.state, BlobRetention())):
            expected = Configuration(index, voter_ids, learner_id)
            assert load_configurations(log, applied).newest == expected

    check_configuration((0,), None, 1)
    index = driver.send(OPERATOR, commands.AddMember(create_replica(1))).index
    driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, 0))  # It is refused.
    driver.send(OPERATOR, commands.RemoveMember(Role.VALIDATOR, 0))
    check_configuration((0,), 1, index)
    check_configuration((0, 1), None, driver.apply(commands.PromoteReplica(1)).index)
    index = driver.send(OPERATOR, commands.RemoveMember(Role.REPLICA, 0)).index
    check_configuration((1,), None, index)
