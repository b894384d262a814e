"""What outlives a replica process: its disk, its write counter and its configuration."""

from dataclasses import dataclass, field

from mirelay.consensus.log import LogLoss, WriteId
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity
from tests.consensus.memory_log_store import MemoryLogStore


@dataclass(frozen=True)
class SnapshotFile:
    """The content of a state snapshot's database. A write replaces it, so backups can share it."""

    values: dict[bytes, bytes | None] = field(default_factory=dict)
    previous: "SnapshotFile | None" = None  # The content before the last write.


@dataclass(eq=False)
class Machine:
    identity: NodeIdentity
    configured_peers: list[Peer]
    log: MemoryLogStore = field(default_factory=MemoryLogStore)
    snapshot: SnapshotFile = field(default_factory=SnapshotFile)
    blob_sizes: dict[str, int] = field(default_factory=dict)
    # Blobs that are listed in `blob_sizes`, and that the next read finds damaged.
    corrupt_hashes: set[str] = field(default_factory=set)
    write_counter: WriteId | None = None  # A reboot clears it.
    log_loss: LogLoss | None = None
    is_restored: bool = False
    write_delay_ms: int = 0
    send_delay_ms: int = 0
    is_disk_full: bool = False
    is_disk_frozen: bool = False  # No log write completes, and no blob is read or stored.
    is_port_blocked: bool = False  # Peers fetch no blob, but consensus messages still arrive.
    drops_replies: bool = False  # Requests of clients still arrive.
    is_retired: bool = False  # A retired machine never starts again.
    process: object = None

    def __str__(self):
        return f"replica {self.identity.index}.{self.identity.generation}"

    def get_intact_blobs(self):
        sizes = self.blob_sizes
        return {name: size for name, size in sizes.items() if name not in self.corrupt_hashes}
