"""The standby policies, the draw of spot checks, and the deadlines of superseded turns."""

import pytest

from mirelay.protocol.api import JobKind, Presence
from mirelay.protocol.commands import CommitResult, JoinQueue, WithdrawTurn
from mirelay.protocol.network import StandbyPolicy
from mirelay.protocol.records import Outcome, TurnRole
from tests.deterministic.network_definition import create_blob
from tests.scheduling.harness import Harness

CERTAIN_SPOT_CHECK_FEE = 10**9


def create_harness(policy=StandbyPolicy.ALWAYS, **parameters):
    return Harness(3, standby_policy=policy, turn_duration_ms=3000, **parameters)


def start_experienced_holder(harness, *, has_failed=False):
    holder = harness.accounts[0]
    harness.accept_turn(harness.assign_turn(holder))
    if has_failed:
        harness.apply_request(holder, JoinQueue(nonce="1"))
        harness.apply_request(holder, WithdrawTurn(harness.assign_turn(holder).turn_id))
    harness.apply_request(holder, JoinQueue(nonce="2"))
    return harness.assign_turn(holder)


def supersede_standby(harness, *, is_committed=True):
    holder, standby, _ = harness.accounts
    holder_turn, turn = harness.assign_turn(holder), harness.assign_turn(standby)
    harness.run_for(3000, [holder, standby])
    if is_committed:
        harness.apply_request(standby, CommitResult(2, create_blob("turn-2").hash))
    harness.accept_turn(holder_turn)
    harness.run_for(100, [holder])
    return harness.state.turns[turn.turn_id]


@pytest.mark.parametrize(
    ("policy", "history", "standby_count"),
    [
        (StandbyPolicy.NEVER, "none", 0),
        (StandbyPolicy.ALWAYS, "accepted", 1),
        (StandbyPolicy.ON_SUSPICION, "none", 1),
        (StandbyPolicy.ON_SUSPICION, "accepted", 0),
        (StandbyPolicy.ON_SUSPICION, "failed", 1),
    ],
)
def test_policy_and_record_decide_on_a_standby(policy, history, standby_count):
    harness = create_harness(policy)
    if history == "none":
        harness.assign_turn(harness.accounts[0])
    else:
        start_experienced_holder(harness, has_failed=history == "failed")
    harness.run_for(500, harness.accounts)
    assert harness.list_roles() == [TurnRole.HOLDER] + [TurnRole.STANDBY] * standby_count


@pytest.mark.parametrize(
    ("last_poll_ms", "max_progress", "expected_ms"),
    [(1000, 1.0, 1900), (9000, 0.5, 2300), (9000, 1.0, 3600)],
    ids=["late heartbeat", "stalled progress", "overdue final segment"],
)
def test_late_holder_gets_a_standby_at_no_cost(last_poll_ms, max_progress, expected_ms):
    harness = create_harness(StandbyPolicy.ON_SUSPICION)
    turn = start_experienced_holder(harness)
    elapsed_ms = 0
    while len(harness.list_roles()) == 1:
        harness.run_for(100, harness.accounts[1:])
        elapsed_ms += 100
        if elapsed_ms <= last_poll_ms:
            progress = min(elapsed_ms / 3000, max_progress)
            presence = Presence("laptop", 10**6 + elapsed_ms, None, turn.turn_id, progress)
            harness.scheduler.record_presence(turn.account_id, presence)
    assert expected_ms <= elapsed_ms <= expected_ms + 100
    assert harness.get_outcome(turn) is None


@pytest.mark.parametrize(("elapsed_ms", "turn_count"), [(1000, 2), (3000, 1)])
def test_promoted_standby_gets_a_standby_unless_she_has_trained(elapsed_ms, turn_count):
    harness = create_harness()
    holder, standby, other = harness.accounts
    harness.assign_turn(holder)
    harness.apply_request(standby, CommitResult(harness.assign_turn(standby).turn_id, "0" * 64))
    harness.run_for(elapsed_ms, [holder, standby])
    harness.apply_request(holder, WithdrawTurn(1))
    harness.run_for(300, [standby, other])
    assert len(harness.list_roles()) == turn_count


def test_spot_checks_are_drawn_at_the_stated_rate():
    roles = [supersede_standby(create_harness(seed=seed)).role for seed in range(120)]
    # The expectation is 20, and the standard deviation 4.1.
    assert 8 <= roles.count(TurnRole.SPOT_CHECK) <= 32


def test_superseded_turn_expires_at_its_deadline_without_a_commitment():
    harness = create_harness()
    turn = supersede_standby(harness, is_committed=False)
    harness.run_for(1000, harness.accounts[:1])
    assert harness.get_outcome(turn) == (Outcome.ABANDONED, 10)


@pytest.mark.parametrize(
    ("is_disrupted", "expected"), [(False, (Outcome.ABANDONED, 200)), (True, (Outcome.VOIDED, 0))]
)
def test_missed_spot_check_costs_money_unless_the_network_failed(is_disrupted, expected):
    harness = create_harness(standby_fee=CERTAIN_SPOT_CHECK_FEE)
    turn = supersede_standby(harness)
    if is_disrupted:
        harness.change_leader()
    harness.run_for(5000, harness.accounts[:1])
    assert harness.get_outcome(turn) is None
    harness.run_for(100, harness.accounts[:1])
    assert harness.get_outcome(turn) == expected


def test_spot_check_follows_gates_and_audits_and_is_voided_without_a_verdict():
    harness = create_harness(standby_fee=CERTAIN_SPOT_CHECK_FEE)
    turn = supersede_standby(harness)
    harness.submit_turn(turn)
    harness.submit_turn(harness.assign_turn(harness.accounts[2]))
    jobs, time_ms = harness.scheduler.jobs, harness.clock.time_ms
    kinds = []
    for validator_index in range(1, 4):
        jobs.record_poll(validator_index, None, time_ms)
        kinds.append(jobs.take_job(validator_index, time_ms).kind)
    assert kinds == [JobKind.GATE, JobKind.AUDIT, JobKind.SPOT_CHECK]
    harness.run_for(2200, harness.accounts[:1])
    assert harness.get_outcome(turn) == (Outcome.VOIDED, 0)
    assert harness.state.owed_fees == {turn.account_id: CERTAIN_SPOT_CHECK_FEE}
