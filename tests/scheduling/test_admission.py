"""The pipeline admits as many members as the measured handoffs and turns need."""

import itertools
import statistics

import pytest

from mirelay.protocol import commands
from tests.scheduling.relay_model import RelayModel, Workload
from tests.support.scheduling.slots import Pipeline


def test_one_member_is_admitted_in_each_interval_and_one_for_each_failure():
    pipeline = Pipeline(6, pipeline_depth=2)
    assert len(pipeline.state.turns) == 2
    turn = pipeline.turns[0]
    pipeline.apply_request(turn.account_id, commands.WithdrawTurn(turn.turn_id))
    pipeline.advance_time(3000)
    assert len(pipeline.state.turns) == 3
    pipeline.advance_time(1000)
    assert len(pipeline.state.turns) == 4


def test_full_pipeline_admits_one_member_for_each_that_leaves():
    pipeline = Pipeline(8, pipeline_depth=3, slot_ms=60_000, turn_timeout_ms=60_000)
    pipeline.set_ready(0, 1, 2)
    pipeline.advance_time(20_000)
    assert len(pipeline.state.turns) == 6
    pipeline.accept_turn(pipeline.turns[0])
    pipeline.advance_time(1000)
    assert len(pipeline.state.turns) == 7


def test_members_that_are_never_ready_do_not_stop_admissions():
    pipeline = Pipeline(12, pipeline_depth=2, turn_timeout_ms=60_000)
    pipeline.advance_time(32_000)
    assert len(pipeline.state.pending_turns) == 10


@pytest.mark.slow
@pytest.mark.parametrize(
    ("depth", "training_range_ms", "gap_range_ms"),
    [
        (5, (2000, 6000), (0, 1500)),
        (20, (8000, 16_000), (0, 1500)),
        (5, (20_000, 20_000), (3900, 4100)),
    ],
    ids=["short-turns", "short-interval", "whole-turns"],
)
def test_rate_follows_the_handoff_unless_turns_would_span_more_versions_than_the_depth(
    depth, training_range_ms, gap_range_ms
):
    """A handoff takes 1,400 ms, and `turn_duration_ms` is 20,000."""
    workload = Workload(
        {"honest": 24},
        gate_ms=400,
        turn_ms=20_000,
        tick_ms=100,
        step_ms=200,
        encode_ms=100,
        snapshot_mbit=100,
        delta_mbit=8,
        training_range_ms=training_range_ms,
        parameters={"pipeline_depth": depth, "slot_ms": 2000},
    )
    model = RelayModel(workload, seed=0)
    model.run_until(240_000)
    turns = [model.state.turns[item.turn_id] for item in model.state.versions[-41:]]
    gaps_ms = [end.accepted_ms - start.accepted_ms for start, end in itertools.pairwise(turns)]
    assert gap_range_ms[0] <= statistics.fmean(gaps_ms) <= gap_range_ms[1]
    turn_ms = statistics.fmean(turn.accepted_ms - turn.assigned_ms for turn in turns)
    assert turn_ms <= statistics.fmean(training_range_ms) + 5 * 1400


@pytest.mark.slow
def test_members_that_are_accepted_after_a_short_slot_do_not_count_as_failures():
    """Stallers shorten the slots. Counting every miss once filled all 80 memberships."""
    workload = Workload(
        {"newcomer": 64},
        gate_ms=400,
        turn_ms=20_000,
        tick_ms=100,
        step_ms=200,
        encode_ms=100,
        snapshot_mbit=100,
        delta_mbit=16,
        training_range_ms=(4000, 8000),
        parameters={"pipeline_depth": 10, "slot_ms": 2000},
        newcomer_shares={"honest": 1, "staller": 1},
    )
    model = RelayModel(workload, seed=0)
    model.run_until(150_000)
    assert model.state.head.version >= 45
    assert len(model.state.pending_turns) <= 32
