"""Slots of 1,000 ms, and the admission of members."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from tests.scheduling.harness import Harness
from tests.support.scheduling.slots import Pipeline


def test_each_empty_slot_doubles_the_members_that_may_submit():
    pipeline = Pipeline()
    pipeline.set_ready(*range(8))
    for expected, duration_ms in [
        ("snnnnnnn", 1000),
        ("spnnnnnn", 500),
        ("ssppnnnn", 500),
        ("sspppppp", 500),
        ("sssspppp", 500),
        ("ssssssss", 500),
    ]:
        assert pipeline.format_slots() == expected
        pipeline.advance_time(duration_ms - 100)
        assert pipeline.format_slots() == expected
        pipeline.advance_time(100)


def test_next_member_prepares_early_only_after_a_recent_failure():
    pipeline = Pipeline(12, pipeline_depth=12)
    pipeline.set_ready(*range(12))
    first, *others = pipeline.turns
    pipeline.apply_request(first.account_id, commands.WithdrawTurn(first.turn_id))
    for version, turn in enumerate(others[:9]):
        pipeline.advance_time(700)
        assert ("p" in pipeline.format_slots()) == (version < 8)
        pipeline.accept_turn(turn)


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


def test_member_that_is_two_versions_behind_is_not_ready():
    pipeline = Pipeline(4)
    pipeline.set_ready(2, weights_hash=pipeline.state.head.weights_hash)
    pipeline.set_ready(3)
    for turn in pipeline.turns[:2]:
        pipeline.accept_turn(turn)
    assert pipeline.format_slots() == "nnns"


def test_member_that_waited_beyond_the_timeout_gets_time_to_catch_up():
    pipeline = Pipeline(3, gate_timeout_ms=20_000)
    first, second, waiting = pipeline.turns
    pipeline.submit_turn(first)
    pipeline.set_ready(1)
    pipeline.set_ready(2, weights_hash=pipeline.state.head.weights_hash)
    pipeline.advance_time(10_500)
    pipeline.report_gate(first, commands.GateDecision.ACCEPT)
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
    pipeline.advance_time(1500)
    for turn, expected in zip(pipeline.turns[1:], ("nnsn", "nnns", "nnnn"), strict=True):
        assert pipeline.get_outcome(pipeline.turns[0]) is None
        pipeline.accept_turn(turn)
        pipeline.advance_time(100)
        assert pipeline.format_slots() == expected
    assert pipeline.get_outcome(pipeline.turns[0]) == ("abandoned", 0)


def test_network_in_which_every_handoff_exceeds_the_slot_demotes_nobody():
    pipeline = Pipeline(3)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(2700)
    assert pipeline.scheduler.slots.has_missed_slot(pipeline.turns[1].turn_id)
    pipeline.accept_turn(pipeline.turns[0])
    assert (pipeline.format_slots(), pipeline.scheduler.slots.failure_count) == ("nsn", 0)


def test_early_slot_leaves_a_quarter_of_its_time_for_the_submission():
    pipeline = Pipeline()
    pipeline.set_ready(*range(8))
    for turn in pipeline.turns[:4]:
        pipeline.apply_request(turn.account_id, commands.WithdrawTurn(turn.turn_id))
        pipeline.advance_time(100)
    pipeline.accept_turn(pipeline.turns[4])
    assert pipeline.format_slots() == "nnnnnsnn"
    pipeline.advance_time(1200)
    assert pipeline.format_slots() == "nnnnnssp"


def test_sole_member_may_submit_long_after_its_slot():
    pipeline = Pipeline(1)
    pipeline.advance_time(8000)
    pipeline.set_ready(0)
    pipeline.advance_time(10_500)
    assert pipeline.format_slots() == "s"
    pipeline.advance_time(100)
    assert pipeline.get_outcome(pipeline.turns[0]) == ("abandoned", 0)


def test_gate_of_a_refused_submission_uses_up_no_other_slot():
    pipeline = Pipeline(3)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(1400)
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


def test_one_member_is_admitted_in_each_interval_and_one_for_each_failure():
    pipeline = Pipeline(6, pipeline_depth=2)
    assert len(pipeline.state.turns) == 2
    turn = pipeline.turns[0]
    pipeline.apply_request(turn.account_id, commands.WithdrawTurn(turn.turn_id))
    pipeline.advance_time(3000)
    assert len(pipeline.state.turns) == 3
    pipeline.advance_time(1000)
    assert len(pipeline.state.turns) == 4


def test_nobody_is_admitted_while_three_ready_members_wait():
    pipeline = Pipeline(5, pipeline_depth=3, slot_ms=60_000)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(12_000)
    assert pipeline.state.pending_turns == pipeline.turns
    pipeline.submit_turn(pipeline.turns[0])
    pipeline.advance_time(500)
    assert len(pipeline.state.turns) == 4


def test_poll_of_a_member_is_answered_before_its_client_repeats_it():
    harness = Harness(lease_ms=10_000, slot_ms=4000)
    member, called = harness.accounts
    harness.assign_turn(member)
    harness.poll_presence(called, has_head=False)
    assert harness.scheduler.compute_hold_ms(called) == 2000
    harness.poll_presence(called)
    assert [harness.scheduler.compute_hold_ms(item) for item in (member, called)] == [500, 500]
