"""The text output of `network init` and `network status`."""

from collections.abc import Iterator, Sequence

import msgspec
from rich.filesize import decimal as format_size

from mirelay.operator.genesis.estimates import DailyEstimate, Quality, TrainingSummary
from mirelay.operator.monitoring.diagnosis import Finding
from mirelay.operator.monitoring.health import NetworkHealth, ReplicaHealth
from mirelay.protocol.evaluations import describe_evaluation


def format_training(summary: TrainingSummary) -> Iterator[str]:
    yield (
        f"Version 0 has {_format_quality(summary.quality)} on secret_data. Training took "
        f"{summary.elapsed_s:,.0f} s for {summary.epoch_count:.3g} epochs of "
        f"{summary.example_count:,} examples."
    )
    if not summary.is_converged:
        yield "The loss was still falling. A higher initial_training_seconds gives a better model."


def _format_quality(quality: Quality) -> str:
    accuracy = "" if quality.accuracy is None else f" and accuracy {quality.accuracy:.1%}"
    rate = quality.word_error_rate
    error_rate = "" if rate is None else f" and word error rate {rate:.1%}"
    return f"loss {quality.loss:.4g}{accuracy}{error_rate}"


def format_estimate(estimate: DailyEstimate, pool_funding: int) -> Iterator[str]:
    yield f"Expected rate: {estimate.turn_count / 24:,.0f} versions an hour."
    yield f"Per day, for one fully paid turn in each interval ({estimate.turn_count:,} turns):"
    yield (
        f"  Disk:    {format_size(estimate.disk_bytes)} on each replica "
        f"({format_size(estimate.turn_bytes)} per turn)"
    )
    yield (
        f"  Traffic: {format_size(estimate.traffic_bytes)} sent by all replicas "
        f"({format_size(estimate.snapshot_bytes)} per snapshot)"
    )
    days = pool_funding / estimate.reward_credits
    duration = f"; pool_funding={pool_funding:,} lasts {days:,.2f} days" if pool_funding else ""
    yield f"  Rewards: {estimate.reward_credits:,} credits{duration}"
    yield "Turns on small collections end early, so there can be more. The pool limits the rewards."


def format_health(health: NetworkHealth, findings: Sequence[Finding]) -> Iterator[str]:
    if not any(finding.is_blocking for finding in findings):
        yield "The chain is advancing."
    for finding in findings:
        yield f"{'Stalled' if finding.is_blocking else 'Warning'}: {finding.cause} [{finding.code}]"
        yield f"  Remedy: {finding.remedy}"
    yield ""
    for replica in health.replicas:
        yield from _format_replica(replica)
    if (learner := health.learner) is not None:
        yield from _format_replica(learner)
        yield (
            "  It was added, and votes once it runs and has copied everything. To cancel that, "
            f"run `mirelay network remove replica {learner.replica_id}`."
        )
    yield from _format_disks(health)
    if (scheduler := health.scheduler) is not None:
        for validator in scheduler.validators:
            yield f"validator {validator.index}: {'online' if validator.is_online else 'offline'}"
    if (status := health.network) is None:
        return
    is_closed = status.close_reason is not None
    state = "closed" if is_closed else "paused" if status.is_paused else "running"
    yield ""
    yield f"{status.name}: version {status.version}, {state}"
    if status.evaluation is not None:
        yield describe_evaluation(status.evaluation)
    online = f" ({scheduler.online_ticket_count} online)" if scheduler else ""
    yield (
        f"{status.account_count} accounts, {status.ticket_count} tickets{online}, "
        f"{len(status.open_turns) + status.unlisted_turn_count} open turns, "
        f"audit backlog {status.audit_backlog}"
    )
    for turn in status.open_turns:
        yield f"  turn {turn.turn_id}: {turn.state}, account {turn.account_id}"
    yield ""
    for name, amount in msgspec.structs.asdict(status.books).items():
        yield f"{name:<18}{amount:>16,}"


def _format_disks(health: NetworkHealth) -> Iterator[str]:
    sizes = [item.status.free_disk_bytes for item in health.replicas if item.status]
    free_bytes = min((size for size in sizes if size is not None), default=None)
    if (disks := health.disks) and disks.daily_bytes and free_bytes is not None:
        policy = "an" if disks.has_policy else "no"
        yield (
            f"disks: the fullest lasts {free_bytes / disks.daily_bytes:,.1f} days at "
            f"{format_size(disks.daily_bytes)} a day, with {policy} archive policy; "
            f"{disks.archived_count} versions are archived"
        )


def _format_replica(replica: ReplicaHealth) -> Iterator[str]:
    status, lag = replica.status, replica.lag
    if status is None or lag is None:
        yield f"replica {replica.replica_id}: unreachable ({replica.error})"
        return
    role = "leader" if status.is_leader else "no leader" if status.leader_id is None else "follower"
    yield f"replica {replica.replica_id}: {status.recovery_state}, {role}, term {status.term}"
    yield (
        f"  log:   {status.last_index} entries, {status.applied_index} applied, "
        f"{lag.entry_count} behind"
    )
    yield (
        f"  blobs: {status.blob_count - status.missing_blob_count} stored, "
        f"{lag.blob_count} missing ({format_size(lag.blob_bytes)})"
        + (f"; {status.repair_error}" if status.repair_error else "")
    )
    scrub = status.scrub
    yield (
        f"  scrub: {scrub.checked_count} of {scrub.total_count} checked, "
        f"{scrub.pass_count} passes complete, {scrub.damaged_count} damaged blobs found"
    )
