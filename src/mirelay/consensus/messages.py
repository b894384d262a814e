"""Log entries, peer messages and their wire format."""

from typing import Annotated

import msgspec
from blake3 import blake3

from mirelay.consensus.errors import InvalidMessageError

WIRE_FORMAT_VERSION = 1
MAX_PAYLOAD_BYTES = 1 << 20
MAX_BATCH_BYTES = MAX_PAYLOAD_BYTES
MAX_BATCH_ENTRIES = 1024
# An entry adds at most 40 bytes to its payload, and the other fields need fewer than 4096.
MAX_MESSAGE_BYTES = MAX_BATCH_BYTES + 64 * MAX_BATCH_ENTRIES
# In the `Rejoin` of a leader that is already ACTIVE, which activates no process.
NO_PROCESS_NONCE = 0

Unsigned = Annotated[int, msgspec.Meta(ge=0)]
# The boot nonce of each replica as the requester last saw it, indexed by replica id.
NonceVector = tuple[Unsigned | None, ...]


class Rejoin(msgspec.Struct, frozen=True, array_like=True):
    """Marks a log position that is newer than all promises of a replica's earlier processes."""

    replica_id: Unsigned
    boot_nonce: Unsigned
    # Set in the first entry of a leader that no ACTIVE majority elected. If a majority's disks
    # were restored or erased, its log lacks committed entries, and nothing else shows that.
    is_cold_start: bool = False


class Entry(msgspec.Struct, frozen=True, array_like=True):
    """A log entry. Indexes start at 1. Consensus appends `Rejoin` payloads itself."""

    index: Unsigned
    term: Unsigned
    payload: bytes | Rejoin

    @property
    def payload_size(self) -> int:
        return len(self.payload) if isinstance(self.payload, bytes) else 0

    def compute_digest(self) -> bytes:
        return blake3(msgspec.msgpack.encode(self)).digest(length=16)


class DiskClaim(msgspec.Struct, frozen=True, array_like=True):
    """Sent by a process that is ACTIVE only because its write counter matched its disk.

    The disk is old if a `Rejoin` of that replica after `commit_index` has an unknown nonce, or
    if entry `commit_index` belongs to another history.
    """

    commit_index: Unsigned
    known_nonces: frozenset[Unsigned]
    commit_term: Unsigned


class ClockReading(msgspec.Struct, frozen=True, array_like=True):
    clock_id: Unsigned
    time_ms: int


class Clocks(msgspec.Struct, frozen=True, array_like=True):
    """The sender's monotonic clock, and a lower bound of the target's."""

    source: ClockReading
    target: ClockReading | None


