"""The report of a run whose every time is known."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import events
from mirelay.protocol.api import Books
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome, UnconfirmedFinding
from mirelay.simulation.baselines.summary import ProgressTarget
from mirelay.simulation.contributions import (
    HonestPace,
    PenalizedTurn,
    QualityGap,
    measure_honest_pace,
)
from mirelay.simulation.description import RunDescription
from mirelay.simulation.history import (
    CollectionServed,
    DeltaScaled,
    History,
    PooledInterval,
    ReferenceTurn,
    ResourcesSampled,
    TurnTrained,
    UploadStarted,
    VersionScored,
)
from mirelay.simulation.performance.steps import compute_busy_share
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.report import create_report
from mirelay.simulation.scenario import Scenario
from tests.support.simulation.report import create_history, run_turn


def test_report_uses_the_harness_labels_and_the_surviving_lineage():
    progress = RunProgress({name: name for name in ("honest", "noise", "scaled", "vanish")})
    trainings = [run_turn(progress, "honest", 100, Outcome.PAID, reward=90)]
    run_turn(progress, "noise", 110, Outcome.REJECTED, forfeited=400)
    trainings.append(run_turn(progress, "honest", 120, Outcome.PAID, reward=80))
    progress.apply_event(
        events.VersionAccepted(3, 2, "", None, 0, reasons=(), restored_version=1), 130
    )
    run_turn(progress, "scaled", 130, Outcome.PAID, reward=70)
    trainings.append(run_turn(progress, "honest", 140, Outcome.ABANDONED, forfeited=10))
    trainings.append(run_turn(progress, "honest", 150, Outcome.REJECTED, forfeited=400))
    trainings.append(run_turn(progress, "honest", 160, Outcome.PAID, reward=60))
    scores = [VersionScored(version, 6.0 - version) for version in range(6)]
    # Halfway through its 12 s the ideal relay has a loss of 3.5, which the network has at 32.5 s.
    reference = [ReferenceTurn(4, 10, loss) for loss in (4.0, 3.0, 0.5)]
    history = create_history([*trainings, *scores, *reference])

    report = create_report(
        RunDescription(Scenario(), 1, 10, 10.0), progress, history, Books(0, 0, 0, 0, 0, 0, 0)
    )

    assert (report.reference.elapsed_s, report.reference.step_count) == (12, 30)
    assert report.progress_targets == [
        ProgressTarget(0.25, 4.5, 3, 20, pytest.approx(3 / 20)),
        ProgressTarget(0.5, 3.5, 6, 32.5, pytest.approx(6 / 32.5)),
        ProgressTarget(1.0, 0.5, 12, None, 0),
    ]
    assert report.elapsed_s == 70
    assert report.utilization == pytest.approx(12 / 70)  # The restore discarded version 2.
    assert report.progress_efficiency == pytest.approx(6 / 32.5)
    assert (report.handoff_gap_count, report.handoff_gap_p50_s) == (1, 54)
    assert report.handoff_gap_max_s == 54
    assert (report.version_gap_mean_intervals, report.version_gap_max_intervals) == (1.75, 3)
    assert (report.accepted_turn_count, report.final_test_loss) == (4, 1.0)
    assert report.honest_submission_count == 4
    assert (report.honest_forfeiture_count, report.honest_withdrawal_count) == (1, 1)
    assert (report.cheater_attempt_count, report.cheater_net_credits) == (2, -400)
    assert report.missed_behaviors == ["vanish"]
    assert report.behaviors["scaled"].net_credits == 70


def test_report_measures_quality_pay_and_the_penalties_of_honest_turns():
    progress = RunProgress({name: name for name in ("honest", "scaled")})
    trainings = [
        run_turn(progress, "honest", 100, Outcome.PAID, reward=90),
        run_turn(progress, "honest", 110, Outcome.ABANDONED, forfeited=10),
        run_turn(progress, "honest", 120, Outcome.PAID, reward=40),
        TurnTrained(3, 120, 121, 10, session_start_s=-1),  # A restart discarded these steps.
    ]
    run_turn(progress, "scaled", 130, Outcome.PAID, reward=70)
    run_turn(progress, "scaled", 140, Outcome.REJECTED, forfeited=400)
    scores = [VersionScored(index, 4.0 - index, {"accuracy": index / 8}) for index in range(4)]
    pooled = PooledInterval(1, 10, 0.25, {"accuracy": 0.5})
    served = [CollectionServed(0, is_refused=False), CollectionServed(1, is_refused=True)]
    records = [
        *trainings,
        *scores,
        *map(UploadStarted, (1, 2, 3, 3)),
        DeltaScaled(3),
        pooled,
        *served,
    ]
    # The validators start up before the first assignment.
    records[:0] = [
        ResourcesSampled("a", time_s, {}, {"validator": cpu_s}, 1, 0)
        for time_s, cpu_s in ((99, 4), (101, 6), (150, 7))
    ]
    description, books = (
        RunDescription(Scenario(), 1, 10, 10.0, (500, 20)),
        Books(0, 0, 0, 0, 0, 0, 0),
    )

    report = create_report(description, progress, create_history(records), books)

    assert report.paid_contributors_per_hour == pytest.approx(2 * 3600 / 50)
    assert (report.surviving_step_share, report.consumed_example_count) == (0.5, 128)
    assert report.final_metrics == report.loss_curve[-1].metrics == {"accuracy": 0.375}
    assert report.quality_gap == QualityGap(-0.75, {"accuracy": 0.125})
    assert report.honest_penalized_turns == [
        PenalizedTurn(2, "honest", "abandoned", "withdrawn", 10, False, False),
        PenalizedTurn(3, "honest", "paid", "code", 0, False, True),
    ]
    assert report.validator_cpu_share == 2 / 8
    assert (report.honest_lost_credits, report.honest_scaled_turn_count) == (10, 1)
    assert report.honest_dropped_turn_counts == {"withdrawn": 1}
    assert (report.performance.upload_count, report.performance.wasted_upload_count) == (4, 2)
    # Pooled training has all collections, so a run that ended earlier is not comparable with it.
    assert (
        create_report(description, progress, create_history(records[:-1]), books).quality_gap
        is None
    )


def test_refusal_ends_a_turn_and_counts_even_if_it_is_free():
    progress = RunProgress({"honest": "honest"})
    for time_s, event in enumerate(
        (
            events.TurnAssigned(1, "honest", 0, "", 400, 0),
            events.TurnRefused(1, UnconfirmedFinding(0, Reason("harm"), 0)),
            events.TurnClosed(1, Outcome.VOIDED, "code", 0, 400, 0, reasons=()),
        )
    ):
        progress.apply_event(event, time_s)
    description, history = RunDescription(Scenario(), 1, 10, 1.0), History([VersionScored(0, 1.0)])
    report = create_report(description, progress, history, Books(0, 0, 0, 0, 0, 0, 0))
    assert (report.elapsed_s, report.honest_refusal_count, report.honest_lost_credits) == (1, 1, 0)
    assert [turn.is_refused for turn in report.honest_penalized_turns] == [True]


def test_turns_that_end_out_of_order_are_measured_in_the_order_of_their_versions():
    progress = RunProgress({"honest": "honest"})
    for turn_id in (1, 2):
        progress.apply_event(events.TurnAssigned(turn_id, "honest", 0, "", 400, 0), 10)
    for version, turn_id, time_s in ((1, 2, 13), (2, 1, 18)):
        progress.apply_event(events.TurnSubmitted(turn_id, (), ""), time_s)
        progress.apply_event(
            events.VersionAccepted(version, version - 1, "", turn_id, 0, reasons=()), time_s
        )
    records = [TurnTrained(2, 10, 12, 1), TurnTrained(1, 14, 17, 1, version=1)]
    history = create_history([*records, *(VersionScored(index, 1.0) for index in range(3))])
    description = RunDescription(Scenario(), 1, 10, 1.0)
    report = create_report(description, progress, history, Books(0, 0, 0, 0, 0, 0, 0))
    assert (report.handoff_gap_max_s, report.version_gap_max_intervals) == (2, 5)


def test_turn_that_the_gate_scaled_is_counted():
    progress = RunProgress({"honest": "honest"})
    records = [run_turn(progress, "honest", start_s, Outcome.PAID) for start_s in (100, 120)]
    progress.turns[2].acceptance = replace(progress.turns[2].acceptance, scale_percent=50)
    history = create_history([*records, *(VersionScored(index, 1.0) for index in range(3))])
    description = RunDescription(Scenario(), 1, 10, 1.0)
    report = create_report(description, progress, history, Books(0, 0, 0, 0, 0, 0, 0))
    assert report.honest_scaled_turn_count == report.behaviors["honest"].scaled_count == 1


def test_honest_pace_omits_the_ends_of_a_run_and_the_versions_of_cheaters():
    progress = RunProgress({name: name for name in ("honest", "scaled")})
    for start_s in (0, *range(100, 260, 20), 300):
        run_turn(progress, "honest", start_s, Outcome.PAID)
        run_turn(progress, "scaled", start_s + 5, Outcome.PAID)
    assert measure_honest_pace(progress, 10) == HonestPace(0.5, 0.5, 10)


def test_overlapping_intervals_count_once():
    intervals = [TurnTrained(1, *bounds, 1) for bounds in ((5, 9), (0, 6), (1, 2), (20, 21))]
    assert compute_busy_share(intervals, 0, 20.5) == 9.5 / 20.5
