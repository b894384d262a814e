"""Slots with `slot_ms=1000`."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from tests.scheduling.harness import Harness
from tests.support.scheduling.slots import Pipeline


def test_each_empty_slot_doubles_the_members_that_may_submit_and_halves_the_extension():
    pipeline = Pipeline()
    pipeline.set_ready(*range(8))
    start_times_ms = {}
    for time_ms in range(0, 5000, 100):
        start_times_ms.setdefault(pipeline.format_slots(), time_ms)
        pipeline.advance_time(100)
    assert start_times_ms == {
        "snnnnnnn": 0,
        "spnnnnnn": 1700,
        "ssnnnnnn": 2200,
        "ssppnnnn": 2600,
        "sssspppp": 3300,
        "ssssssss": 4000,
    }


def test_junior_does_not_wait_for_seniors_that_still_train():
    pipeline = Pipeline(3)
    pipeline.set_ready(2)
    assert pipeline.format_slots() == "nns"


def test_fast_junior_cannot_overtake_a_senior_that_downloads_the_head():
    pipeline = Pipeline(3)
    pipeline.set_ready(0, 1, weights_hash=pipeline.state.head.weights_hash)
    pipeline.set_ready(2)
    pipeline.accept_turn(pipeline.turns[0])
    for _ in range(15):
        with pytest.raises(RequestError, match="slot_unavailable"):
            pipeline.scheduler.authorize_submission(pipeline.turns[2].turn_id)
        pipeline.advance_time(100)
    pipeline.scheduler.authorize_submission(pipeline.turns[2].turn_id)


@pytest.mark.parametrize(("lag_ms", "expected"), [(1000, "nnsn"), (1100, "nnns")])
def test_member_that_is_two_versions_behind_is_ready_for_one_slot(lag_ms, expected):
    pipeline = Pipeline(4)
    weights_hash = pipeline.state.head.weights_hash
    pipeline.accept_turn(pipeline.turns[0])
    pipeline.advance_time(lag_ms)
    pipeline.accept_turn(pipeline.turns[1])
    pipeline.set_ready(2, weights_hash=weights_hash)
    pipeline.set_ready(3)
    assert pipeline.format_slots() == expected


def test_member_that_waited_beyond_the_timeout_gets_time_to_catch_up():
    pipeline = Pipeline(3, gate_timeout_ms=20_000)
    first, second, waiting = pipeline.turns
    pipeline.submit_turn(first)
    pipeline.set_ready(1)
    pipeline.set_ready(2, weights_hash=pipeline.state.head.weights_hash)
    pipeline.advance_time(10_500)
    pipeline.report_gate(first, commands.GateDecision.ACCEPT)
    pipeline.advance_time(1000)
    pipeline.accept_turn(second)
    pipeline.advance_time(9000)
    assert pipeline.get_outcome(waiting) is None
    pipeline.advance_time(200)
    assert pipeline.get_outcome(waiting) == ("abandoned", 0)


def test_member_that_is_ready_only_between_slots_extends_its_timeout_once():
    pipeline = Pipeline(2, gate_timeout_ms=20_000)
    pipeline.submit_turn(pipeline.turns[0])
    for _ in range(2):
        pipeline.set_ready(1)
        pipeline.set_ready(1, progress=0.5)
        pipeline.advance_time(5000)
    assert pipeline.get_outcome(pipeline.turns[1]) == ("abandoned", 0)


def test_staller_delays_one_version_and_leaves_after_three():
    pipeline = Pipeline(4)
    pipeline.set_ready(*range(4))
    pipeline.advance_time(2200)
    for turn, expected in zip(pipeline.turns[1:], ("nnsn", "nnns", "nnnn"), strict=True):
        assert pipeline.get_outcome(pipeline.turns[0]) is None
        pipeline.accept_turn(turn)
        pipeline.advance_time(100)
        assert pipeline.format_slots() == expected
    assert pipeline.get_outcome(pipeline.turns[0]) == ("abandoned", 0)


def test_network_in_which_every_handoff_exceeds_the_slot_demotes_nobody():
    pipeline = Pipeline(3)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(3400)
    assert pipeline.scheduler.slots.has_missed_slot(pipeline.turns[1].turn_id)
    pipeline.accept_turn(pipeline.turns[0])
    assert pipeline.format_slots() == "nsn"


def test_sole_member_may_submit_long_after_its_slot():
    pipeline = Pipeline(1)
    pipeline.advance_time(8000)
    pipeline.set_ready(0)
    pipeline.advance_time(11_200)
    assert pipeline.format_slots() == "s"
    pipeline.advance_time(100)
    assert pipeline.get_outcome(pipeline.turns[0]) == ("abandoned", 0)


def test_gate_of_a_refused_submission_uses_up_no_other_slot():
    pipeline = Pipeline(3)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(2100)
    pipeline.submit_turn(pipeline.turns[0])
    pipeline.advance_time(1500)
    assert pipeline.format_slots() == "npn"
    pipeline.report_gate(pipeline.turns[0], commands.GateDecision.REFUSE)
    assert pipeline.format_slots() == "nsn"


def test_new_leader_rebuilds_the_slots_from_polls():
    pipeline = Pipeline(2)
    pipeline.set_ready(0, 1)
    pipeline.advance_time(900)
    pipeline.change_leader()
    assert pipeline.format_slots() == "sn"


def test_silent_member_delays_the_chain_once_and_keeps_its_rank_once():
    pipeline = Pipeline(4, slot_ms=4000, lease_ms=10_000)
    pipeline.set_ready(*range(4))
    other_ids = [turn.account_id for turn in pipeline.turns[1:]]
    for turn, expected in zip(pipeline.turns[1:3], ("snnn", "nnns"), strict=True):
        pipeline.run_for(1500, other_ids)
        assert not pipeline.scheduler.slots.can_submit(turn.turn_id)
        pipeline.run_for(100, other_ids)
        pipeline.scheduler.authorize_submission(turn.turn_id)
        pipeline.poll_presence(pipeline.turns[0].account_id)
        pipeline.accept_turn(turn)
        pipeline.advance_time(100)
        assert pipeline.format_slots() == expected


def test_silent_members_get_no_slot():
    pipeline = Pipeline(4, lease_ms=10_000)
    pipeline.submit_turn(pipeline.turns[0])
    pipeline.set_ready(1, 2, 3)
    pipeline.run_for(1600, [pipeline.turns[3].account_id])
    pipeline.report_gate(pipeline.turns[0], commands.GateDecision.ACCEPT)
    pipeline.scheduler.authorize_submission(pipeline.turns[3].turn_id)


def test_poll_of_a_member_is_answered_before_its_client_repeats_it():
    harness = Harness(lease_ms=10_000, slot_ms=4000)
    member, called = harness.accounts
    harness.assign_turn(member)
    harness.poll_presence(called, has_head=False)
    assert harness.scheduler.compute_hold_ms(called) == 2000
    harness.poll_presence(called)
    assert [harness.scheduler.compute_hold_ms(item) for item in (member, called)] == [500, 500]
