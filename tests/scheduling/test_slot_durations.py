"""With `slot_ms=1000`, slots follow accepted turns, and stallers spend a budget (F1541)."""

import pytest

from mirelay.protocol import commands
from tests.scheduling.relay_model import RelayModel, Workload
from tests.support.known_bugs import expect_failure
from tests.support.scheduling.slots import Pipeline


def start_pipeline():
    return Pipeline(12, pipeline_depth=12, turn_timeout_ms=120_000)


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
    [((300, 300), 1700), ((1500,), 2500), ((1500, 1200, 100), 2300), ((8000,), 2900)],
)
def test_slot_follows_the_median_handoff_up_to_twice_slot_ms(handoffs_ms, expected_ms):
    pipeline = start_pipeline()
    for index, handoff_ms in enumerate(handoffs_ms):
        accept_after(pipeline, index, handoff_ms)
    assert measure_slot_ms(pipeline, 3) == expected_ms


def test_each_staller_halves_the_extension_and_time_restores_it():
    pipeline = start_pipeline()
    accept_after(pipeline, 0, 300)
    assert [measure_slot_ms(pipeline, index) for index in (1, 3, 5, 7)] == [1700, 1000, 700, 500]
    pipeline.advance_time(12_000)
    assert measure_slot_ms(pipeline, 9) == 1700


def test_refused_submission_spends_the_budget_and_is_not_measured():
    pipeline = start_pipeline()
    accept_after(pipeline, 0, 300)
    pipeline.set_ready(1)
    pipeline.advance_time(1400)
    pipeline.submit_turn(pipeline.turns[1])
    pipeline.report_gate(pipeline.turns[1], commands.GateDecision.REFUSE)
    assert measure_slot_ms(pipeline, 2) == 1200


def test_slow_member_that_is_accepted_spends_nothing():
    pipeline = start_pipeline()
    for index, handoff_ms in enumerate((300, 300, 5000)):
        accept_after(pipeline, index, handoff_ms)
    assert measure_slot_ms(pipeline, 3) == 1700


@expect_failure("F1541: it looks like a staller")
def test_slow_member_keeps_a_whole_slot_after_stallers():
    pipeline = start_pipeline()
    accept_after(pipeline, 0, 300)
    assert [measure_slot_ms(pipeline, index) for index in (1, 3, 5)][-1] >= 1000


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
