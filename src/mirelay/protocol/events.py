"""Outputs of the ledger's state machine. They alone determine its state.

They hold no generated text: an `explanation` field is copied from a signed request.
"""

from typing import Literal

from msgspec import UNSET, UnsetType

from mirelay.protocol.averages import BiasRefit
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Genesis, Member, Parameters, RecipeRecord, Role
from mirelay.protocol.reasons import Reason, Reasons, describe_reasons
from mirelay.protocol.records import (
    Archive,
    ArchivePolicy,
    Audit,
    Challenge,
    Deferral,
    Evaluation,
    Inverse,
    Outcome,
    PayoutBatch,
    Ticket,
    UnconfirmedFinding,
    Undo,
)
from mirelay.protocol.steering import Steering
from mirelay.protocol.types import BlobReference, Message


class ExplainedEvent(Message, frozen=True, kw_only=True):
    reasons: Reasons

    @property
    def explanation(self) -> str:
        return describe_reasons(self.reasons)


class NetworkCreated(Message, frozen=True, tag="network_created"):
    genesis: Genesis


class RulesActivated(Message, frozen=True, tag="rules_activated"):
    rules_version: int


class MemberReplaced(Message, frozen=True, tag="member_replaced"):
    member: Member


class MemberAdded(Message, frozen=True, tag="member_added"):
    member: Member


class MemberPromoted(Message, frozen=True, tag="member_promoted"):
    index: int  # Of the replica that was added last, which votes from this entry on.


class MemberRemoved(Message, frozen=True, tag="member_removed"):
    role: Role
    index: int


class PauseChanged(ExplainedEvent, frozen=True, tag="pause_changed"):
    is_paused: bool


class ParametersChanged(Message, frozen=True, tag="parameters_changed"):
    revision: int
    parameters: Parameters
    explanation: str


class RecipeChanged(Message, frozen=True, tag="recipe_changed"):
    revision: int
    record: RecipeRecord
    explanation: str


class SteeringChanged(Message, frozen=True, tag="steering_changed"):
    revision: int
    steering: Steering


class ExclusionChanged(Message, frozen=True, tag="exclusion_changed"):
    account_id: str
    is_excluded: bool
    explanation: str


class NetworkClosed(Message, frozen=True, tag="network_closed"):
    """Also cancels every ticket."""

    explanation: str


class PayoutsRecorded(Message, frozen=True, tag="payouts_recorded"):
    """Only in entries of retired rules."""

    batch: PayoutBatch


class PayoutHoldChanged(Message, frozen=True, tag="payout_hold_changed"):
    """With `is_held`, it marks a cold start or a restore. Format 2 fixes its name."""

    is_held: bool


class DepositAgreed(Message, frozen=True, tag="deposit_agreed"):
    """No turn of the account locks more than `max_deposit`, until its owner sets another limit."""

    account_id: str
    max_deposit: int


class SecretRotated(Message, frozen=True, tag="secret_rotated"):
    secret_data_hash: str


class MirrorsChanged(Message, frozen=True, tag="mirrors_changed"):
    urls: tuple[str, ...]


class EnrollmentChanged(Message, frozen=True, tag="enrollment_changed"):
    enrollment: Enrollment


class ArchivePolicyChanged(Message, frozen=True, tag="archive_policy_changed"):
    policy: ArchivePolicy | None


class VersionsArchived(Message, frozen=True, tag="versions_archived"):
    archive: Archive


class Transfer(Message, frozen=True, tag="transfer"):
    source: str
    destination: str
    amount: int


class VoucherRedeemed(Message, frozen=True, tag="voucher_redeemed"):
    account_id: str
    serial: str
    is_public: bool | UnsetType = UNSET


class CreditsWithdrawn(Message, frozen=True, tag="credits_withdrawn"):
    account_id: str
    amount: int
    payout_reference: str


class TicketIssued(Message, frozen=True, tag="ticket_issued"):
    account_id: str
    ticket: Ticket


class TicketCancelled(Message, frozen=True, tag="ticket_cancelled"):
    account_id: str


class TurnAssigned(Message, frozen=True, tag="turn_assigned"):
    """Consumes the account's ticket."""

    turn_id: int
    account_id: str
    parent_version: int
    parent_hash: str
    deposit: int
    sponsored_deposit: int


