"""Inputs of the ledger's state machine: signed requests and the leader's own commands."""

import secrets
from enum import StrEnum
from typing import Annotated

import msgspec
from msgspec import Meta

from mirelay.protocol.averages import BiasRefit
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.network import (
    MIN_CLIENT_VERSION,
    Genesis,
    Member,
    Parameters,
    RecipeRecord,
    Role,
)
from mirelay.protocol.reasons import EXACT_FINDING_CODES, Reason, Reasons
from mirelay.protocol.records import Archive, ArchivePolicy, Evaluation
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.steering import Steering
from mirelay.protocol.types import (
    BlobReference,
    EncryptedSignature,
    Hash,
    Identifier,
    Message,
    Micros,
    MirrorUrl,
    Natural,
    Positive,
    PublicKey,
    Signature,
    Text,
)

MAX_SEGMENT_COUNT = 16
MAX_MIRROR_COUNT = 8
MAX_EVIDENCE_LENGTH = 16_384


def _create_nonce() -> str:
    return secrets.token_hex(16)


class Voucher(Message, frozen=True):
    """The public part of a voucher, which the operator signs."""

    amount: Positive
    is_sponsored: bool = False  # Sponsored credits can never be withdrawn.
    serial: Identifier = msgspec.field(default_factory=_create_nonce)
    redemption_key: PublicKey | None = None  # None in vouchers of format 1.
    is_public: bool | msgspec.UnsetType = msgspec.UNSET  # Valid only as the current `Sponsorship`.


class _Request(Message, frozen=True, kw_only=True):
    # The nonce distinguishes two intended operations that have the same arguments.
    nonce: Identifier = msgspec.field(default_factory=_create_nonce)


# Signed by a contributor.


class RedeemVoucher(_Request, frozen=True, tag="redeem_voucher"):
    """Credit the signer's account, and register the account if it is new."""

    voucher: SignedMessage
    account_signature: Signature | None = None  # Of the signer's id, by the `redemption_key`.


class JoinQueue(_Request, frozen=True, tag="join_queue"):
    """An account that has a ticket keeps it, and changes only its `max_deposit`."""

    max_deposit: Positive | None = None  # Default: the deposit at the time of the commit.
    client_version: Positive = MIN_CLIENT_VERSION


class LeaveQueue(_Request, frozen=True, tag="leave_queue"):
    pass


class SubmitTurn(_Request, frozen=True, tag="submit_turn"):
    turn_id: Natural
    parent_version: Natural
    parent_hash: Hash  # A restored ledger reuses version numbers.
    segments: Annotated[tuple[BlobReference, ...], Meta(min_length=1, max_length=MAX_SEGMENT_COUNT)]
    weights_hash: Hash
    example_count: Positive | msgspec.UnsetType = msgspec.UNSET  # Unverified. Only for forecasts.


class WithdrawalCause(StrEnum):
    STOPPED = "stopped"
    SELF_CHECK = "self_check"


class WithdrawTurn(_Request, frozen=True, tag="withdraw_turn"):
    turn_id: Natural
    cause: WithdrawalCause = WithdrawalCause.STOPPED


class WithdrawCredits(_Request, frozen=True, tag="withdraw_credits"):
    amount: Positive
    payout_reference: Text  # Public. Identifies the payee to the operator's payment system.


class OpenChallenge(_Request, frozen=True, tag="open_challenge"):
    turn_id: Natural
    max_bond: Positive
    # Defined by the task. Empty evidence requests a re-evaluation.
    evidence: Annotated[str, Meta(max_length=MAX_EVIDENCE_LENGTH)] = ""


# Signed by a validator.


class GateDecision(StrEnum):
    ACCEPT = "accept"
    REJECT = "reject"  # An exact check failed, which forfeits the deposit.
    REFUSE = "refuse"  # A statistical test failed, which costs nothing.


class ReportGate(_Request, frozen=True, tag="report_gate"):
    turn_id: Natural
    subject_hash: Hash  # See `compute_subject_hash`.
    finding: Reason | None = None  # The check that failed.
    # The share of an accepted delta that the version has (docs/formats.md#scaled-deltas).
    scale_percent: Annotated[int, Meta(ge=1, le=100)] = 100
    weights_hash: Hash | None = None  # Of the scaled weights. Required if `scale_percent` < 100.

    @property
    def decision(self) -> GateDecision:
        if self.finding is None:
            return GateDecision.ACCEPT
        is_exact = self.finding.code in EXACT_FINDING_CODES
        return GateDecision.REJECT if is_exact else GateDecision.REFUSE


