"""Whether the source of a backup follows the ledger (journal/bug-F926-silent-stale-backup.md)."""

import http.client
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec

from mirelay.operator.backup import BackupSummary, create_backup
from mirelay.operator.health import ReplicaHealth
from mirelay.protocol.api import ReplicaStatus
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls_contexts import create_client_context

_STATUS_TIMEOUT_S = 5.0
_LOG_WRITE_DELAY_S = 5.0  # A replica can apply a committed entry before its own disk has it.
_LOOPBACK_HOSTS = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}  # By wildcard address.


@dataclass(frozen=True)
class SourceProblem:
    description: str  # A predicate of the replica.
    is_permanent: bool = False  # Whether its log stays behind until the operator acts.


def create_checked_backup(
    config: ReplicaConfig, backup_directory: Path
) -> tuple[BackupSummary, SourceProblem | None]:
    # First, because the problem can end, and the log can grow, during the copy.
    problem, applied_index = _inspect_source(config)
    summary = create_backup(config, backup_directory)
    if summary.last_index < applied_index:
        time.sleep(_LOG_WRITE_DELAY_S)
        summary = create_backup(config, backup_directory)
    if summary.last_index < applied_index:
        problem = SourceProblem(
            f"has applied {applied_index} entries, so it runs from another data directory than "
            f"{config.data_directory}, or its disk is stalled",
            is_permanent=True,
        )
    return summary, problem


def _inspect_source(config: ReplicaConfig) -> tuple[SourceProblem | None, int]:
    """Return the replica's problem, and the index that its log must reach, or 0."""
    try:
        status = _fetch_local_status(config)
    except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
        return SourceProblem(f"does not answer ({error})"), 0
    if status.replica_id != config.index:
        return SourceProblem(f"does not answer (replica {status.replica_id} has its port)"), 0
    if status.has_history_conflict:
        return SourceProblem("and the leader have different histories", is_permanent=True), 0
    if (generation := status.replica_generations.get(config.index, 0)) > config.generation:
        return SourceProblem(f"was replaced by generation {generation}", is_permanent=True), 0
    description = ReplicaHealth(config.index, status).problem
    return SourceProblem(description) if description else None, status.applied_index


def _fetch_local_status(config: ReplicaConfig) -> ReplicaStatus:
    context = create_client_context(config.ca_file.read_text("ascii"))
    context.check_hostname = False  # The certificate names the public host, not `config.host`.
    host = _LOOPBACK_HOSTS.get(config.host, config.host)
    with closing(
        http.client.HTTPSConnection(host, config.port, timeout=_STATUS_TIMEOUT_S, context=context)
    ) as connection:
        connection.request("GET", "/v1/replica")
        return msgspec.json.decode(connection.getresponse().read(), type=ReplicaStatus)
