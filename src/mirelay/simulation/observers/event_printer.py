"""Prints the events of a run as they commit, and its final summary."""

import asyncio
import time
from collections.abc import Sequence

from rich.console import Console
from rich.table import Table
from rich.text import Text

from mirelay.protocol import events
from mirelay.protocol.events import Event
from mirelay.protocol.reasons import describe_reasons
from mirelay.protocol.records import Outcome
from mirelay.simulation.baselines.summary import BaselineSummary
from mirelay.simulation.faults.summary import FaultSummary
from mirelay.simulation.observers.scoring import VersionScorer
from mirelay.simulation.performance.blocks import BlockSummary
from mirelay.simulation.performance.throughput import ThroughputSummary
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.report import Report

_OUTCOME_STYLES = {Outcome.PAID: "cyan", Outcome.REJECTED: "red", Outcome.OVERTURNED: "red"}


class EventPrinter:
    """Prints events in ledger order. With a scorer, an acceptance waits for its test loss."""

    def __init__(self, console: Console, *, shows_losses: bool = False) -> None:
        self.shows_losses = shows_losses
        self._console = console
        self._start_s = time.monotonic()
        self._queue: asyncio.Queue[Event] = asyncio.Queue()
        self._failed_turn_id: int | None = None  # The newest since the last submission.

    def print_line(self, text: str, style: str = "") -> None:
        prefix = f"{time.monotonic() - self._start_s:6.1f} s  "
        self._console.print(Text.assemble((prefix, "dim"), (text, style)), soft_wrap=True)

    def add_event(self, event: Event) -> None:
        self._queue.put_nowait(event)

    async def wait_until_printed(self) -> None:
        await self._queue.join()

    async def print_events(self, progress: RunProgress, scorer: VersionScorer | None) -> None:
        if scorer is not None:
            self.print_line(f"Version 0 has test loss {await scorer.score_version(0):.3f}.")
        while True:
            match event := await self._queue.get():
                case events.TurnSubmitted() if self._failed_turn_id:
                    text = f"replaces turn {self._failed_turn_id}"
                    self._print_turn(progress, event.turn_id, text, "yellow")
                    self._failed_turn_id = None
                case events.TurnDeferred():
                    if not progress.turns[event.turn_id].acceptance:
                        self._failed_turn_id = event.turn_id
                    text = f"deferred. {describe_reasons(event.deferral.reasons)}"
                    self._print_turn(progress, event.turn_id, text, "yellow")
                case events.TurnRefused():
                    text = f"refused. {describe_reasons((event.suspicion.finding,))}"
                    self._print_turn(progress, event.turn_id, text, "red")
                case events.VersionAccepted():
                    text = f"version {event.version}"
                    if scorer is not None:
                        text += f", test loss {await scorer.score_version(event.version):.3f}"
                    if event.inverse:
                        self.print_line(f"Version {event.inverse.version} is undone by {text}.")
                    elif event.turn_id is None:
                        self.print_line(f"Version {event.restored_version} is restored as {text}.")
                    else:
                        self._print_turn(progress, event.turn_id, f"accepted as {text}", "green")
                case events.ChallengeClosed():
                    item = progress.challenges[event.challenge_id]
                    text = f"challenge by {item.behavior} {item.outcome}. {event.explanation}"
                    self._print_turn(progress, event.turn_id, text, "magenta")
                case events.TurnClosed():
                    turn = progress.turns[event.turn_id]
                    if not (turn.acceptance or turn.is_deferred):
                        self._failed_turn_id = event.turn_id
                    style = _OUTCOME_STYLES.get(event.outcome, "yellow")
                    self._print_turn(progress, event.turn_id, _describe_settlement(event), style)
            self._queue.task_done()

    def _print_turn(self, progress: RunProgress, turn_id: int, text: str, style: str) -> None:
        self.print_line(f"turn {turn_id:<3} {progress.turns[turn_id].behavior:<21} {text}", style)


def _describe_settlement(closed: events.TurnClosed) -> str:
    if closed.outcome is Outcome.PAID:
        return f"paid {closed.reward} credits, deposit refunded"
    cost = f"loses {closed.forfeited} credits" if closed.forfeited else "deposit refunded"
    return f"{closed.outcome}, {cost}. {closed.explanation}"


def _describe_faults(faults: FaultSummary) -> dict[str, str]:
    kinds = ", ".join(f"{count} {kind}" for kind, count in faults.counts_by_kind.items())
    return {
        "Faults": f"{faults.count} in {faults.elapsed_s:.0f} s: {kinds}",
        "Without a majority": f"{faults.majority_outage_s:.0f} s",
    } | {
        f"Leader {kind}": f"{loss.count} times, commit delay p50 {loss.commit_delay_p50_s:.2f} s, "
        f"p95 {loss.commit_delay_p95_s:.2f} s, max {loss.commit_delay_max_s:.2f} s; "
        f"{loss.surviving_turn_count} of {loss.honest_turn_count} honest turns survived"
        for kind, loss in faults.leader_losses.items()
    }