class ReportAudit(_Request, frozen=True, tag="report_audit"):
    turn_id: Natural
    subject_hash: Hash
    score_micros: Micros  # See docs/pay.md.
    example_count: Natural = 0  # The secret examples behind the score.
    delta_signature: EncryptedSignature | msgspec.UnsetType = msgspec.UNSET  # From rules 5 on.
    size_percent: Natural = 100
    agreement_percent: Natural = 100
    density_percent: Natural = 100


class ReportChallenge(_Request, frozen=True, tag="report_challenge"):
    challenge_id: Natural
    subject_hash: Hash
    is_supported: bool  # A supported challenge awaits a confirmation, and any other is dismissed.
    finding: Reason


class ReportConfirmation(_Request, frozen=True, tag="report_confirmation"):
    """The second test of a supported challenge, on other examples."""

    turn_id: Natural
    subject_hash: Hash
    finding: Reason | None  # Set if the test confirms harm.
    challenge_id: Natural


class ReportEvaluation(_Request, frozen=True, tag="report_evaluation"):
    """The held-out metrics of the model that is exported at the turn's version."""

    turn_id: Natural
    subject_hash: Hash
    evaluation: Evaluation
    initial: Evaluation | None = None  # Of version 0. It is ignored once the ledger has any.
    bias_refit: BiasRefit | msgspec.UnsetType = msgspec.UNSET


class ReportSteering(_Request, frozen=True, tag="report_steering"):
    """The next `Steering`, as measured at the turn's version. Upload its metric first."""

    turn_id: Natural
    subject_hash: Hash
    revision: Positive  # The current `steering_revision` plus 1.
    recipe_revision: Natural  # The current one.
    steering: Steering


class ReportUndo(_Request, frozen=True, tag="report_undo"):
    """The inverse of the turn's delta, on the head. Upload its segments first."""

    turn_id: Natural
    subject_hash: Hash
    parent_version: Natural
    parent_hash: Hash
    finding: Reason | None = None  # The inverse failed its check, and the next three are absent.
    percent: Natural = 0
    segments: Annotated[tuple[BlobReference, ...], Meta(max_length=MAX_SEGMENT_COUNT)] = ()
    weights_hash: Hash | None = None


# Signed by the operator.


class FundPool(_Request, frozen=True, tag="fund_pool"):
    amount: Positive


class SetPaused(_Request, frozen=True, tag="set_paused"):
    """Stop or resume assignment. Open turns still finish and settle."""

    is_paused: bool
    explanation: Text = ""


class ChangeParameters(_Request, frozen=True, tag="change_parameters"):
    """Replace all parameters. Open turns keep those under which they were assigned."""

    revision: Positive  # The current one plus 1, so that concurrent changes cannot undo each other.
    parameters: Parameters
    explanation: Text


class ChangeRecipe(_Request, frozen=True, tag="change_recipe"):
    """Replace the recipe and the calibration. Open turns keep those of their assignment."""

    revision: Positive  # The current one plus 1.
    record: RecipeRecord
    explanation: Text
    steering: Steering | msgspec.UnsetType = msgspec.UNSET  # By default, the current one remains.


class ActivateRules(_Request, frozen=True, tag="activate_rules"):
    """Switch to later rules, for good. Open turns keep those under which they were assigned."""

    rules_version: Positive
    # Members, such as "validator-0", that need not support the rules. Earlier releases lack this.
    exempt_members: Annotated[tuple[Identifier, ...], Meta(max_length=128)] | msgspec.UnsetType = (
        msgspec.UNSET
    )


class SetExcluded(_Request, frozen=True, tag="set_excluded"):
    """An excluded account loses its ticket, and can neither queue nor challenge."""

    account_id: PublicKey
    is_excluded: bool
    explanation: Text


class CloseNetwork(_Request, frozen=True, tag="close_network"):
    """End assignment for ever, and release all deposits and bonds. Withdrawals continue."""

    explanation: Text


class AcceptRestore(_Request, frozen=True, tag="accept_restore"):
    """The ledger may have lost entries, even if its replicas recorded no cold start."""


class ReplaceMember(_Request, frozen=True, tag="replace_member"):
    member: Member


class AddMember(_Request, frozen=True, tag="add_member"):
    member: Member


class RemoveMember(_Request, frozen=True, tag="remove_member"):
    role: Role
    index: Natural


class RevertVersion(_Request, frozen=True, tag="revert_version"):
    """Restore the weights of the parent of `version`. No credits move."""

    version: Positive
    explanation: Text


