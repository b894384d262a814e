"""An election or an undo does not count against a member (F1808)."""

import pytest

from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic.network_definition import OPERATOR_KEY, create_blob, create_member
from tests.support.scheduling.leases import ABANDONED, VOIDED, TurnHarness
from tests.support.scheduling.slots import Pipeline


def report_inverse(pipeline):
    head, (turn, terms) = pipeline.state.head, find_due_undo(pipeline.state)
    segment = create_blob(f"inverse-{head.version}")
    report = commands.ReportUndo(
        turn.turn_id,
        compute_subject_hash(turn, terms),
        head.version,
        head.weights_hash,
        percent=terms.max_percent,
        segments=(segment,),
        weights_hash=segment.hash,
    )
    pipeline.apply_request(create_member(Role.VALIDATOR, 0).public_key, report)


def start_undo():
    """Return a pipeline whose last member has missed its slot, and waits 22 s for an undo."""
    pipeline = Pipeline(2)
    pipeline.accept_turn(pipeline.turns[0])
    pipeline.set_ready(1)
    pipeline.advance_time(2700)
    assert pipeline.scheduler.slots.has_missed_slot(pipeline.turns[-1].turn_id)
    pipeline.apply_request(OPERATOR_KEY, commands.UndoVersion(1, "", True))
    pipeline.scheduler.jobs.take_job(0, pipeline.clock.time_ms - 10_000, [JobKind.UNDO])
    pipeline.scheduler.jobs.record_undo_report(0, pipeline.clock.time_ms)
    return pipeline


def test_timeout_of_a_ready_member_stops_during_an_undo():
    pipeline = start_undo()
    pipeline.advance_time(20_000)
    report_inverse(pipeline)
    pipeline.advance_time(8000)
    assert pipeline.get_outcome(pipeline.turns[-1]) is None
    pipeline.advance_time(1000)
    assert pipeline.get_outcome(pipeline.turns[-1]) == ABANDONED


def test_inverses_do_not_overtake_a_member():
    pipeline = Pipeline(5)
    *accepted_turns, slow_turn, fast_turn = pipeline.turns
    for turn in accepted_turns:
        pipeline.accept_turn(turn)
    pipeline.set_ready(3, 4)
    pipeline.advance_time(2700)
    pipeline.accept_turn(fast_turn)
    pipeline.advance_time(100)
    assert pipeline.scheduler.slots.has_missed_slot(slow_turn.turn_id)
    for version in (1, 2):
        pipeline.apply_request(OPERATOR_KEY, commands.UndoVersion(version, "", True))
        report_inverse(pipeline)
        pipeline.advance_time(100)
    assert pipeline.get_outcome(slow_turn) is None


def test_member_that_is_not_ready_gains_no_time_from_an_undo():
    pipeline = start_undo()
    pipeline.presence_fields.clear()
    pipeline.advance_time(9000)
    assert pipeline.get_outcome(pipeline.turns[-1]) == ABANDONED


def test_member_that_loses_the_new_leader_keeps_its_ticket_and_is_not_deferred():
    harness = TurnHarness()
    for _ in range(3):
        harness.change_leader()
        harness.run_for(3400)
        assert harness.outcome == VOIDED
        assert harness.state.tickets[harness.holder].number == harness.turn.ticket_number
        harness.turn = harness.assign_turn(harness.holder)


def test_staller_that_has_reached_the_new_leader_gains_nothing_from_the_election():
    harness = TurnHarness()
    harness.change_leader()
    harness.poll_presence(harness.holder)
    harness.run_for(1700)
    assert harness.outcome == ABANDONED
    assert harness.holder not in harness.state.tickets


@pytest.mark.parametrize("start_ms", [500, 4200])
def test_outage_of_all_clients_without_an_election_takes_no_ticket(start_ms):
    """In the later outage, `turn_timeout_ms` passes before the lease does."""
    harness = TurnHarness()
    harness.run_for(start_ms, harness.accounts)
    harness.run_for(2000)
    assert harness.outcome == VOIDED
    assert harness.state.tickets[harness.holder].number == harness.turn.ticket_number


def test_group_that_imitates_outages_is_still_deferred():
    harness, outcomes = TurnHarness(), []
    for _ in range(4):
        harness.run_for(500, [harness.holder], [accomplice := harness.add_account()])
        assert accomplice in harness.scheduler.calls
        harness.run_for(2000)
        outcomes.append(harness.outcome)
        if harness.state.is_deferred(harness.holder):
            break
        if harness.holder not in harness.state.tickets:
            harness.apply_request(harness.holder, commands.JoinQueue())
        harness.turn = harness.assign_turn(harness.holder)
    assert outcomes == [VOIDED, ABANDONED, VOIDED, ABANDONED]
    assert harness.state.is_deferred(harness.holder)


@pytest.mark.parametrize("case", ["earlier_dropout", "announced_stop", "later_poll"])
def test_dropout_is_no_outage(case):
    harness = TurnHarness()
    harness.run_for(500, harness.accounts)
    if case == "earlier_dropout":
        harness.run_for(900, [harness.holder])
    elif case == "announced_stop":
        harness.presence_fields[harness.other] = {"is_available": False}
        harness.poll_presence(harness.other)
    else:
        harness.run_for(1000)
        harness.poll_presence(harness.add_account())
    harness.run_for(2000)
    assert harness.outcome == ABANDONED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1808: it looks like dropouts")
def test_outage_of_some_clients_takes_no_ticket():
    harness = TurnHarness()
    harness.run_for(500, harness.accounts)
    harness.run_for(2000, [], [harness.add_account()])
    assert harness.outcome != ABANDONED


def test_ready_member_that_needs_two_slots_keeps_its_turn_beside_faster_ones():
    """Each new version makes the slow member start its handoff of 2,000 ms again."""
    pipeline = Pipeline(4)
    slow_turn, *fast_turns = pipeline.turns
    pipeline.set_ready(*range(4))
    for turn in fast_turns:
        for _ in range(20):
            if pipeline.scheduler.slots.can_submit(turn.turn_id):
                break
            pipeline.advance_time(100)
        else:
            return  # The slow member had time to submit.
        pipeline.accept_turn(turn)
        pipeline.advance_time(100)
    assert pipeline.get_outcome(slow_turn) is None
