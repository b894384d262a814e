"""Explains why the chain does not advance, or soon will not, and names each remedy."""

from collections.abc import Iterator
from datetime import UTC, datetime

import msgspec

from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.generation_file import GenerationFile
from mirelay.client.overviews import fetch_conclusive_result
from mirelay.operator.genesis.estimates import compute_daily_turn_count
from mirelay.operator.monitoring.disk_forecast import DiskForecast
from mirelay.operator.monitoring.health import (
    LAG_REMEDY,
    NetworkHealth,
    ReplicaHealth,
    fetch_network_health,
    get_majority_count,
)
from mirelay.protocol.api import NetworkStatus, SchedulerStatus
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.stalls import Stall, StallScope, list_stalls
from mirelay.protocol.tokens import Invite

CERTIFICATE_WARNING_S = 30 * 86_400
_RENEWAL = "Run `mirelay network renew` on its certificate.pem, and restart it."
_REMEDIES = {
    "leader_pending": "Try again. If this recurs, check the leader's load and its public port.",
    "no_majority": "Check the replicas' logs and internal ports.",
    "not_committing": "Check the replicas' disks, and that each reaches both ports of its peers.",
    "closed": "Closing is final. Keep the replicas running for withdrawals and `network payouts`.",
    "paused": "Run `mirelay network resume`.",
    "max_version": "Raise it with `mirelay network set`, or run `mirelay network close`.",
    "no_gain": (
        "Run `mirelay network rotate-secret --append` with about four times as many examples. If "
        "the model no longer improves, run `mirelay network close`."
    ),
    "pool_empty": "Run `mirelay network fund AMOUNT`.",
    "no_validator": "Start one. If one runs, check its log and its link to the internal ports.",
    "undo_pending": (
        "Wait. If it lasts, check the validators' logs, and run `mirelay network cancel-undo` or "
        "`revert`."
    ),
    "audit_backlog": "Start every validator, or add cores. Assignment resumes by itself.",
    "gate_timeouts": "Check the validators' logs, or raise it with `mirelay network set`.",
    "gate_refusals": (
        "Run `mirelay network set-recipe` with other settings, such as optimizer=adamw, and ask "
        "for collections that mix classes. If the accounts cheat, run `mirelay network exclude`."
    ),
    "turns_failing": (
        "Validators halve a rate that is unstable. If that does not help, lower learning_rate with "
        "`mirelay network set-recipe`. Contributors that have stopped must start again."
    ),
    "queue_empty": "Give contributors the output of `mirelay network link`.",
    "nobody_online": (
        "Contributors must run `mirelay contribute`, reach the public ports, agree to "
        "deposit={network.parameters.deposit} and have "
        "min_client_version={network.parameters.min_client_version}."
    ),
    "all_downloading": (
        "Wait for their downloads. The leader calls more devices in each interval."
    ),
}


class Finding(msgspec.Struct, frozen=True):
    code: str  # Stable, for scripts.
    is_blocking: bool  # Whether it keeps the chain from advancing now.
    cause: str
    remedy: str


async def fetch_conclusive_health(
    invite: Invite,
    generation_file: GenerationFile | None = None,
    checkpoint_file: CheckpointFile | None = None,
) -> NetworkHealth:
    return await fetch_conclusive_result(
        lambda: fetch_network_health(invite, generation_file, checkpoint_file), find_stall
    )


def find_stall(health: NetworkHealth) -> Stall | None:
    return next(iter(_list_health_stalls(health)), None)


def list_findings(health: NetworkHealth, wall_time_s: float) -> list[Finding]:
    """Return every finding, blocking ones first. `wall_time_s` only dates certificates."""
    findings = [_describe_stall(stall, health) for stall in _list_health_stalls(health)]
    findings += _check_ledger(health)
    findings += _check_replicas(health, wall_time_s)
    if health.network is not None:
        findings += _check_pool(health.network)
        findings += _check_pay(health.network.pay)
    if health.disks is not None and (count := health.disks.overdue_count):
        cause = f"The archive is at least {count:,} versions behind its policy."
        remedy = "Start `mirelay mirror run`. If it runs, its log names the store that fails."
        findings.append(Finding("archive_lagging", False, cause, remedy))
    if health.scheduler is not None:
        findings += _check_validators(health.scheduler, wall_time_s)
    return sorted(findings, key=lambda finding: not finding.is_blocking)


def _list_health_stalls(health: NetworkHealth) -> list[Stall]:
    replicas = [replica.status for replica in health.replicas]
    return list_stalls(
        replicas,
        health.network,
        health.scheduler,
        None,
        [item.replica_id for item in health.replicas],
    )


def _describe_stall(stall: Stall, health: NetworkHealth) -> Finding:
    expired_ids = [str(item.replica_id) for item in health.replicas if _is_expired(item)]
    reachable_count = sum(item.status is not None for item in health.replicas)
    lacks_majority = reachable_count < get_majority_count(len(health.replicas))
    if stall.scope is StallScope.LEDGER and expired_ids and lacks_majority:
        cause = (
            f"Clients reach no majority of the {len(health.replicas)} replicas. Expired "
            f"certificates: replica {', '.join(expired_ids)}."
        )
        remedy = (
            "Run `mirelay network renew` on each expired certificate.pem, and restart its replica. "
            "Start any replica that is down."
        )
        return Finding(stall.code, True, cause, remedy)
    return Finding(stall.code, True, stall.cause, _describe_remedy(stall, health))


def _is_expired(replica: ReplicaHealth) -> bool:
    return "certificate has expired" in (replica.error or "")


def _describe_remedy(stall: Stall, health: NetworkHealth) -> str:
    if stall.code == "no_majority" and health.stop is not None:
        return health.stop.remedy
    return _REMEDIES[stall.code].format(network=health.network)


