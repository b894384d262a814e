"""The performance summary of a run whose every time is known."""

import subprocess
import sys

import msgspec
import pytest

from mirelay.client.calls import Attempt
from mirelay.protocol import events
from mirelay.protocol.records import Outcome, TurnRole
from mirelay.simulation.history import (
    AccountCreated,
    History,
    MilestoneReached,
    PollsCounted,
    ReadsTimed,
    SurgeEnded,
    TurnSent,
    TurnTrained,
)
from mirelay.simulation.light_clients.readers import DuplicateFilter
from mirelay.simulation.performance.hardware import draw_link_factor
from mirelay.simulation.performance.summary import summarize_performance
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.scenario import Scenario
from tests.simulation.test_report import play_turn


def summarize_handoff(milestones, *, is_provisional):
    """The first turn trains until 107, the second from 111, and a cheater precedes the third."""
    progress = RunProgress({"honest": "honest", "noise": "noise"})
    first, second = (play_turn(progress, "honest", time_s, Outcome.PAID) for time_s in (100, 110))
    play_turn(progress, "noise", 120, Outcome.REJECTED)
    parent_hash = progress.turns[2].assignment.parent_hash
    records = [
        first,
        msgspec.structs.replace(second, is_provisional=is_provisional),
        play_turn(progress, "honest", 130, Outcome.PAID),
        TurnSent(1, 500),
        MilestoneReached("another follower", "downloaded", parent_hash, 107.0),
        *(MilestoneReached("honest", name, parent_hash, s) for name, s in milestones.items()),
    ]
    summary = summarize_performance(Scenario(), progress, History(records), 100, 40)
    phases = summary.handoffs.phases
    return summary, {name: phase.mean_s for name, phase in phases.items() if phase.mean_s}


def test_handoff_after_the_gate_is_divided_into_phases():
    holder_times_s = {"encoded": 107.1, "uploaded": 108.1, "checked": 108.3, "submitted": 108.4}
    times_s = {"announced": 109.2, "downloaded": 109.7, "applied": 110.0, "assigned": 110.6}
    summary, phases = summarize_handoff(holder_times_s | times_s, is_provisional=False)
    handoffs = summary.handoffs
    assert (handoffs.direct_count, handoffs.provisional_count, handoffs.direct_total_s) == (1, 0, 4)
    assert (handoffs.interrupted_count, handoffs.interrupted_total_s) == (1, 14)
    assert phases == pytest.approx(
        {
            "encode": 0.1,
            "upload": 1.0,
            "self_check": 0.2,
            "commit": 0.1,
            "gate": 0.8,
            "download": 0.5,
            "apply": 0.3,
            "assignment": 0.6,
            "first_step": 0.4,
        }
    )
    assert (summary.max_upload_bytes, summary.honest_step_count) == (500, 30)


def test_provisional_handoff_omits_the_checks_and_sums_to_the_gap_despite_overlaps():
    holder_times_s = {"encoded": 107.1, "uploaded": 108.1, "checked": 108.3, "submitted": 108.4}
    times_s = {"announced": 108.0, "downloaded": 109.7, "applied": 110.0, "assigned": 115.0}
    summary, phases = summarize_handoff(holder_times_s | times_s, is_provisional=True)
    assert summary.handoffs.provisional_count == 1
    assert phases == pytest.approx(
        {"encode": 0.1, "upload": 1.0, "download": 1.6, "apply": 0.3, "first_step": 1.0}
    )


@pytest.mark.parametrize(("start_s", "expected_counts"), [(109, (1, 0)), (117, (0, 1))])
def test_provisional_start_is_direct_only_if_it_precedes_the_failed_turn(start_s, expected_counts):
    """A no-op has its parent's hash, so training that starts on it survives its rejection."""
    progress = RunProgress({"honest": "honest", "no-op": "no-op"})
    first = play_turn(progress, "honest", 100, Outcome.PAID)
    play_turn(progress, "no-op", 110, Outcome.REJECTED)
    second = play_turn(progress, "honest", 120, Outcome.PAID)
    records = [first, msgspec.structs.replace(second, start_s=start_s, is_provisional=True)]
    handoffs = summarize_performance(Scenario(), progress, History(records), 100, 30).handoffs
    assert (handoffs.direct_count, handoffs.interrupted_count) == expected_counts


def test_discarded_training_includes_interrupted_turns():
    progress = RunProgress({"honest": "honest"})
    records = [
        play_turn(progress, "honest", 0, Outcome.PAID),
        play_turn(progress, "honest", 10, Outcome.REJECTED),
    ]
    play_turn(progress, "honest", 20, Outcome.ABANDONED)
    summary = summarize_performance(Scenario(), progress, History(records), 0, 30)
    assert summary.discarded_honest_share == pytest.approx((6 + 10) / (6 + 6 + 10))


