"""Bodies, headers and limits of the HTTP API. docs/protocol.md lists the routes."""

from enum import StrEnum
from typing import Annotated

from msgspec import Meta, field, msgpack

from mirelay.protocol.entries import HeadStatement, StoredEntry
from mirelay.protocol.network import MIN_CLIENT_VERSION, Member, Parameters
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.records import (
    Archive,
    ArchivePolicy,
    Challenge,
    Evaluation,
    Ticket,
    Turn,
    Undo,
    Version,
)
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import BlobReference, Hash, Identifier, Message, Natural, Positive, Text

MIN_INDEX_HEADER = "Mirelay-Min-Index"  # Request: the highest ledger index that the client saw.
INDEX_HEADER = "Mirelay-Index"  # Response: the ledger index that the answer reflects.
# Response: the sum of the replicas' generations. When it grows, read `/v1/network` again.
REPLACEMENTS_HEADER = "Mirelay-Replacements"
UPLOAD_HEADER = "Mirelay-Upload"  # Request: a signed `UploadDeclaration`, as JSON.
PRIORITY_HEADER = "Mirelay-Priority"  # Request: the `priority_token` of the last presence reply.
PACED_RATE_HEADER = "Mirelay-Paced-Rate"  # Response: the bytes per second that a download may get.
# Request: a replica that the client cannot reach. If it is the leader, a follower forwards to it.
UNREACHABLE_HEADER = "Mirelay-Unreachable"

PRESENCE_PATH = "/v1/presence"
REQUESTS_PATH = "/v1/requests"
SEGMENTS_PATH = "/v1/segments"
MAX_NEW_SEGMENT_COUNT = 2  # Of a submission. Earlier releases accepted more.
# The routes that validators call on a replica's internal port.
JOBS_PATH = "/internal/v1/jobs"
PROBLEMS_PATH = "/internal/v1/problems"
UPLOADS_PATH = "/internal/v1/uploads"
SIGNATURES_PATH = "/internal/v1/signatures"

MAX_REQUEST_BYTES = 64 * 1024
# A calibration has limits for each tensor. Its ledger entry of at most 1 MiB contains it twice.
MAX_OPERATOR_REQUEST_BYTES = 448 * 1024
MAX_UPLOAD_CHUNK_BYTES = 1024 * 1024
MAX_PAGE_SIZE = 1000
NO_TURN_ID = 0
# No handler waits longer than this for a commit or a state change before it answers.
MAX_WAIT_MS = 2000
# Replicas keep a snapshot ready for the newest version that is a multiple of this.
SNAPSHOT_INTERVAL = 16
# Calls are drawn among this many senior tickets, so that accounts that joined together do not
# get consecutive turns.
DRAW_SIZE = 256


class Head(HeadStatement, frozen=True):
    signed_head: SignedMessage  # The same fields, signed by the replica that answered.


class NetworkDescription(Message, frozen=True):
    genesis_entry: StoredEntry
    members: tuple[Member, ...]  # Current members, after replacements.
    mirror_urls: tuple[str, ...] = ()
    archive: Archive | None = None
    archive_policy: ArchivePolicy | None = None
    learner: Member | None = None  # A replica that was added, and is no member until it is current.
    removed_members: tuple[Member, ...] = ()  # Each with a generation above its last one.

    @property
    def all_members(self) -> tuple[Member, ...]:
        """Everyone whose key is valid."""
        return (*self.members, self.learner) if self.learner else self.members


class Account(Message, frozen=True):
    account_id: str
    balance: int
    sponsored_balance: int
    ticket: Ticket | None
    turn_ids: tuple[int, ...]  # The newest `MAX_PAGE_SIZE`, oldest first.
    max_deposit: int | None = None  # The limit in the account's last `join_queue`.
    exclusion_reason: str | None = None

    @property
    def total_balance(self) -> int:
        """The credits that can cover a deposit."""
        return self.balance + self.sponsored_balance


class Books(Message, frozen=True):
    """`funded` always equals the sum of the other fields."""

    funded: int
    balances: int
    locked: int
    reward_pool: int
    reserved_rewards: int
    forfeited_pool: int
    withdrawn: int