class Header(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Fields of every message. `term` and `boot_nonce` are the sender's."""

    source: Unsigned
    target: Unsigned
    term: Unsigned
    boot_nonce: Unsigned


class Request(Header, frozen=True):
    """`sent_ms` is on the sender's clock, and only the sender interprets its value."""

    nonce_vector: NonceVector
    sent_ms: int


class Reply(Header, frozen=True):
    """`nonce_vector` is the request's if it contains the responder's boot nonce, else None."""

    is_active: bool
    nonce_vector: NonceVector | None
    request_nonce: Unsigned
    request_sent_ms: int


class VoteRequest(Request, frozen=True):
    """Requests a vote in `term`, or a non-binding pre-vote for the following term."""

    is_pre_vote: bool
    last_index: Unsigned
    last_term: Unsigned
    refuted_nonce: Unsigned | None = None  # The target's boot nonce, if its `DiskClaim` is false.
    clocks: Clocks | None = None


class VoteReply(Reply, frozen=True):
    is_pre_vote: bool
    is_granted: bool
    # The voter's log may have lost entries after the candidate's last one.
    has_lost_entries: bool = False
    disk_claim: DiskClaim | None = None
    reserved: bool = False  # Unused. Fields are encoded by position.
    is_log_empty: bool = False
    is_loss_declared: bool = False  # The operator has restored this log, or accepted its loss.
    clocks: Clocks | None = None


class AppendRequest(Request, frozen=True):
    """Replicates `entries`, which follow `previous_index`. A heartbeat has no entries."""

    previous_index: Unsigned
    previous_term: Unsigned
    commit_index: Unsigned
    entries: tuple[Entry, ...]
    # Of entry `previous_index`. Two histories of a restored ledger can share an index and a term.
    previous_digest: bytes | None = None
    is_expedited: bool = False  # A heartbeat that the transport lets overtake queued batches.
    clocks: Clocks | None = None

    def __post_init__(self) -> None:
        minimum_term = self.previous_term
        for index, entry in enumerate(self.entries, self.previous_index + 1):
            if entry.index != index or not minimum_term <= entry.term <= self.term:
                raise InvalidMessageError(
                    f"entry has index {entry.index} and term {entry.term}, "
                    f"expected index {index} and a term in [{minimum_term}, {self.term}]"
                )
            minimum_term = entry.term


class Rejection(msgspec.Struct, frozen=True, array_like=True):
    """The follower's log differs at `previous_index`, and cannot match after `hint_index`."""

    previous_index: Unsigned
    hint_index: Unsigned
    hint_term: Unsigned


class AppendReply(Reply, frozen=True):
    """A follower's cumulative state, which supersedes replies with a lower `sequence_number`.

    Its log equals the leader's through `matched_index` and is on disk through `durable_index`.
    Only `acknowledged_index`, which also respects the acknowledgment limit, counts for commits.
    """

    sequence_number: Unsigned
    matched_index: Unsigned
    durable_index: Unsigned
    acknowledged_index: Unsigned
    rejection: Rejection | None
    max_rules_version: Unsigned = 1  # Of the sender's ledger. Consensus does not read it.
    disk_claim: DiskClaim | None = None
    fetched_bytes: Unsigned = 0  # Of blobs, since the sender started.
    reserved: bool = False  # Unused. Fields are encoded by position.
    ordered_sent_ms: int | None = None  # Of the newest request that was not expedited.
    # The sender's log was restored, erased or damaged at some time. Consensus does not read it.
    is_log_replaced: bool = False
    clocks: Clocks | None = None
    # The sender has the next entries but awaits their blobs, or gets them by a state transfer.
    is_holding_entries: bool = False


class TermNotice(Header, frozen=True):
    """Tells a leader that its term is outdated."""

    clocks: Clocks | None = None


class TransferRequest(Header, frozen=True):
    """Asks a follower whose log ends at `last_index` to campaign now, without a pre-vote."""

    last_index: Unsigned
    min_term_ms: Unsigned = 0  # For `replica.handover`. Consensus does not read it.
    clocks: Clocks | None = None


class HealthReport(Header, frozen=True):
    """How well the sender could lead. It shares the transport, and never reaches a `RaftNode`."""

    sent_ms: int
    # Of the target's newest report: its `boot_nonce`, and its `sent_ms` plus the time since then.
    echo_nonce: Unsigned | None
    echo_ms: int
    round_trip_ms: Unsigned | None  # To the nearest majority, if there is one.
    write_latency_ms: Unsigned
    validator_count: Unsigned  # A follower hears only from validators that look for the leader.
    clocks: Clocks | None = None
    is_certificate_expired: bool = False


RaftMessage = VoteRequest | VoteReply | AppendRequest | AppendReply | TermNotice | TransferRequest
Message = RaftMessage | HealthReport

_ENCODER = msgspec.msgpack.Encoder()
_DECODER: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)
_VERSION_PREFIX = bytes([WIRE_FORMAT_VERSION])


def encode_message(message: Message) -> bytes:
    """Return one format version byte followed by the MessagePack encoding of `message`."""
    return _VERSION_PREFIX + _ENCODER.encode(message)


def decode_message(data: bytes) -> Message:
    """Invert `encode_message`. Any other input raises `InvalidMessageError`."""
    if not 1 <= len(data) <= MAX_MESSAGE_BYTES:
        raise InvalidMessageError(
            f"message has {len(data)} bytes, expected 1 to {MAX_MESSAGE_BYTES}"
        )
    if data[0] != WIRE_FORMAT_VERSION:
        raise InvalidMessageError(
            f"message has wire format version {data[0]}, expected {WIRE_FORMAT_VERSION}"
        )
    try:
        return _DECODER.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidMessageError(f"message is malformed: {error}") from error