def test_standby_fee_separates_paid_from_unpaid_discarded_training():
    progress = RunProgress({"honest": "honest"})
    records = [play_turn(progress, "honest", 0, Outcome.PAID)]
    for turn_id, owed_fee in ((2, 25), (3, 5)):  # Each carries an earlier fee of 5.
        for event in (
            events.TurnAssigned(turn_id, "honest", 0, "", 400, 0, True, 0, carried_fee=5),
            events.RoleChanged(turn_id, TurnRole.SUPERSEDED, 0, 20),
            events.TurnClosed(turn_id, Outcome.SUPERSEDED, "", 0, 400, 0, owed_fee, reasons=()),
        ):
            progress.apply_event(event, 10)
    # The last interval is a provisional start that never became a turn.
    records += [TurnTrained(2, 0, 8, 1), TurnTrained(3, 0, 4, 1), TurnTrained(None, 8, 10, 1)]
    summary = summarize_performance(Scenario(), progress, History(records), 0, 10)
    assert summary.discarded_honest_share == pytest.approx((8 + 4 + 2) / 20)
    assert summary.unpaid_honest_share == pytest.approx((4 + 2) / 20)
    assert [turn.was_holder for turn in progress.turns.values()] == [True, False, False]


def test_slowest_quarter_is_compared_with_its_fair_share():
    settings = {"population": {"honest_count": 4}, "links": {"spread": 1}}
    scenario = msgspec.convert(settings, Scenario)
    slowest, *_, fastest = sorted("0123", key=lambda name: draw_link_factor(scenario, int(name)))
    progress = RunProgress(dict.fromkeys("0123", "honest"))
    records = [AccountCreated(name, "honest") for name in "0123"]
    for index, name in enumerate([slowest, *[fastest] * 7]):
        records.append(play_turn(progress, name, 10 * index, Outcome.PAID))
    summary = summarize_performance(scenario, progress, History(records), 0, 80)
    assert summary.slowest_quarter_turn_ratio == 0.5


def test_light_clients_count_only_while_the_chain_runs():
    records = [
        ReadsTimed(99, (9_000_000,)),
        ReadsTimed(105, (1000, 2000, 3000)),
        ReadsTimed(111, (9_000_000,)),
        PollsCounted("a", 99, 0, (0, 0)),
        PollsCounted("a", 101, 50, (5000, 5000)),
        PollsCounted("a", 109, 90, (5008, 5024)),
        PollsCounted("b", 102, 0, (0,)),
        PollsCounted("b", 104, 2, (4,)),
    ]
    summary = summarize_performance(Scenario(), RunProgress({}), History(records), 100, 10)
    assert msgspec.structs.astuple(summary.reads) == pytest.approx((3, 0.3, 0.002, 0.00298, 0.003))
    assert msgspec.structs.astuple(summary.waiting) == (6, 7200, 10_800)


def test_surge_is_compared_with_the_time_before_it():
    progress = RunProgress({"a": "honest"})
    trainings = [play_turn(progress, "a", start_s, Outcome.PAID) for start_s in (0, 20)]
    duration_s = trainings[0].end_s - trainings[0].start_s
    records = [
        *trainings,
        SurgeEnded(20, 60, (1000, 9000), 5, 1),
        SurgeEnded(21, 59, (2000,), 6, 0),
    ]
    surge = summarize_performance(Scenario(), progress, History(records), 0, 80).surge
    expected = (duration_s / 40, duration_s / 20, 3, 2, 9, 11, 1)
    assert msgspec.structs.astuple(surge) == pytest.approx(expected)


def test_filter_keeps_every_read_that_could_be_a_violation():
    recorded = []
    observe = DuplicateFilter().wrap_observer(recorded.append)
    for index, balance in ((5, 1), (5, 1), (5, 2), (6, 1), (6, 1), (5, 1)):
        fields = {"replica_id": 0, "start_time": 0, "min_index": 0, "request": None}
        observe(
            Attempt(method="GET", path="/a", status=200, index=index, response=balance, **fields)
        )
    assert [(item.index, item.response) for item in recorded] == [(5, 1), (5, 2), (6, 1), (5, 1)]


def test_light_clients_do_not_load_torch():
    code = (
        "import sys; from mirelay.simulation.light_clients import readers, waiting; "
        "sys.exit('torch' in sys.modules)"
    )
    assert subprocess.run([sys.executable, "-c", code], check=False).returncode == 0