def _check_ledger(health: NetworkHealth) -> Iterator[Finding]:
    if (divergence := health.divergence) is not None:
        hashes = (f"replica {key} has {value[:16]}" for key, value in divergence.hashes.items())
        cause = f"The hashes of entry {divergence.ledger_index} disagree: {', '.join(hashes)}."
        remedy = "Stop each replica of the minority, move its data directory aside, and start it."
        yield Finding("ledger_diverged", False, cause, remedy)
    version = min(item.status.max_rules_version if item.status else 0 for item in health.replicas)
    if health.network is not None and health.network.rules_version < version:
        cause = f"All replicas support rules version {version}, which is not active."
        remedy = (
            "Upgrade the validators, and run `mirelay network activate-rules`. It also raises a "
            "turn_timeout_ms that is too short for 100 examples, which keeps upgraded "
            "contributors waiting."
        )
        yield Finding("rules_inactive", False, cause, remedy)


def _check_replicas(health: NetworkHealth, wall_time_s: float) -> Iterator[Finding]:
    for replica in health.replicas:
        name = f"Replica {replica.replica_id}"
        if replica.is_lagging:
            cause = f"{name} does not keep up with the log, so commits cannot count on it."
            yield Finding("replica_lagging", False, cause, LAG_REMEDY)
        if replica.status is not None:
            yield from _check_certificate(name, replica.status.certificate_expiry_s, wall_time_s)
            if replica.status.is_replacement_lost:
                cause = f"{name}'s replacement is not in the ledger, which names its old keys."
                remedy = (
                    "After `reissue-keys`, run `mirelay network accept-restore`. Otherwise repeat "
                    f"`mirelay network replace replica {replica.replica_id}`."
                )
                yield Finding("replacement_lost", False, cause, remedy)
            if health.network is not None:
                yield from _check_disk(
                    name, replica.status.free_disk_bytes, health.network, health.disks
                )
        elif replica.has_lost_successor:
            cause = (
                f"{name}'s peers refuse it, because they have met a successor whose replacement is "
                "not in the ledger. That machine's disk may hold a history that a restore lost."
            )
            remedy = (
                "Keep that disk, and run `mirelay network accept-restore`, which looks for the "
                f"successor. Then repeat `mirelay network replace replica {replica.replica_id}`."
            )
            yield Finding("replacement_lost", False, cause, remedy)
        elif _is_expired(replica):
            yield Finding("certificate_expired", False, f"{name}'s certificate expired.", _RENEWAL)
        else:
            remedy = "Start it. If it exits, its log names the cause, such as a full disk."
            yield Finding("replica_unreachable", False, f"{name} does not answer.", remedy)


def _check_certificate(name: str, expiry_s: int | None, wall_time_s: float) -> Iterator[Finding]:
    if expiry_s is not None and expiry_s - wall_time_s < CERTIFICATE_WARNING_S:
        expiry = f"{datetime.fromtimestamp(expiry_s, UTC):%Y-%m-%d %H:%M} UTC"
        code = "certificate_expired" if expiry_s < wall_time_s else "certificate_expiring"
        yield Finding(code, False, f"{name}'s certificate is valid until {expiry}.", _RENEWAL)


def _check_disk(
    name: str, free_bytes: int | None, status: NetworkStatus, disks: DiskForecast | None
) -> Iterator[Finding]:
    if free_bytes is None:
        return
    turn_count = free_bytes // status.parameters.max_upload_bytes
    daily_bytes = compute_daily_turn_count(status.parameters) * status.parameters.max_upload_bytes
    if disks is not None and disks.has_policy:
        daily_bytes = disks.daily_bytes
    if free_bytes < daily_bytes or not turn_count:
        yield Finding(
            "disk_low" if turn_count else "disk_full",
            False,  # A minority with full disks stops nothing, and a majority is `no_majority`.
            f"{name} has {free_bytes:,} bytes of free disk, for {turn_count} full submissions.",
            "Free space or enlarge the disk. Delete nothing in its data directory.",
        )


def _check_pool(status: NetworkStatus) -> Iterator[Finding]:
    parameters, pool = status.parameters, status.books.reward_pool
    turn_count = pool // parameters.max_reward
    if status.close_reason is None and 0 < turn_count < compute_daily_turn_count(parameters):
        cause = f"The reward pool has {pool:,} credits, which pay for {turn_count:,} turns."
        yield Finding("pool_low", False, cause, _REMEDIES["pool_empty"])


def _check_pay(outlook: PayOutlook | None) -> Iterator[Finding]:
    if outlook and outlook.required_example_count and not outlook.is_suspended:
        cause = (
            f"Rewards are reduced, because {outlook.example_count:,} secret examples barely show "
            "a gain from recent turns. Without one, assignment stops."
        )
        yield Finding("gain_low", False, cause, _REMEDIES["no_gain"])


def _check_validators(scheduler: SchedulerStatus, wall_time_s: float) -> Iterator[Finding]:
    for validator in scheduler.validators:
        name = f"Validator {validator.index}"
        yield from _check_certificate(name, validator.certificate_expiry_s, wall_time_s)
        if validator.is_online:
            if validator.problem is not None:
                cause = f"{name} reports no verdict: {validator.problem}"
                remedy = "Its log has the error. Correct the task or the machine."
                yield Finding("validator_failing", False, cause, remedy)
        elif validator.problem is not None:
            cause = f"{name} takes no jobs: {validator.problem}"
            remedy = "Correct that on its machine. Restart it if it has exited or hangs."
            yield Finding("validator_misconfigured", False, cause, remedy)
        else:
            remedy = "Start it. If it runs, its log names the cause, such as its certificate."
            yield Finding("validator_offline", False, f"{name} does not poll for jobs.", remedy)