class NetworkStatus(Message, frozen=True):
    name: str
    version: int
    time_ms: int
    is_paused: bool
    account_count: int
    ticket_count: int
    audit_backlog: int
    open_turns: tuple[Turn, ...]  # At least the earliest, the unaudited and the newest ones.
    books: Books
    secret_data_hash: str
    challenge_bond: int  # Of the next challenge of a turn that has the current `parameters`.
    open_challenge_count: int
    pause_reason: str | None
    close_reason: str | None
    parameters: Parameters
    parameters_revision: int
    rules_version: int = 1
    recipe_revision: int = 0
    steering_revision: int = 0
    evaluation: Evaluation | None = None  # The newest one of a version in the lineage.
    cold_start_index: int = 0  # The last entry before which entries may have been lost, or 0.
    has_excess_refusals: bool = False  # Under the current recipe.
    failed_turn_count: int = 0  # On the head, by the self-check or the gate.
    has_gate_timeouts: bool = False  # The latest submissions got no verdict in `gate_timeout_ms`.
    pay: PayOutlook | None = None
    pending_undo: Undo | None = None
    unlisted_turn_count: int = 0  # The open turns that `open_turns` lacks.


class RecoveryState(StrEnum):
    RECOVERING = "recovering"  # Its disk may be old, so it counts only in a unanimous quorum.
    REPAIRING = "repairing"  # It lacks a base checkpoint, or lacks blobs and does not vote.
    CATCHING_UP = "catching_up"  # It votes, but lacks entries, so commits cannot count on it.
    CURRENT = "current"


class ScrubProgress(Message, frozen=True):
    checked_count: int = 0  # Blobs, in the current pass.
    total_count: int = 0
    pass_count: int = 0  # Completed since the process started.
    damaged_count: int = 0  # Found since the process started.


class ReplicaStatus(Message, frozen=True):
    """Answered in every state, also during recovery."""

    replica_id: int
    is_serving: bool
    is_leader: bool
    leader_id: int | None
    term: int
    last_index: int
    applied_index: int
    recovery_state: RecoveryState = RecoveryState.CURRENT
    blob_count: int = 0  # Named by this replica's log, whether stored or missing.
    blob_bytes: int = 0
    missing_blob_count: int = 0
    missing_blob_bytes: int = 0
    scrub: ScrubProgress = ScrubProgress()
    repair_error: str | None = None  # Why a blob that the replica needs is not arriving.
    free_disk_bytes: int | None = None
    certificate_expiry_s: int | None = None  # Unix time.
    has_recent_leader: bool = True  # False once it has lacked a leader for longer than an election.
    max_rules_version: int = 1
    lagging_peer_ids: tuple[int, ...] = ()  # A leader's followers that do not acknowledge its log.
    has_lost_entries: bool = False  # Its log lost its end, unaccepted and not yet recovered.
    # By index: the highest generation in this replica's log, or in a certificate that it has seen.
    replica_generations: dict[int, int] = field(default_factory=dict)
    validator_generations: dict[int, int] = field(default_factory=dict)  # Of certificates only.
    logged_keys: tuple[str, ...] = ()  # Of the newest replaced replicas, even before the commit.
    is_replacement_lost: bool = False  # Whether its ledger lacks its own generation.
    has_history_conflict: bool = False  # With a leader's log. `repair_error` has the remedies.
    internal_url: str | None = None  # Its own, which a restored ledger may lack.
    public_key: str | None = None  # Likewise.


class ValidatorStatus(Message, frozen=True):
    index: int
    is_online: bool
    problem: str | None  # Why it could not start, as it last reported to this replica.
    certificate_expiry_s: int | None  # Unix time, if it has reached this replica.


class SlotState(StrEnum):
    """What a member is to do on the current head."""

    NONE = "none"  # Train, and follow the head.
    PREPARE = "prepare"  # Run a step on the head, and encode the result.
    SUBMIT = "submit"  # The same, and upload and submit it.


class TurnProgress(Message, frozen=True):
    turn_id: int
    progress: float  # As the device last reported it.
    slot: SlotState = SlotState.NONE


class SchedulerStatus(Message, frozen=True):
    """The leader's soft state, as far as it explains a stalled chain."""

    validators: tuple[ValidatorStatus, ...]
    pending_turn_count: int
    online_ticket_count: int
    ready_count: int  # Called devices that hold the head.
    time_ms: int = 0  # The leader's clock, which is ahead of the last entry.
    turn_progress: tuple[TurnProgress, ...] = ()
    is_new_leader: bool = False  # Validators and called devices may not have polled it yet.
    is_clock_stopped: bool = False  # `time_ms` has been constant for longer than an election.
    has_recent_turn: bool = False  # A turn is pending, or was within an ordinary handoff.
    start_ms: int = 0  # The ledger time at which this leader took over.

    @property
    def has_online_validator(self) -> bool:
        return any(validator.is_online for validator in self.validators)


