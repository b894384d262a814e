"""The measurements of a finished run."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec
import numpy as np

from mirelay.ledger.verification import verify_ledger
from mirelay.protocol.api import Books
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome
from mirelay.simulation.baselines.summary import (
    BaselineSummary,
    LossPoint,
    ProgressTarget,
    compare_progress,
    get_primary_target,
    summarize_baseline,
)
from mirelay.simulation.checker.promises import Violation, find_violations, load_run
from mirelay.simulation.contributions import (
    CollectionSummary,
    HonestPace,
    PenalizedTurn,
    QualityGap,
    compute_quality_gap,
    count_dropped_turns,
    list_penalized_turns,
    measure_honest_pace,
    summarize_collections,
)
from mirelay.simulation.description import RunDescription
from mirelay.simulation.faults.summary import FaultSummary, find_process_failures, summarize_faults
from mirelay.simulation.history import (
    LEDGER_FILE_NAME,
    LOG_DIRECTORY_NAME,
    History,
    LateSubmission,
    PooledInterval,
    ReferenceTurn,
    TurnTrained,
    VersionScored,
)
from mirelay.simulation.machines.merging import describe_missing_results
from mirelay.simulation.performance.blocks import BlockSummary, summarize_blocks
from mirelay.simulation.performance.handoffs import list_handoffs
from mirelay.simulation.performance.phases import summarize_phases
from mirelay.simulation.performance.process_states import compute_time_shares
from mirelay.simulation.performance.resources import (
    ResourceSummary,
    compute_cpu_duration_s,
    summarize_resources,
)
from mirelay.simulation.performance.steps import compute_busy_share, list_kept_turns
from mirelay.simulation.performance.summary import (
    SECONDS_PER_HOUR,
    PerformanceSummary,
    summarize_performance,
)
from mirelay.simulation.performance.throughput import (
    Distribution,
    ThroughputSummary,
    list_version_times,
    summarize_throughput,
)
from mirelay.simulation.progress import VISITOR, RunProgress, replay_progress
from mirelay.simulation.scenario import (
    CHALLENGER_BEHAVIORS,
    HONEST,
    NEVER_DOWNLOAD,
    PROTOCOL_BEHAVIORS,
    TRAINING_BEHAVIORS,
    VANISH,
    WATCHER,
    Scenario,
)
from mirelay.simulation.strategies.registry import load_strategy

REPORT_FORMAT_VERSION = 4


class BehaviorSummary(msgspec.Struct, frozen=True):
    turn_count: int
    expected_turn_count: float  # If each turn went to a ticket drawn uniformly.
    submission_count: int
    refusal_count: int
    scaled_count: int  # Accepted by the gate with a `scale_percent` below 100.
    outcomes: dict[str, int]
    reason_codes: dict[str, int]
    challenge_outcomes: dict[str, int]
    net_credits: int  # Rewards and awards, minus forfeited credits and bonds.
    has_real_training: bool


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """docs/simulation.md defines each field."""

    format_version: int = REPORT_FORMAT_VERSION
    elapsed_s: float
    utilization: float
    progress_efficiency: float | None
    progress_targets: list[ProgressTarget]
    quality_gap: QualityGap | None
    paid_contributors_per_hour: float
    surviving_step_share: float | None
    consumed_example_count: int
    collections: CollectionSummary | None
    interval_s: float
    version_gap_mean_intervals: float | None
    version_gap_p95_intervals: float | None
    version_gap_max_intervals: float | None
    handoff_gap_count: int
    handoff_gap_p50_s: float | None
    handoff_gap_p95_s: float | None
    handoff_gap_max_s: float | None
    accepted_turn_count: int
    initial_test_loss: float
    final_test_loss: float
    initial_metrics: dict[str, float]
    final_metrics: dict[str, float]
    honest_submission_count: int
    honest_forfeiture_count: int
    honest_withdrawal_count: int
    honest_refusal_count: int
    honest_lost_credits: int
    honest_dropped_turn_counts: dict[str, int]
    honest_pace: HonestPace | None
    honest_scaled_turn_count: int
    honest_penalized_turns: list[PenalizedTurn]
    cheater_attempt_count: int
    cheater_net_credits: int
    missed_behaviors: list[str]
    late_submission_errors: list[str | None]
    max_audit_backlog: int
    max_challenge_backlog: int
    gate_latency_p50_s: float | None
    gate_latency_p95_s: float | None
    audit_latency_p50_s: float | None
    validator_cpu_s: float
    validator_cpu_share: float | None
    kept_training_cpu_s: float
    honest_training_s: float
    step_count: int
    promise_violation_count: int
    promise_violations: list[Violation]
    process_failures: list[str]
    faults: FaultSummary | None
    performance: PerformanceSummary
    throughput: ThroughputSummary
    blocks: list[BlockSummary]
    phases_s: dict[str, Distribution | None]
    time_shares: dict[str, dict[str, float]]
    resources: ResourceSummary
    behaviors: dict[str, BehaviorSummary]
    books: Books
    reference: BaselineSummary | None
    pooled: BaselineSummary | None
    loss_curve: list[LossPoint]
    scenario: Scenario


def load_report(directory: Path) -> Report:
    """Check and measure a finished run, from its files alone."""
    ledger, history = load_run(directory)
    with (directory / LEDGER_FILE_NAME).open("rb") as file:
        verified = verify_ledger(file)
    return create_report(
        RunDescription.load(directory),
        replay_progress(history),
        history,
        verified.books,
        find_violations(ledger, history),
        find_process_failures(history, directory / LOG_DIRECTORY_NAME)
        + describe_missing_results(directory),
    )


def create_report(
    description: RunDescription,
    progress: RunProgress,
    history: History,
    books: Books,
    violations: Sequence[Violation] = (),
    process_failures: Sequence[str] = (),
) -> Report:
    scenario, turns = description.scenario, list(progress.turns.values())
    scores = {item.version: item for item in history.select_records(VersionScored)}
    resources = summarize_resources(history)
    records = history.select_records(TurnTrained)
    # The harness can see a short turn's assignment as late as its verdict.
    start_s = min([turns[0].assigned_s, *(record.start_s for record in records)])
    elapsed_s = max(turn.decided_s or start_s for turn in turns) - start_s
    kept_turns = list_kept_turns(progress, history)
    gaps_s = [handoff.end_s - handoff.start_s for handoff in list_handoffs(kept_turns)]
    surviving = [record for turn in kept_turns for record in turn.records]
    kept_cpu_s = sum(record.cpu_duration_s for record in surviving)
    validator_cpu_s = compute_cpu_duration_s(history, Role.VALIDATOR, start_s)
    gate_delays_s = _list_delays((turn.submitted_s, turn.decided_s) for turn in turns)
    times_s = list_version_times(progress)
    curve, final_score = _create_loss_curve(times_s, scores), scores[progress.head_version]
    version_gaps = (np.diff(list(times_s.values())) / description.interval_s).tolist()
    reference = summarize_baseline(history.select_records(ReferenceTurn), curve[0])
    pooled = summarize_baseline(history.select_records(PooledInterval), curve[0])
    targets = compare_progress(reference.loss_curve, curve) if reference else []
    collections = summarize_collections(description.collection_sizes, progress, history)
    is_exhausted = collections is not None and collections.is_exhausted
    penalized_turns = list_penalized_turns(progress, history)
    performance = summarize_performance(scenario, progress, history, start_s, elapsed_s)
    rewards = [t.settlement.reward for t in turns if t.behavior == HONEST and t.settlement]
    behaviors = _summarize_behaviors(progress)
    honest = behaviors[HONEST]
    cheaters = [
        summary
        for name, summary in behaviors.items()
        if name not in (HONEST, VANISH, WATCHER, VISITOR)
    ]
    return Report(
        elapsed_s=elapsed_s,
        utilization=compute_busy_share(surviving, start_s, start_s + elapsed_s),
        progress_efficiency=get_primary_target(targets).efficiency if targets else None,
        progress_targets=targets,
        quality_gap=compute_quality_gap(pooled, final_score) if pooled and is_exhausted else None,
        paid_contributors_per_hour=sum(map(bool, rewards)) / elapsed_s * SECONDS_PER_HOUR,
        surviving_step_share=performance.surviving_step_count / performance.honest_step_count
        if records
        else None,
        consumed_example_count=sum(turn.example_count for turn in kept_turns),
        collections=collections,
        interval_s=description.interval_s,
        version_gap_mean_intervals=float(np.mean(version_gaps)) if version_gaps else None,
        version_gap_p95_intervals=_compute_percentile(version_gaps, 95),
        version_gap_max_intervals=max(version_gaps, default=None),
        handoff_gap_count=len(gaps_s),
        handoff_gap_p50_s=_compute_percentile(gaps_s, 50),
        handoff_gap_p95_s=_compute_percentile(gaps_s, 95),
        handoff_gap_max_s=max(gaps_s, default=None),
        accepted_turn_count=progress.accepted_count,
        initial_test_loss=scores[0].test_loss,
        final_test_loss=final_score.test_loss,
        initial_metrics=scores[0].metrics,
        final_metrics=final_score.metrics,
        honest_submission_count=honest.submission_count,
        honest_forfeiture_count=sum(
            honest.outcomes.get(outcome, 0) for outcome in Outcome if outcome.is_forfeiture
        ),
        honest_withdrawal_count=honest.reason_codes.get("withdrawn", 0),
        honest_refusal_count=honest.refusal_count,
        honest_lost_credits=sum(turn.forfeited for turn in penalized_turns),
        honest_dropped_turn_counts=count_dropped_turns(progress),
        honest_pace=measure_honest_pace(progress, description.interval_s),
        honest_scaled_turn_count=sum(turn.is_scaled for turn in penalized_turns),
        honest_penalized_turns=penalized_turns,
        cheater_attempt_count=sum(summary.turn_count for summary in cheaters),
        cheater_net_credits=sum(s.net_credits for s in cheaters if not s.has_real_training),
        missed_behaviors=_list_missed_behaviors(progress),
        late_submission_errors=[r.error_code for r in history.select_records(LateSubmission)],
        max_audit_backlog=progress.max_audit_backlog,
        max_challenge_backlog=progress.max_challenge_backlog,
        gate_latency_p50_s=_compute_percentile(gate_delays_s, 50),
        gate_latency_p95_s=_compute_percentile(gate_delays_s, 95),
        audit_latency_p50_s=_compute_percentile(
            _list_delays((turn.decided_s, turn.audited_s) for turn in turns), 50
        ),
        validator_cpu_s=validator_cpu_s,
        validator_cpu_share=validator_cpu_s / kept_cpu_s if kept_cpu_s else None,
        kept_training_cpu_s=kept_cpu_s,
        honest_training_s=sum(record.end_s - record.start_s for record in records),
        step_count=description.step_count,
        promise_violation_count=len(violations),
        promise_violations=list(violations),
        process_failures=list(process_failures),
        faults=summarize_faults(history, progress),
        performance=performance,
        throughput=summarize_throughput(progress, history, elapsed_s),
        blocks=summarize_blocks(progress, history),
        phases_s=summarize_phases(progress, history),
        time_shares=compute_time_shares(
            history, start_s, float(np.percentile(list(times_s.values()), 90))
        ),
        resources=resources,
        behaviors=behaviors,
        books=books,
        reference=reference,
        pooled=pooled,
        loss_curve=curve,
        scenario=scenario,
    )


def _list_missed_behaviors(progress: RunProgress) -> list[str]:
    """List the scripted accounts that never had a turn, which flatters the results."""
    member_ids = {turn.assignment.account_id for turn in progress.turns.values()}
    return [
        behavior
        for account_id, behavior in progress.behaviors.items()
        if account_id not in member_ids
        and behavior not in (HONEST, NEVER_DOWNLOAD, *CHALLENGER_BEHAVIORS)
    ]


def _summarize_behaviors(progress: RunProgress) -> dict[str, BehaviorSummary]:
    turns, all_challenges = progress.turns.values(), progress.challenges.values()
    behaviors = {turn.behavior for turn in turns} | {item.behavior for item in all_challenges}
    summaries = {}
    for behavior in dict.fromkeys([HONEST, *sorted(behaviors)]):
        selected = [turn for turn in turns if turn.behavior == behavior]
        challenges = [item for item in all_challenges if item.behavior == behavior]
        settlements = [turn.settlement for turn in selected if turn.settlement]
        summaries[behavior] = BehaviorSummary(
            turn_count=len(selected),
            expected_turn_count=progress.expected_turn_counts.get(behavior, 0.0),
            submission_count=sum(turn.submitted_s is not None for turn in selected),
            refusal_count=sum(turn.is_refused for turn in selected),
            scaled_count=sum(
                bool(turn.acceptance and turn.acceptance.scale_percent) for turn in selected
            ),
            outcomes=dict(Counter(item.outcome.value for item in settlements)),
            reason_codes=dict(Counter(item.reason_code for item in settlements)),
            challenge_outcomes=dict(Counter(item.outcome for item in challenges)),
            net_credits=sum(item.reward - item.forfeited for item in settlements)
            + sum(item.net_credits for item in challenges),
            has_real_training=behavior in (*TRAINING_BEHAVIORS, VISITOR)
            or (behavior not in PROTOCOL_BEHAVIORS and load_strategy(behavior).has_real_training),
        )
    return summaries


def _create_loss_curve(
    times_s: Mapping[int, float], scores: Mapping[int, VersionScored]
) -> list[LossPoint]:
    return [
        LossPoint(number, at_s - times_s[0], scores[number].test_loss, scores[number].metrics)
        for number, at_s in times_s.items()
        if number in scores
    ]


def _compute_percentile(values: Sequence[float], percent: int) -> float | None:
    return float(np.percentile(values, percent)) if values else None


def _list_delays(pairs: Iterable[tuple[float | None, float | None]]) -> list[float]:
    return [end_s - start_s for start_s, end_s in pairs if start_s and end_s]
