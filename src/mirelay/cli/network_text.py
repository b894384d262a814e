"""The text output of `network status`."""

from collections.abc import Iterator

import msgspec
from rich.filesize import decimal as format_size

from mirelay.operator.health import NetworkHealth, ReplicaHealth


def format_health(health: NetworkHealth) -> Iterator[str]:
    for replica in health.replicas:
        yield from _format_replica(replica)
    if health.stop_reason is not None:
        yield ""
        yield f"The ledger is stopped. {health.stop_reason}"
    if (status := health.network) is None:
        return
    yield ""
    yield f"{status.name}: version {status.version}, {'paused' if status.is_paused else 'running'}"
    if status.pause_reason is not None:
        yield status.pause_reason
    yield (
        f"{status.account_count} accounts, {status.ticket_count} tickets, "
        f"{len(status.open_turns)} open turns, audit backlog {status.audit_backlog}"
    )
    yield ""
    for name, amount in msgspec.structs.asdict(status.books).items():
        yield f"{name:<18}{amount:>16,}"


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
