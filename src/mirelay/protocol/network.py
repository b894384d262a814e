"""What defines a network: its genesis record, parameters and members."""

from collections.abc import Iterable
from enum import StrEnum

from mirelay.protocol.types import BlobReference, Hash, Message, Natural, Positive, PublicKey

REPLICA_COUNTS = (1, 3, 5)
# Increment it with each change to the contributor that an operator may need to require.
CLIENT_VERSION = 2
# The gate's thresholds were measured with these, so they keep the values of the genesis record.
CALIBRATED_PARAMETERS = ("centibits_per_parameter", "reference_effect_micros")


class StandbyPolicy(StrEnum):
    """Which holders get a standby."""

    # Both alternatives discard less training, but a failed holder can then cost a whole turn. They
    # suit a small network of regular contributors (journal/pipeline.md).
    NEVER = "never"
    ON_SUSPICION = "on_suspicion"
    ALWAYS = "always"


class Parameters(Message, frozen=True, kw_only=True):
    """Amounts are integer credits. Durations are in ledger time."""

    turn_duration_ms: Positive  # How long a holder trains.
    turn_timeout_ms: Positive  # Hard deadline from assignment to submission.
    lease_ms: Positive  # Longest silence between two heartbeats.
    call_timeout_ms: Positive  # How long a called contributor may take to obtain the head.
    gate_timeout_ms: Positive  # A submission without a verdict by then is voided.
    window_ms: Positive  # Challenge window, from acceptance.
    max_upload_bytes: Positive  # Total size of one submission's segments.
    reference_effect_micros: Positive  # Calibrated audit score of an honest turn.
    centibits_per_parameter: Positive = 225  # Codec budget that contributors use.
    deposit: Positive = 400
    max_reward: Positive = 100
    withdrawal_fee: Natural = 10  # The reduced fee of an abandoned turn.
    expiry_fee: Natural = 100  # The price of one turn duration of chain time.
    challenge_bond: Positive = 100
    min_client_version: Positive = 1  # An older client gets no ticket and no turn.
    max_audit_backlog: Positive = 5
    call_count: Positive = 3  # Contributors who prefetch the head at the same time.
    standby_policy: StandbyPolicy = StandbyPolicy.ALWAYS
    standby_fee: Natural = 20  # For one turn duration as a superseded standby.
    # The stages of the handoff. Turn one off only to measure its gain (journal/pipeline.md).
    # The holder uploads while she trains, which removes most of her upload from the gap.
    is_streaming_enabled: bool = True
    # Called devices download the encrypted segments as they arrive, which removes their download.
    is_following_enabled: bool = True
    # The successor trains before the verdict, which removes the gate.
    is_provisional_start_enabled: bool = True
    # Calls and successors follow each device's `ready_in_ms`, so no turn waits for a slow download.
    are_calls_timed: bool = True

    def __post_init__(self) -> None:
        for name in ("withdrawal_fee", "expiry_fee"):
            if getattr(self, name) > self.deposit:
                raise ValueError(f"{name}={getattr(self, name)} exceeds deposit={self.deposit}")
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
    def missed_spot_check_fee(self) -> int:
        return self.deposit // 2

    def compute_spot_check_probability(self, standby_fee: int) -> float:
        """The expected loss of a false commitment is twice its expected fee."""
        return 2 * standby_fee / max(2 * standby_fee + self.missed_spot_check_fee, 1)

    @property
    def slack_ms(self) -> int:
        """The time between the end of training and the hard deadline."""
        return self.turn_timeout_ms - self.turn_duration_ms

    @property
    def self_check_ms(self) -> int:
        """The part of the slack that a holder may use between her result and its submission."""
        return self.slack_ms // 4

    @property
    def regular_hold_ms(self) -> int:
        """Overtime starts after it."""
        return self.turn_duration_ms + self.self_check_ms

    @property
    def heartbeat_interval_ms(self) -> int:
        """A lease survives three lost heartbeats."""
        return self.lease_ms // 4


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


def count_replica_replacements(members: Iterable[Member]) -> int:
    return sum(member.generation for member in members if member.role is Role.REPLICA)


class TaskSpecification(Message, frozen=True):
    """The training task. JSON text fields keep floating-point values out of the hash chain."""

    name: str
    options_json: str
    calibration_json: str
    secret_data_hash: Hash
    public_data: BlobReference  # A file that the task's `load_dataset` reads.
    source_hash: Hash | None = None  # SHA-256 of a custom task's source. None if it is built in.


class Genesis(Message, frozen=True):
    """The content of ledger entry 1. The hash of that entry is the network id."""

    name: str
    operator_key: PublicKey
    members: tuple[Member, ...]
    parameters: Parameters
    task: TaskSpecification
    weights_hash: Hash
    weights: BlobReference  # Version 0, as a snapshot file.

    @property
    def blobs(self) -> tuple[BlobReference, ...]:
        return (self.weights, self.task.public_data)
