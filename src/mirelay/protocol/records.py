"""The ledger's records, as the state machine holds them and the API returns them."""

from enum import StrEnum

from msgspec import UNSET, UnsetType

from mirelay.protocol.errors import ErrorBody
from mirelay.protocol.pay import Cohort
from mirelay.protocol.reasons import Reason, Reasons
from mirelay.protocol.types import (
    BlobReference,
    Hash,
    Message,
    Micros,
    MirrorUrl,
    Natural,
    Positive,
    PublicKey,
)

REFUSED_REASON_CODE = "refused"
NETWORK_CLOSED_REASON_CODE = "network_closed"
UPHELD_REASON_CODE = "challenge_upheld"


class Outcome(StrEnum):
    PAID = "paid"
    REJECTED = "rejected"
    OVERTURNED = "overturned"
    ABANDONED = "abandoned"
    VOIDED = "voided"

    @property
    def is_forfeiture(self) -> bool:
        """Whether the whole deposit is lost."""
        return self in (Outcome.REJECTED, Outcome.OVERTURNED)


class TurnState(StrEnum):
    TRAINING = "training"
    SUBMITTED = "submitted"
    REFUSED = "refused"  # The same entry normally closes or defers it.
    DEFERRED = "deferred"  # It has failed or was overturned, and its deposit returns later.
    ACCEPTED = "accepted"
    CLOSED = "closed"

    @property
    def is_pending(self) -> bool:
        """Whether the turn is a member of the pipeline."""
        return self in (TurnState.TRAINING, TurnState.SUBMITTED)


class Ticket(Message, frozen=True):
    number: int  # Lower is more senior.


class Submission(Message, frozen=True):
    segments: tuple[BlobReference, ...]
    weights_hash: str
    time_ms: int
    previous_turn_id: int | None = None  # Of the previous submission. Turns submit in any order.
    example_count: int | UnsetType = UNSET  # As its author reports it. No rule depends on it.


class UnconfirmedFinding(Message, frozen=True):
    """A failed statistical test. By itself, it costs nothing."""

    validator_index: int
    finding: Reason
    time_ms: int


class Deferral(Message, frozen=True):
    """The consequence of consecutive dropouts and refusals, or of an overturn without a forfeit."""

    reason_code: str  # This and the next become those of the turn's settlement.
    reasons: Reasons
    release_ms: int  # When the deposit returns.
    end_ms: int  # Until then, other accounts are called first.


class Audit(Message, frozen=True):
    validator_index: int
    reward: int
    score_micros: int | None = None  # None in format 1, which measured another quantity.
    example_count: int | UnsetType = UNSET  # Absent before rules version 4.
    delta_signature: str | UnsetType = UNSET  # Only validators can decrypt it. From rules 5 on.
    size_percent: int | UnsetType = UNSET  # From rules 5 on.
    agreement_percent: int | UnsetType = UNSET  # This and the rest are from rules 6 on.
    density_percent: int | UnsetType = UNSET
    cohort: Cohort | UnsetType = UNSET  # With this turn.


class Evaluation(Message, frozen=True):
    """Rounded metrics, on the secret dataset, of the running average at `version`."""

    version: Natural
    version_count: Positive
    loss_micros: Micros | None  # None if it is not finite.
    accuracy_percent: Natural | None = None  # None if the task defines no accuracy.
    word_error_percent: Natural | UnsetType = UNSET


class Settlement(Message, frozen=True):
    outcome: Outcome
    reason_code: str
    explanation: str
    reward: int
    refunded: int
    forfeited: int
    time_ms: int
    ledger_index: int


