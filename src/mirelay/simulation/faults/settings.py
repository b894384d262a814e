"""The `faults` table of a scenario (docs/simulation.md)."""

import itertools
import re
from enum import StrEnum
from typing import Annotated

from msgspec import Meta

from mirelay.protocol.types import Message, Positive

_Seconds = Annotated[float, Meta(ge=0, le=86_400)]


class NodeRole(StrEnum):
    REPLICA = "replica"
    VALIDATOR = "validator"
    HONEST = "honest"


class FaultKind(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    OUTBOUND_PARTITION = "outbound_partition"
    INBOUND_PARTITION = "inbound_partition"
    PARTIAL_PARTITION = "partial_partition"
    CLIENT_PARTITION = "client_partition"
    LOST_REPLIES = "lost_replies"
    POWER_LOSS = "power_loss"
    TORN_WRITE = "torn_write"
    OLD_DISK = "old_disk"
    EMPTY_DISK = "empty_disk"
    CORRUPT_BLOB = "corrupt_blob"
    CORRUPT_SNAPSHOT = "corrupt_snapshot"
    CORRUPT_LOG = "corrupt_log"
    FULL_DISK = "full_disk"
    FAILED_FSYNC = "failed_fsync"
    SLOW_DISK = "slow_disk"
    WRONG_CLOCK = "wrong_clock"


class Trigger(StrEnum):
    NONE = "none"
    TRAINING = "training"
    PROMOTION = "promotion"
    UPLOAD = "upload"
    STORED = "stored"
    REPLICATION = "replication"
    SUBMISSION = "submission"
    ACCEPTANCE = "acceptance"
    REFUSAL = "refusal"
    WINDOW_END = "window_end"
    ACKNOWLEDGMENT = "acknowledgment"


# After one of these, a replica counts against the limit f until it has recovered and repaired.
STATE_LOSS_KINDS = frozenset(
    {FaultKind.OLD_DISK, FaultKind.EMPTY_DISK, FaultKind.CORRUPT_BLOB, FaultKind.CORRUPT_LOG}
)

SITE_NAMES = ("site-0", "site-1", "site-2")

_ALL_ROLES = frozenset(NodeRole)
_REPLICA_ROLE = frozenset({NodeRole.REPLICA})
_OPERATOR_ROLES = _ALL_ROLES - {NodeRole.HONEST}
_DURABLE_ROLES = _ALL_ROLES - {NodeRole.VALIDATOR}  # A validator never calls fsync for its cache.
_ROLES_BY_KIND = {
    FaultKind.OUTBOUND_PARTITION: _REPLICA_ROLE,
    FaultKind.INBOUND_PARTITION: _REPLICA_ROLE,
    FaultKind.CLIENT_PARTITION: _REPLICA_ROLE,
    FaultKind.CORRUPT_LOG: _REPLICA_ROLE,
    # A contributor's directory has the key and the index that keeps its reads monotonic.
    FaultKind.OLD_DISK: _OPERATOR_ROLES,
    FaultKind.EMPTY_DISK: _OPERATOR_ROLES,
    # The limit on file sizes would also stop a contributor's history file.
    FaultKind.FULL_DISK: _OPERATOR_ROLES,
    FaultKind.TORN_WRITE: _DURABLE_ROLES,
    FaultKind.FAILED_FSYNC: _DURABLE_ROLES,
    FaultKind.SLOW_DISK: _DURABLE_ROLES,
}
_ROLES_BY_TARGET = {
    **dict.fromkeys(
        ("leader", "follower", "replica", "minority", "majority", "all_replicas"), _REPLICA_ROLE
    ),
    **dict.fromkeys(("validator", "all_validators"), frozenset({NodeRole.VALIDATOR})),
    **dict.fromkeys(("holder", "successor", "contributor"), frozenset({NodeRole.HONEST})),
    **dict.fromkeys(SITE_NAMES, _OPERATOR_ROLES),
    **dict.fromkeys(("any", "all"), _ALL_ROLES),
}
_NODE_NAME_PATTERN = re.compile(rf"({'|'.join(NodeRole)})-(0|[1-9][0-9]*)")


def get_affected_roles(kind: FaultKind, target: str) -> frozenset[NodeRole]:
    """Return the roles that `target` can select and that `kind` applies to."""
    if match := _NODE_NAME_PATTERN.fullmatch(target):
        roles = frozenset({NodeRole(match[1])})
    elif target in _ROLES_BY_TARGET:
        roles = _ROLES_BY_TARGET[target]
    else:
        raise ValueError(
            f"target={target!r} is neither a name such as 'replica-0' nor one of "
            f"{', '.join(_ROLES_BY_TARGET)}"
        )
    return roles & _ROLES_BY_KIND.get(kind, _ALL_ROLES)


class Fault(Message, frozen=True, kw_only=True):
    kind: FaultKind
    target: str
    trigger: Trigger = Trigger.NONE
    duration_seconds: _Seconds = 2.0

    def __post_init__(self) -> None:
        if not get_affected_roles(self.kind, self.target):
            raise ValueError(f"kind={self.kind.value!r} does not apply to target={self.target!r}")


class ScheduledFault(Fault, frozen=True, kw_only=True):
    at_seconds: _Seconds = 0.0  # From the first assignment. The trigger is armed at this time.


class RandomFaults(Message, frozen=True, kw_only=True):
    """A seeded series that ends when `count` of its faults have taken effect."""

    count: Positive
    kinds: tuple[FaultKind, ...] = tuple(FaultKind)
    targets: tuple[str, ...] = ("any",)
    triggers: Annotated[tuple[Trigger, ...], Meta(min_length=1)] = (Trigger.NONE,)
    interval_seconds: Annotated[float, Meta(ge=0.01, le=86_400)] = 2.0
    min_duration_seconds: _Seconds = 0.2
    max_duration_seconds: _Seconds = 4.0
    max_active_count: Positive = 3  # Armed, in effect, or awaiting the target's recovery.

    def __post_init__(self) -> None:
        if self.min_duration_seconds > self.max_duration_seconds:
            raise ValueError(
                f"min_duration_seconds={self.min_duration_seconds} exceeds "
                f"max_duration_seconds={self.max_duration_seconds}"
            )
        if not self.list_combinations():
            kinds = [kind.value for kind in self.kinds]
            raise ValueError(f"none of kinds={kinds} applies to targets={list(self.targets)}")

    def list_combinations(self) -> list[tuple[FaultKind, str]]:
        pairs = itertools.product(self.kinds, self.targets)
        return [(kind, target) for kind, target in pairs if get_affected_roles(kind, target)]


class FaultSettings(Message, frozen=True, kw_only=True):
    scheduled: tuple[ScheduledFault, ...] = ()
    random: tuple[RandomFaults, ...] = ()  # The series run at the same time.

    @property
    def is_enabled(self) -> bool:
        return bool(self.scheduled or self.random)

    def check_node_names(self, node_counts: dict[NodeRole, int]) -> None:
        targets = [fault.target for fault in self.scheduled]
        targets += [target for series in self.random for target in series.targets]
        for match in filter(None, map(_NODE_NAME_PATTERN.fullmatch, targets)):
            if int(match[2]) >= (node_count := node_counts[NodeRole(match[1])]):
                raise ValueError(f"target={match[0]!r} is not among the {node_count} of its role")