class Presence(Message, frozen=True):
    """A signed poll. While the account has a turn, it is the heartbeat of the lease."""

    device_id: Identifier  # Random, and stable across restarts of one installation.
    sequence: Natural  # Increases with every poll of a device, across restarts too.
    # The weights that the device holds, ready to train.
    weights_hash: Hash | None = None
    turn_id: Natural | None = None  # The turn that the device works on.
    progress: Annotated[float, Meta(ge=0, le=1)] = 0.0  # 1 once it has trained enough to submit.
    # The `revision` of the last reply. The leader holds the poll while that is still current.
    seen_revision: Identifier | None = None
    client_version: Positive = MIN_CLIENT_VERSION
    is_available: bool = True  # If false, the device counts as offline, so it misses no call.
    max_deposit: Positive | None = None  # This device's limit, beside the account's.


class QueueState(StrEnum):
    IDLE = "idle"  # No ticket and no turn.
    WAITING = "waiting"
    CALLED = "called"  # Obtain the head, then poll again at once with its hash.
    ASSIGNED = "assigned"  # `turn` is in training or awaits the gate.


class QueueDeferral(Message, frozen=True):
    """All other tickets go first, including later ones, until both remainders are 0."""

    remaining_ms: int
    remaining_turn_count: int


class PresenceReply(Message, frozen=True):
    state: QueueState
    poll_interval_ms: int  # From the start of this poll to the start of the next.
    time_ms: int
    head_version: int
    head_hash: str
    position: int | None = None  # More senior online tickets or, with a turn, ready members.
    turn: Turn | None = None
    head: Version | None = None  # For a called or assigned device, as is `revision`.
    # Changes with every field but `time_ms` and `priority_token`.
    revision: str | None = None
    priority_token: str | None = None  # Exempts a called or assigned device from download pacing.
    terms_revision: int = 0  # Counts the changes of the parameters, the recipe and the metric.
    slot: SlotState = SlotState.NONE
    deferral: QueueDeferral | None = None  # Only for a waiting device.


class UploadDeclaration(Message, frozen=True):
    """Names the segment that a chunk belongs to, and the turn whose quota it uses."""

    turn_id: Natural  # `NO_TURN_ID` for a blob of the operator or a validator.
    parent_version: Natural
    segment: BlobReference


class UploadStatus(Message, frozen=True):
    received_bytes: int  # The offset of the next chunk. The segment is stored when it is the size.


class UploadCursor(Message, frozen=True):
    """How much of an upload a follower or a validator has received from the leader."""

    segment: BlobReference
    offset: Natural


class UploadPart(Message, frozen=True):
    """Unverified bytes of an upload. If it is stored and they do not complete it, download it."""

    segment: BlobReference
    offset: Natural
    data: bytes
    is_stored: bool


UPLOAD_PARTS_DECODER = msgpack.Decoder(list[UploadPart])


class JobKind(StrEnum):
    GATE = "gate"
    AUDIT = "audit"
    CHALLENGE = "challenge"
    CONFIRMATION = "confirmation"
    EVALUATION = "evaluation"
    STEERING = "steering"
    UNDO = "undo"


class UndoTerms(Message, frozen=True):
    head: Version
    min_percent: int
    max_percent: int  # The share of the delta that the head still contains.
    can_restore: bool = True  # Whether a restore would end at the weights of the turn's parent.


class Job(Message, frozen=True):
    job_id: str
    kind: JobKind
    turn: Turn
    challenge: Challenge | None = None
    # For steering: the ledger's current revisions, which can be later than those of `turn`.
    recipe_revision: int = 0
    steering_revision: int = 0
    undo: UndoTerms | None = None


class JobPoll(Message, frozen=True):
    """A validator's request for work or, with `job_id`, the heartbeat of its job."""

    secret_data_hash: Hash  # Of the dataset that the validator has loaded.
    job_id: Identifier | None = None
    max_rules_version: Positive = 1
    # A validator polls for gates and for other jobs separately, and may hold one of each.
    kinds: tuple[JobKind, ...] = tuple(JobKind)
    round_trip_ms: Natural | None = None  # To the leader, once the validator's channel is open.


class ValidatorProblem(Message, frozen=True):
    """Why a validator takes no jobs."""

    message: Text


def compute_late_reply_ms(parameters: Parameters) -> int:
    """A reply that a slow link delays looks like a held poll, and can announce a slot."""
    return max(parameters.slot_ms // 4, 1000)
