"""What defines a network: its genesis record, parameters and members."""

from collections.abc import Iterable, Mapping
from enum import StrEnum
from typing import Annotated

from msgspec import UNSET, DecodeError, Meta, Struct, UnsetType, json

from mirelay.protocol.steering import Steering
from mirelay.protocol.types import BlobReference, Hash, Message, Natural, Positive, PublicKey, T

REPLICA_COUNTS = (1, 3, 5)  # Of a new network.
MAX_REPLICA_COUNT = 6  # Five, and the successor of one of them. Part of the rules.
MAX_MEMBER_INDEX = 255  # The index of a removed member is never reused. Part of the rules.
# Increment it with each change to the contributor that an operator may need to require.
CLIENT_VERSION = 5
MIN_CLIENT_VERSION = 5  # The first that can replay a scaled version. Part of the rules.
MAX_PIPELINE_DEPTH = 16
DEFAULT_PIPELINE_DEPTH = 4
MIN_DEFAULT_SLOT_MS = 1000  # Part of the rules.
# The gate's limits were measured with these, so they keep the values of the genesis record.
CALIBRATED_PARAMETERS = ("centibits_per_parameter",)

_HUB_NAME = r"\w[\w.-]*"


class Parameters(Message, frozen=True, kw_only=True):
    """Amounts are integer credits. Durations are in ledger time."""

    turn_duration_ms: Positive  # A member is ready after it, even with unread examples.
    turn_timeout_ms: Positive  # A member that is not ready by then leaves, at no cost.
    slot_ms: Positive = 45_000  # For a member's last step, encoding, upload and submission.
    lease_ms: Positive  # Longest silence between two heartbeats.
    gate_timeout_ms: Positive  # A submission without a verdict by then is voided.
    window_ms: Positive  # Challenge window, from acceptance.
    max_upload_bytes: Positive  # Total size of one submission's segments.
    centibits_per_parameter: Positive = 225  # Codec budget that contributors use.
    deposit: Positive = 400
    max_reward: Positive = 100
    challenge_bond: Positive = 100
    min_client_version: Positive = MIN_CLIENT_VERSION  # An older client gets no ticket and no turn.
    max_audit_backlog: Positive = 32
    # The versions per turn duration. 1 is the strict relay.
    pipeline_depth: Annotated[int, Meta(ge=1, le=MAX_PIPELINE_DEPTH)] = DEFAULT_PIPELINE_DEPTH
    max_version: Positive | None = None  # No turn starts that could become a later version.

    def __post_init__(self) -> None:
        if self.turn_timeout_ms <= self.turn_duration_ms:
            raise ValueError(
                f"turn_timeout_ms={self.turn_timeout_ms} must exceed "
                f"turn_duration_ms={self.turn_duration_ms}"
            )

    @property
    def bits_per_parameter(self) -> float:
        return self.centibits_per_parameter / 100

    @property
    def challenge_award(self) -> int:
        """Half of the deposit, so that a self-challenge loses money."""
        return self.deposit // 2

    @property
    def interval_ms(self) -> int:
        """The planned time between two versions."""
        return max(self.turn_duration_ms // self.pipeline_depth, 1)

    @property
    def max_member_count(self) -> int:
        """The limit on pending turns. It leaves room for members that will never submit."""
        return 1 if self.pipeline_depth == 1 else 8 * self.pipeline_depth

    @property
    def call_count(self) -> int:
        """The calls while none is skipped. Each then has two turn durations to obtain the head."""
        return 2 * self.pipeline_depth + 1

    @property
    def call_timeout_ms(self) -> int:
        """How long a call lasts after it was skipped. It delays nobody, so it suits slow links."""
        return 8 * self.turn_duration_ms + 20_000

    @property
    def heartbeat_interval_ms(self) -> int:
        """A lease survives three lost heartbeats. Only a poll tells a device of a shorter one."""
        return min(self.lease_ms // 4, 30_000)


class Role(StrEnum):
    REPLICA = "replica"
    VALIDATOR = "validator"


class Member(Message, frozen=True):
    """An operator process. A replacement keeps the index and increments the generation."""

    role: Role
    index: Natural
    generation: Natural
    public_key: PublicKey
    url: str | None = None  # Replicas only: the public API.
    internal_url: str | None = None  # Replicas only: the mutual TLS API.


def arrange_by_index(items: Mapping[int, T], gap: T) -> tuple[T, ...]:
    return tuple(items.get(index, gap) for index in range(max(items) + 1))


def describe_pending_addition(learner: Member) -> str:
    return (
        f"Replica {learner.index} at {learner.url} was added, and does not vote yet. Start it, and "
        "wait until `mirelay network status` calls it current, or cancel its addition with "
        f"`mirelay network remove replica {learner.index}`."
    )


def count_replica_replacements(members: Iterable[Member]) -> int:
    return sum(member.generation for member in members if member.role is Role.REPLICA)


class TaskSpecification(Message, frozen=True):
    """The training task. JSON text fields keep floating-point values out of the hash chain."""

    name: str
    options_json: str
    calibration_json: str
    secret_data_hash: Hash
    public_data: BlobReference | None = None  # Only in a network that began with format 1.
    source_hash: Hash | None = None  # SHA-256 of a custom task's source. None if it is built in.
    recipe_json: str | None = None
    # By top-level package. Without any, the field is omitted, so earlier entries keep their hash.
    import_hashes: dict[str, Hash] | UnsetType = UNSET
    processor: BlobReference | UnsetType = UNSET  # The tokenizer of `chat` or `speech`.
    steering: Steering | UnsetType = UNSET  # Revision 0.

    @property
    def recipe_record(self) -> "RecipeRecord":
        return RecipeRecord(self.recipe_json, self.calibration_json)


class _PrivacySettings(Struct):
    epsilon: float | None = None


class RecipeRecord(Message, frozen=True):
    """How turns are trained and judged. Revision 0 is part of the `TaskSpecification`."""

    recipe_json: str | None  # None selects the task's own optimizer, as in format 1.
    calibration_json: str

    @property
    def epsilon(self) -> float | None:
        """None also for an invalid recipe, which the ledger stores as opaque text."""
        try:
            return json.decode(self.recipe_json or "{}", type=_PrivacySettings).epsilon
        except DecodeError:
            return None


class HubFile(Message, frozen=True):
    """A file on the Hugging Face hub."""

    repository: Annotated[str, Meta(pattern=rf"\A({_HUB_NAME}/)?{_HUB_NAME}\Z")]
    revision: Annotated[str, Meta(pattern=r"\A[0-9a-f]{40}\Z")]
    name: Annotated[str, Meta(pattern=rf"\A{_HUB_NAME}\.safetensors\Z")]


class FrozenBlob(Message, frozen=True):
    """A file with frozen tensors (docs/formats.md#frozen-blobs)."""

    blob: BlobReference
    tensors: tuple[tuple[Natural, Natural, str], ...]  # Manifest index, byte offset and dtype.
    hub_file: HubFile | None = None  # It has the same bytes.


class Genesis(Message, frozen=True):
    """The content of ledger entry 1. The hash of that entry is the network id."""

    name: str
    operator_key: PublicKey
    members: tuple[Member, ...]
    parameters: Parameters
    task: TaskSpecification
    weights_hash: Hash
    weights: BlobReference  # Version 0, as a snapshot file.
    frozen_blobs: tuple[FrozenBlob, ...] | UnsetType = UNSET

    @property
    def blobs(self) -> tuple[BlobReference, ...]:
        task = self.task
        metric = task.steering.metric if task.steering else None
        blobs = self.weights, task.public_data, task.processor or None, metric
        return (*filter(None, blobs), *(item.blob for item in self.frozen_blobs or ()))