def _describe_throughput(summary: ThroughputSummary) -> dict[str, object]:
    gap, download, parts = summary.version_gap_s, summary.download_bytes, summary.serial_path_s
    return {
        "Honest accounts": f"{summary.paid_account_count} paid, or "
        f"{summary.paid_accounts_per_hour:,.0f} per hour; {summary.unpaid_account_count} in the "
        "lineage without a reward",
        "Version gap": gap and f"p50 {gap.p50:.1f} s, p99 {gap.p99:.1f} s, longest {gap.max:.1f} s",
        "Serial path, mean": ", ".join(
            f"{name} {item.mean:.2f} s" for name, item in parts.items() if item
        ),
        "Download per account": download
        and f"p50 {download.p50 / 1e6:.1f} MB, largest {download.max / 1e6:.1f} MB",
        "Replica growth": summary.replica_bytes_per_day
        and f"{summary.replica_bytes_per_day / 1e9:.1f} GB per day",
    }


def _create_block_table(blocks: Sequence[BlockSummary]) -> Table:
    table = Table("Version", "Paid an hour", "Honest", "Paid", "Refused", "Mean gap", "Test loss")
    for block in blocks:
        counts = block.honest_submission_count, block.honest_paid_count, block.honest_refusal_count
        table.add_row(
            str(block.last_version),
            f"{block.paid_accounts_per_hour:,.0f}",
            *map(str, counts),
            f"{block.version_gap_s.mean:.2f} s" if block.version_gap_s else "",
            f"{block.score.test_loss:.3f}" if block.score else "",
        )
    return table


def _describe_baseline(summary: BaselineSummary) -> str:
    scores = {"test loss": summary.final_test_loss, **summary.final_metrics}
    return (
        ", ".join(f"{name} {value:.3f}" for name, value in scores.items())
        + f" after {summary.step_count:,} steps on {summary.consumed_example_count:,} examples "
        f"in {summary.elapsed_s:.0f} s"
    )


def print_summary(console: Console, report: Report) -> None:
    if len(report.blocks) > 1:
        console.print(_create_block_table(report.blocks))
    table = Table("Behavior", "Turns", "Refused", "Scaled", "Outcomes", "Net credits")
    for behavior, summary in report.behaviors.items():
        counts = summary.outcomes | {
            f"challenges {outcome}": count for outcome, count in summary.challenge_outcomes.items()
        }
        outcomes = ", ".join(f"{count} {outcome}" for outcome, count in counts.items())
        turn_counts = map(str, (summary.turn_count, summary.refusal_count, summary.scaled_count))
        table.add_row(Text(behavior), *turn_counts, outcomes, f"{summary.net_credits:+}")
    console.print(table)
    books, collections = report.books, report.collections
    rows = {
        "Accepted turns": f"{report.accepted_turn_count} in {report.elapsed_s:.0f} s",
        "Test loss": f"{report.initial_test_loss:.3f} -> {report.final_test_loss:.3f}",
        **{
            f"Test {name}": f"{value:.3f} -> {report.final_metrics[name]:.3f}"
            for name, value in report.initial_metrics.items()
        },
        "Ideal relay": report.reference and _describe_baseline(report.reference),
        "Pooled training": report.pooled and _describe_baseline(report.pooled),
        "Collections": collections
        and f"{collections.used_count} of {collections.count} used, {collections.refused_count} "
        f"refused as too small; {report.consumed_example_count:,} of "
        f"{collections.example_count:,} examples consumed",
        "Honest turns": f"{report.paid_contributors_per_hour:,.0f} paid per hour, "
        f"{report.honest_refusal_count} refused, "
        f"{report.honest_scaled_turn_count} scaled down, {report.honest_lost_credits} credits lost",
        "Honest turns dropped": ", ".join(
            f"{count} {code}" for code, count in report.honest_dropped_turn_counts.items()
        ),
        "Wasted uploads": f"{report.performance.wasted_upload_count} of "
        f"{report.performance.upload_count}",
        "Surviving steps": report.surviving_step_share and f"{report.surviving_step_share:.0%}",
        "Utilization": f"{report.utilization:.0%}",
        "Progress efficiency": report.progress_efficiency is not None
        and f"{report.progress_efficiency:.2f}",
        "Handoff gap": report.handoff_gap_count
        and f"p50 {report.handoff_gap_p50_s:.1f} s, p95 {report.handoff_gap_p95_s:.1f} s",
        **_describe_throughput(report.throughput),
        "Phases, median": ", ".join(
            f"{name} {item.p50:.1f} s" for name, item in report.phases_s.items() if item
        ),
        "Validators' CPU": report.validator_cpu_share
        and f"{report.validator_cpu_share:.0%} of the kept training's, "
        f"{report.throughput.validator_cpu_ratio or 0:.0%} of the honest contributors'",
        "Never had a turn": ", ".join(report.missed_behaviors),
        "Books": f"{books.funded} funded = {books.balances} balances + {books.reward_pool} pool "
        f"+ {books.forfeited_pool} forfeited",
        **(_describe_faults(report.faults) if report.faults else {}),
        "Promise violations": str(report.promise_violation_count),
    }
    for label, text in rows.items():
        if text:
            console.print(Text(f"{label:<20} {text}"), soft_wrap=True)
