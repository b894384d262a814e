"""Promotion and due times, with an interval of 1,000 ms and a slack of 500 ms."""

import pytest

from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome, TurnRole
from tests.ledger.driver import (
    DEPOSIT,
    INITIAL_BALANCE,
    OPERATOR,
    LedgerDriver,
    get_events,
    get_refusal_code,
)


class FullPipeline(LedgerDriver):
    """Turn N belongs to `keys[N]`."""

    @classmethod
    def create(cls, slack_ms=500, latency_ms=500):
        driver = cls.create_funded(
            pipeline_depth=4, turn_duration_ms=4000, turn_timeout_ms=4000 + slack_ms
        )
        driver.keys = {turn_id: driver.add_account() for turn_id in range(1, 6)}
        for key in driver.keys.values():
            driver.assign_turn(key, latency_ms)
        return driver

    def finish_turn(self, turn_id, decision=GateDecision.ACCEPT, *, gate_ms=0):
        self.submit_turn(self.keys[turn_id], turn_id)
        self.advance_time(gate_ms)
        return self.report_gate(turn_id, decision)


@pytest.fixture
def driver():
    return FullPipeline.create()


def test_only_the_senior_turn_can_submit_and_the_depth_is_bounded(driver):
    roles = [turn.role for turn in driver.state.pending_turns]
    assert roles == [TurnRole.HOLDER] + 4 * [TurnRole.SUCCESSOR]
    for entry in (driver.submit_turn(driver.keys[2], 2), driver.assign_turn(driver.add_account())):
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


@pytest.mark.parametrize(
    ("held_ms", "gate_ms", "expected_due_ms"),
    [(1000, 0, 2000), (1000, 400, 2000), (1200, 200, 2000), (1400, 400, 2300), (100, 100, 1200)],
)
def test_next_holder_has_the_new_head_and_keeps_the_cadence(
    driver, held_ms, gate_ms, expected_due_ms
):
    driver.advance_time(held_ms)
    (event,) = get_events(driver.finish_turn(1, gate_ms=gate_ms), events.RoleChanged)
    assert event == events.RoleChanged(
        2, TurnRole.HOLDER, 1, expected_due_ms, expected_due_ms + 500
    )
    turn = driver.state.turns[2]
    assert (turn.parent_version, turn.parent_hash) == (1, driver.state.head.weights_hash)


def test_holder_who_enters_an_empty_pipeline_gets_a_whole_interval():
    driver = LedgerDriver.create_funded(pipeline_depth=4)
    driver.complete_turn()
    driver.advance_time(9000)
    assert driver.state.turns[driver.start_turn()].due_ms == 9250


def test_holder_who_has_trained_for_the_turn_duration_is_due_before_the_cadence(driver):
    driver.apply(commands.VoidTurn(1, ()), elapsed_ms=3300)
    assert driver.state.turns[2].due_ms == 4000
    driver.advance_time(700)
    driver.finish_turn(2)
    assert driver.state.turns[3].due_ms == 4500


def get_holding_times_ms(turn):
    return turn.due_ms - turn.promoted_ms, turn.deadline_ms - turn.promoted_ms


@pytest.mark.parametrize(
    ("latency_ms", "expected"), [(200, (500, 1000)), (800, (500, 1300)), (9000, (500, 1500))]
)
def test_holder_of_a_late_chain_gets_its_latency_up_to_one_interval(latency_ms, expected):
    driver = FullPipeline.create(latency_ms=latency_ms)
    driver.finish_turn(1, gate_ms=1900)
    assert get_holding_times_ms(driver.state.turns[2]) == expected


@pytest.mark.parametrize(
    ("latency_ms", "stall_ms", "expected"),
    [(200, 1500, (1000, 2000)), (200, 1600, (1000, 1500)), (800, 1700, (1000, 1800))],
)
def test_only_the_holder_after_a_stall_gets_a_short_deadline(latency_ms, stall_ms, expected):
    driver = FullPipeline.create(1000, latency_ms)
    driver.apply(commands.ExpireTurn(1, ()), elapsed_ms=stall_ms)
    driver.finish_turn(2)
    assert get_holding_times_ms(driver.state.turns[2]) == expected
    assert driver.state.turns[3].deadline_ms - driver.state.turns[3].due_ms == 1000


def test_holder_is_due_after_its_latency_only_after_several_stalls():
    driver = FullPipeline.create(1000, latency_ms=200)
    for turn_id in (1, 2, 3):
        driver.apply(commands.ExpireTurn(turn_id, ()), elapsed_ms=2000)
    turns = driver.state.turns[3], driver.state.turns[4]
    assert list(map(get_holding_times_ms, turns)) == [(500, 1000), (200, 700)]


def test_each_failure_promotes_the_next_turn_in_the_same_entry(driver):
    entries = [
        driver.apply(commands.ExpireTurn(1, ())),
        driver.send(driver.keys[2], commands.WithdrawTurn(2)),
        driver.finish_turn(3, GateDecision.REJECT),
        driver.apply(commands.VoidTurn(4, ())),
    ]
    promoted_ids = [
        [item.turn_id for item in get_events(entry, events.RoleChanged)] for entry in entries
    ]
    assert promoted_ids == [[2], [3], [4], [5]]
    driver.finish_turn(5)
    assert [version.turn_id for version in driver.state.versions] == [None, 5]


@pytest.mark.parametrize("is_overturned", [False, True])
def test_restore_under_a_full_pipeline_costs_the_members_nothing(driver, is_overturned):
    driver.finish_turn(1)
    driver.advance_time(900)
    driver.submit_turn(driver.keys[2], 2)
    if is_overturned:
        driver.overturn_turn(1)
    else:
        driver.send(OPERATOR, commands.RevertVersion(1, ""))
    for turn_id in range(2, 6):
        key = driver.keys[turn_id]
        assert driver.get_settlement(turn_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
        assert driver.get_balance(key) == INITIAL_BALANCE
        assert driver.state.tickets[key.public_key].has_priority


def test_smaller_depth_lets_the_pending_turns_finish(driver):
    driver.change_parameters(pipeline_depth=1)
    newcomer = driver.add_account()
    for turn_id in range(1, 6):
        assert get_refusal_code(driver.assign_turn(newcomer)) is ErrorCode.STATE_CONFLICT
        driver.finish_turn(turn_id)
        driver.report_audit(turn_id)
    assert driver.state.turns[driver.start_turn(newcomer)].due_ms == 4000