class RoleChanged(Message, frozen=True, tag="role_changed"):
    """Makes the head the turn's parent. It precedes `TurnSubmitted`."""

    turn_id: int
    role: Literal["holder"]
    parent_version: int | None  # None only in format 1, where a turn's parent never changed.


class TurnDisrupted(Message, frozen=True, tag="turn_disrupted"):
    """Only in entries of retired rules."""

    turn_id: int


class TurnSubmitted(Message, frozen=True, tag="turn_submitted"):
    turn_id: int
    segments: tuple[BlobReference, ...]
    weights_hash: str
    example_count: int | UnsetType = UNSET


class VersionAccepted(ExplainedEvent, frozen=True, tag="version_accepted"):
    version: int
    parent_version: int
    weights_hash: str
    turn_id: int | None
    window_end_ms: int
    validator_index: int | None = None
    restored_version: int | None = None
    inverse: Inverse | UnsetType = UNSET
    scale_percent: int | UnsetType = UNSET  # Only below 100. `weights_hash` is that of the result.


class UndoRequested(Message, frozen=True, tag="undo_requested"):
    """It ends with an inverse of its version, or with a restore of an earlier one."""

    undo: Undo


class UndoCancelled(Message, frozen=True, tag="undo_cancelled"):
    version: int


class TurnRefused(Message, frozen=True, tag="turn_refused"):
    turn_id: int
    suspicion: UnconfirmedFinding


class TurnDeferred(Message, frozen=True, tag="turn_deferred"):
    turn_id: int
    deferral: Deferral


class ConfirmationReported(Message, frozen=True, tag="confirmation_reported"):
    turn_id: int
    challenge_id: int | None
    validator_index: int
    finding: Reason | None  # None if the suspicion was not confirmed.


class ModelEvaluated(Message, frozen=True, tag="model_evaluated"):
    evaluation: Evaluation
    bias_refit: BiasRefit | UnsetType = UNSET


class TurnAudited(Message, frozen=True, tag="turn_audited"):
    turn_id: int
    audit: Audit


class ChallengeOpened(Message, frozen=True, tag="challenge_opened"):
    challenge: Challenge


class ChallengeSupported(Message, frozen=True, tag="challenge_supported"):
    challenge_id: int
    turn_id: int
    suspicion: UnconfirmedFinding


class ChallengeClosed(ExplainedEvent, frozen=True, tag="challenge_closed"):
    challenge_id: int
    turn_id: int
    is_upheld: bool | None  # None: unconfirmed, or the turn was closed first. The bond returns.


class TurnClosed(ExplainedEvent, frozen=True, tag="turn_closed"):
    turn_id: int
    outcome: Outcome
    reason_code: str
    reward: int
    refunded: int
    forfeited: int


class FeeRefunded(ExplainedEvent, frozen=True, tag="fee_refunded"):
    """Only in entries of retired rules. It returns the fee of a closed turn."""

    turn_id: int
    amount: int


class RequestApplied(Message, frozen=True, tag="request_applied"):
    request_id: str


class CommandRefused(Message, frozen=True, tag="command_refused"):
    """A command that was valid when it was proposed, and conflicts with an earlier one."""

    request_id: str | None
    code: ErrorCode


Event = (
    NetworkCreated
    | RulesActivated
    | MemberReplaced
    | MemberAdded
    | MemberPromoted
    | MemberRemoved
    | PauseChanged
    | ParametersChanged
    | RecipeChanged
    | SteeringChanged
    | ExclusionChanged
    | NetworkClosed
    | PayoutsRecorded
    | PayoutHoldChanged
    | DepositAgreed
    | SecretRotated
    | MirrorsChanged
    | EnrollmentChanged
    | ArchivePolicyChanged
    | VersionsArchived
    | Transfer
    | VoucherRedeemed
    | CreditsWithdrawn
    | TicketIssued
    | TicketCancelled
    | TurnAssigned
    | RoleChanged
    | TurnDisrupted
    | TurnSubmitted
    | VersionAccepted
    | UndoRequested
    | UndoCancelled
    | TurnRefused
    | TurnDeferred
    | ConfirmationReported
    | ModelEvaluated
    | TurnAudited
    | ChallengeOpened
    | ChallengeSupported
    | ChallengeClosed
    | TurnClosed
    | FeeRefunded
    | RequestApplied
    | CommandRefused
)
