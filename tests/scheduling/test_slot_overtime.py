"""Slots of 1,000 ms follow the handoffs of accepted turns, and stallers gain no more (F1541)."""

import pytest

from mirelay.protocol import commands
from tests.scheduling.relay_model import RelayModel, Workload
from tests.support.scheduling.slots import Pipeline


def start_pipeline():
    return Pipeline(turn_timeout_ms=60_000)


def accept_after(pipeline, index, handoff_ms):
    pipeline.set_ready(index)
    pipeline.advance_time(handoff_ms)
    pipeline.accept_turn(pipeline.turns[index])


def measure_slot_ms(pipeline, index):
    """Let member `index` stall, and accept the next one as soon as it may submit."""
    pipeline.set_ready(index, index + 1)
    start_ms, turn = pipeline.clock.time_ms, pipeline.turns[index + 1]
    while not pipeline.scheduler.slots.can_submit(turn.turn_id):
        pipeline.advance_time(100)
    duration_ms = pipeline.clock.time_ms - start_ms
    pipeline.presence_fields.clear()
    pipeline.accept_turn(turn)
    return duration_ms


@pytest.mark.parametrize(
    ("handoffs_ms", "expected_ms"),
    [((1000, 900), 1500), ((1400,), 1900), ((1400, 1300, 100), 2200), ((8000,), 3000)],
)
def test_first_staller_gains_what_accepted_turns_needed_and_the_next_nothing(
    handoffs_ms, expected_ms
):
    pipeline = start_pipeline()
    for index, handoff_ms in enumerate(handoffs_ms):
        accept_after(pipeline, index, handoff_ms)
    assert [measure_slot_ms(pipeline, index) for index in (3, 5)] == [expected_ms, 1500]


def test_refused_submission_uses_the_budget_and_adds_nothing():
    pipeline = start_pipeline()
    accept_after(pipeline, 0, 2000)
    pipeline.set_ready(1)
    pipeline.advance_time(2200)
    pipeline.submit_turn(pipeline.turns[1])
    pipeline.report_gate(pipeline.turns[1], commands.GateDecision.REFUSE)
    accept_after(pipeline, 2, 100)
    assert measure_slot_ms(pipeline, 3) == 1800


@pytest.mark.slow
def test_honest_members_on_busy_cores_keep_their_turns():
    """The median handoff takes about one slot of 4 s."""
    workload = Workload(
        {"newcomer": 24},
        link_sigma=0.4,
        gate_ms=3000,
        turn_ms=20_000,
        tick_ms=200,
        step_sigma=0.5,
        encode_ms=1100,
        snapshot_mbit=100,
        delta_mbit=20,
        training_range_ms=(3000, 20_000),
        parameters={"pipeline_depth": 5},
    )
    model = RelayModel(workload, seed=7)
    model.run_until(900_000)
    ended_turns = [turn for turn in model.state.turns.values() if not turn.state.is_pending]
    turns = [turn for turn in ended_turns if model.devices[turn.account_id].behavior == "honest"]
    assert len(turns) >= 90
    assert [turn.turn_id for turn in turns if turn.version is None] == []
