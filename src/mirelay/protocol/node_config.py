"""The configuration files of replicas and validators."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from mirelay.protocol.network import Member, arrange_by_index
from mirelay.protocol.types import Hash, Message, Natural

MEMBERS_DIRECTORY = "members"  # Beside a replica's keys. The replica writes it.

_Port = Annotated[int, msgspec.Meta(ge=0, le=65_535)]


class Peer(Message, frozen=True):
    internal_url: str
    generation: Natural = 0


def list_peers(members: Iterable[Member]) -> tuple[Peer, ...]:
    """Of two replicas with one index, the later one counts."""
    peers = {m.index: Peer(m.internal_url, m.generation) for m in members if m.internal_url}
    return arrange_by_index(peers, Peer(""))


class MetricsAddress(Message, frozen=True, kw_only=True):
    """Where a validator serves its metrics, as plain HTTP without authentication."""

    host: str = "127.0.0.1"
    port: _Port


class NodeConfig(Message, frozen=True, kw_only=True):
    """Paths are relative to the file. Keys are outside `data_directory`, which may be erased."""

    format_version: Literal[1] = 1
    network_id: Hash
    index: Natural
    generation: Natural = 0
    key_epoch: Natural | None = None  # From `network reissue-keys`. Lower generations are revoked.
    replicas: tuple[Peer, ...]  # Indexed by replica id. A removed one has an empty URL.
    data_directory: Path
    ca_file: Path
    certificate_file: Path
    tls_key_file: Path
    signing_key_file: Path


class ReplicaConfig(NodeConfig, frozen=True, kw_only=True):
    host: str  # The interface that both ports bind to.
    port: _Port
    internal_port: _Port
    write_counter_file: Path | None = None  # Default: `replica.disk.trust.locate_write_counter`.
    # Started with the replica. Default: one for each core but the first, once a crowd connects.
    worker_count: Annotated[int, msgspec.Meta(ge=0, le=64)] | None = None

    def __post_init__(self) -> None:
        if self.index >= len(self.replicas):
            raise ValueError(f"index={self.index}, but replicas has {len(self.replicas)} items")


class ValidatorConfig(NodeConfig, frozen=True, kw_only=True):
    secret_data: Path
    task_file: Path | None = None  # A copy of the file that defines the network's task, if any.
    thread_count: Natural = 0  # 0 selects one thread per core, up to 8.
    # Reports job times and failed requests. Off by default, because its port has neither TLS nor
    # authentication. Set it where only Prometheus can reach it (journal/operator-commands.md).
    metrics: MetricsAddress | None = None