class UndoVersion(_Request, frozen=True, tag="undo_version"):
    """Let a validator subtract the delta of `version`. Later turns remain, and no credits move."""

    version: Positive
    explanation: Text
    is_whole: bool = True


class CancelUndo(_Request, frozen=True, tag="cancel_undo"):
    """Retract an `UndoVersion` that no validator has completed."""

    version: Positive


class RotateSecret(_Request, frozen=True, tag="rotate_secret"):
    """Commit to a new secret dataset. Only validators that hold it get further jobs."""

    secret_data_hash: Hash


class SetMirrors(_Request, frozen=True, tag="set_mirrors"):
    """Replace the untrusted servers from which newcomers download."""

    urls: Annotated[tuple[MirrorUrl, ...], Meta(max_length=MAX_MIRROR_COUNT)]


class SetEnrollment(_Request, frozen=True, tag="set_enrollment"):
    """Another voucher revokes the previous one, and starts a new count."""

    enrollment: Enrollment
    # The current one plus 1, so that concurrent changes cannot undo each other.
    revision: Positive | msgspec.UnsetType = msgspec.UNSET


class SetArchivePolicy(_Request, frozen=True, tag="set_archive_policy"):
    policy: ArchivePolicy | None


class ArchiveVersions(_Request, frozen=True, tag="archive_versions"):
    """The signer has verified the archive's copies from `first_verified_version` on."""

    archive: Archive
    first_verified_version: Natural


ContributorRequest = (
    RedeemVoucher
    | JoinQueue
    | LeaveQueue
    | SubmitTurn
    | WithdrawTurn
    | WithdrawCredits
    | OpenChallenge
)
ValidatorRequest = (
    ReportGate
    | ReportAudit
    | ReportChallenge
    | ReportConfirmation
    | ReportEvaluation
    | ReportSteering
    | ReportUndo
)
OperatorRequest = (
    FundPool
    | SetPaused
    | AddMember
    | ReplaceMember
    | RemoveMember
    | RevertVersion
    | UndoVersion
    | CancelUndo
    | ChangeParameters
    | ChangeRecipe
    | ActivateRules
    | SetExcluded
    | CloseNetwork
    | RotateSecret
    | SetMirrors
    | SetEnrollment
    | SetArchivePolicy
    | ArchiveVersions
    | AcceptRestore
)
Request = ContributorRequest | ValidatorRequest | OperatorRequest


# Issued by the leader, from soft state that the ledger does not hold.


class CreateNetwork(Message, frozen=True, tag="create_network"):
    genesis: Genesis


class AssignTurn(Message, frozen=True, tag="assign_turn"):
    account_id: PublicKey
    parent_version: Natural
    max_deposit: Positive | None = None  # From the device's last `Presence`.


class ExpireTurn(Message, frozen=True, tag="expire_turn"):
    """The member's heartbeats stopped, or it did not submit."""

    turn_id: Natural
    reasons: Reasons


class VoidTurn(Message, frozen=True, tag="void_turn"):
    """A submission, or an unaudited turn of a closed network, cannot get a verdict."""

    turn_id: Natural
    reasons: Reasons


class RecordDisruption(Message, frozen=True, tag="record_disruption"):
    """Only in entries of retired rules."""

    turn_id: Natural


class RecordColdStart(Message, frozen=True, tag="record_cold_start"):
    """The replicas resumed without a majority of confirmed disks, so entries may be lost."""

    # From rules version 3 on, so that two restores of one backup have different hashes.
    nonce: Identifier | msgspec.UnsetType = msgspec.UNSET


class UpgradeRules(Message, frozen=True, tag="upgrade_rules"):
    """The only command that this release decides under retired rules."""

    rules_version: Positive
    nonce: Identifier  # So that two restores of one backup have different hashes.


class PromoteReplica(Message, frozen=True, tag="promote_replica"):
    """The learner has the log and the blobs, and starts to vote."""

    index: Natural


class RequeueTicket(Message, frozen=True, tag="requeue_ticket"):
    account_id: PublicKey


LeaderCommand = (
    CreateNetwork
    | AssignTurn
    | ExpireTurn
    | VoidTurn
    | RecordDisruption
    | RecordColdStart
    | PromoteReplica
    | RequeueTicket
    | UpgradeRules
)
Command = SignedMessage | LeaderCommand

REQUEST_DECODER: msgspec.json.Decoder[Request] = msgspec.json.Decoder(Request)
VOUCHER_DECODER = msgspec.json.Decoder(Voucher)
