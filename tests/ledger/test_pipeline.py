"""Members submit in any order, and the versions stay one lineage."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome, TurnState
from tests.ledger.driver import (
    DEPOSIT,
    INITIAL_BALANCE,
    OPERATOR,
    LedgerDriver,
    create_submission,
    get_events,
    get_refusal_code,
)
from tests.support.findings import HARM


class FullPipeline(LedgerDriver):
    """Turn N belongs to `keys[N]`."""

    @classmethod
    def create(cls):
        driver = cls.create_funded(pipeline_depth=4)
        driver.keys = {turn_id: driver.add_account() for turn_id in range(1, 6)}
        for key in driver.keys.values():
            driver.assign_turn(key)
        return driver

    def finish_turn(self, turn_id, decision=GateDecision.ACCEPT):
        self.submit_turn(self.keys[turn_id], turn_id)
        return self.report_gate(turn_id, decision)


@pytest.fixture
def driver():
    return FullPipeline.create()


def test_turns_end_in_any_order_and_each_has_the_head_as_its_parent(driver):
    for version, turn_id in enumerate([4, 1, 5, 3, 2]):
        assert len(driver.state.pending_turns) == 5 - version
        entry = driver.submit_turn(driver.keys[turn_id], turn_id)
        assert events.RoleChanged(turn_id, "holder", version) in entry.events
        driver.report_gate(turn_id)
        assert driver.state.turns[turn_id].parent_hash == driver.state.versions[-2].weights_hash
        assert driver.state.head.turn_id == turn_id


def test_two_submissions_in_one_entry_give_one_version_and_the_other_continues(driver):
    requests = [
        driver.sign(driver.keys[turn_id], create_submission(turn_id, driver.state.head))
        for turn_id in (2, 1)
    ]
    (refusal,) = get_events(driver.apply(*requests), events.CommandRefused)
    assert refusal.code is ErrorCode.SLOT_UNAVAILABLE
    driver.report_gate(2)
    driver.finish_turn(1)
    assert [version.turn_id for version in driver.state.versions] == [None, 2, 1]


@pytest.mark.parametrize("field_name", ["version", "weights_hash"])
def test_submission_for_another_parent_is_refused_at_no_cost(driver, field_name):
    old_value = getattr(driver.state.head, field_name)
    driver.finish_turn(2)
    request = create_submission(1, replace(driver.state.head, **{field_name: old_value}))
    assert get_refusal_code(driver.send(driver.keys[1], request)) is ErrorCode.STALE_PARENT
    assert driver.state.turns[1].state is TurnState.TRAINING


def test_audit_backlog_limits_submissions(driver):
    driver.change_parameters(max_audit_backlog=1)
    driver.finish_turn(1)
    assert get_refusal_code(driver.submit_turn(driver.keys[2], 2)) is ErrorCode.SLOT_UNAVAILABLE
    driver.report_audit(1)
    assert get_events(driver.finish_turn(2), events.VersionAccepted)


def test_member_count_is_bounded(driver):
    driver.send(OPERATOR, commands.FundPool(10_000))
    for _ in range(27):
        driver.start_turn(driver.add_account())
    assert get_refusal_code(driver.assign_turn(driver.add_account())) is ErrorCode.STATE_CONFLICT


@pytest.mark.parametrize("is_overturned", [False, True])
def test_restore_under_a_full_pipeline_costs_the_members_nothing(driver, is_overturned):
    driver.finish_turn(1)
    driver.advance_time(900)
    if is_overturned:
        driver.overturn_turn(1)
        driver.report_undo(finding=HARM)
    else:
        driver.submit_turn(driver.keys[2], 2)
        driver.send(OPERATOR, commands.RevertVersion(1, ""))
    for turn_id in range(2, 6):
        key = driver.keys[turn_id]
        assert driver.get_settlement(turn_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
        assert driver.get_balance(key) == INITIAL_BALANCE
        assert driver.state.tickets[key.public_key].number == turn_id


def test_smaller_depth_lets_the_pending_turns_finish(driver):
    driver.change_parameters(pipeline_depth=1)
    newcomer = driver.add_account()
    for turn_id in range(1, 6):
        assert get_refusal_code(driver.assign_turn(newcomer)) is ErrorCode.STATE_CONFLICT
        driver.finish_turn(turn_id)
        driver.report_audit(turn_id)
    assert driver.start_turn(newcomer) == 6
