"""Whether the source of a backup follows the ledger (journal/bug-F926-silent-stale-backup.md)."""

import http.client
from contextlib import closing
from dataclasses import dataclass

import msgspec

from mirelay.operator.health import ReplicaHealth
from mirelay.protocol.api import ReplicaStatus
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls_contexts import create_client_context

_STATUS_TIMEOUT_S = 5.0
_LOOPBACK_HOSTS = {"": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::": "::1"}  # By wildcard address.


@dataclass(frozen=True)
class SourceProblem:
    description: str  # A predicate of the replica.
    is_permanent: bool = False  # Whether its log stays behind until the operator acts.


def find_source_problem(config: ReplicaConfig) -> SourceProblem | None:
    """Ask the replica, because its files do not show that it lacks entries."""
    try:
        status = _fetch_local_status(config)
    except (OSError, ValueError, http.client.HTTPException, msgspec.DecodeError) as error:
        return SourceProblem(f"does not answer ({error})")
    if status.replica_id != config.index:
        return SourceProblem(f"does not answer (replica {status.replica_id} has its port)")
    if status.has_history_conflict:
        return SourceProblem("and the leader have different histories", is_permanent=True)
    if (generation := status.replica_generations.get(config.index, 0)) > config.generation:
        return SourceProblem(f"was replaced by generation {generation}", is_permanent=True)
    description = ReplicaHealth(config.index, status).problem
    return SourceProblem(description) if description else None


def _fetch_local_status(config: ReplicaConfig) -> ReplicaStatus:
    context = create_client_context(config.ca_file.read_text("ascii"))
    context.check_hostname = False  # The certificate names the public host, not `config.host`.
    host = _LOOPBACK_HOSTS.get(config.host, config.host)
    with closing(
        http.client.HTTPSConnection(host, config.port, timeout=_STATUS_TIMEOUT_S, context=context)
    ) as connection:
        connection.request("GET", "/v1/replica")
        return msgspec.json.decode(connection.getresponse().read(), type=ReplicaStatus)