class Turn(Message, frozen=True):
    """One turn, from assignment to settlement."""

    turn_id: int
    account_id: str
    parent_version: int  # The head at the assignment, and then the submission's parent.
    parent_hash: str
    deposit: int
    sponsored_deposit: int  # The part of `deposit` that came from sponsored credits.
    ticket_number: int
    assigned_ms: int
    state: TurnState = TurnState.TRAINING
    submission: Submission | None = None
    gate_validator_index: int | None = None
    refusal: UnconfirmedFinding | None = None
    deferral: Deferral | None = None
    version: int | None = None
    accepted_ms: int | None = None
    window_end_ms: int | None = None
    audit: Audit | None = None
    open_challenge_count: int = 0
    dismissed_challenge_count: int = 0
    settlement: Settlement | None = None
    parameters_revision: int = 0  # At assignment. Those parameters are the turn's terms.
    recipe_revision: int = 0  # At assignment.
    rules_version: int = 1  # At assignment.
    steering_revision: int = 0  # At assignment.
    scale_percent: int = 100  # The share of the submitted delta that `version` has.
    version_hash: str | None = None  # The submission's `weights_hash`, unless it was scaled.
    precedes_rotation: bool = False  # The secret dataset changed while it was open.

    @property
    def reward(self) -> int | None:
        """What the turn is paid if its remaining checks pass, or None before the audit."""
        return None if self.audit is None else self.audit.reward

    @property
    def release_ms(self) -> int | None:
        """The earliest return of the deposit, if the turn is accepted or deferred."""
        return self.window_end_ms if self.deferral is None else self.deferral.release_ms

    @property
    def is_overturned(self) -> bool:
        """Whether a challenge was upheld, with or without a forfeit."""
        if self.deferral is not None:
            return self.deferral.reason_code == UPHELD_REASON_CODE
        return self.settlement is not None and self.settlement.outcome is Outcome.OVERTURNED


class Version(Message, frozen=True):
    """Version 0, a parent plus the segments of a turn or an inverse, or a restore."""

    version: int
    parent_version: int | None
    weights_hash: str
    turn_id: int | None = None
    segments: tuple[BlobReference, ...] = ()
    restored_version: int | None = None  # Never itself a restore.
    inverted_version: int | None = None  # The segments subtract its delta.
    scale_percent: int = 100  # Applies to the delta that the segments decode to.
    submitted_hash: str | None = None  # Of the unscaled weights, if `scale_percent` is below 100.

    @property
    def source_version(self) -> int:
        """The version that first had these weights."""
        return self.version if self.restored_version is None else self.restored_version


class Undo(Message, frozen=True):
    """A request to subtract the delta of `version` from the head."""

    version: int
    is_whole: bool  # Otherwise a validator subtracts the share with the lowest secret loss.
    reason: Reason


class Inverse(Message, frozen=True):
    """Segments that subtract `percent` of the delta of `version`."""

    version: int
    percent: int
    segments: tuple[BlobReference, ...]


class Revert(Message, frozen=True):
    """Why `version` is a restore or an inverse: an operator's request, or an overturned turn."""

    version: int
    restored_version: int | None
    explanation: str
    undo: Undo | None = None  # This and the next are set for an inverse.
    percent: int = 0


class Archive(Message, frozen=True, omit_defaults=True):
    """Two independent mirrors that have the only copies of the versions below `version_count`."""

    url: MirrorUrl
    version_count: Positive
    second_url: MirrorUrl | None = None  # None only in entries of rules versions 2 and 3.

    @property
    def urls(self) -> tuple[str, ...]:
        return (self.url, self.second_url) if self.second_url else (self.url,)


class ArchivePolicy(Message, frozen=True):
    """`archiver_key` may archive all but the newest `keep_count` versions, at exactly `urls`."""

    urls: tuple[MirrorUrl, MirrorUrl]
    keep_count: Positive
    archiver_key: PublicKey


class Challenge(Message, frozen=True):
    challenge_id: int
    turn_id: int
    account_id: str
    bond: int
    evidence: str
    support: UnconfirmedFinding | None = None


class Withdrawal(Message, frozen=True):
    account_id: str
    amount: int
    payout_reference: str
    ledger_index: int


class PayoutBatch(Message, frozen=True):
    """A file for the operator's payment system. Batches are numbered from 1, without gaps."""

    number: Positive
    withdrawal_count: Natural  # This batch and the earlier ones cover that many withdrawals.
    file_hash: Hash


class Closure(Message, frozen=True):
    time_ms: int
    explanation: str


class Receipt(Message, frozen=True):
    """The final outcome of a signed request that reached the ledger."""

    request_id: str
    ledger_index: int
    refusal: ErrorBody | None = None
