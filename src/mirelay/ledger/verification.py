"""Offline audit of an exported ledger: hashes, signatures, rules and balances."""

import codecs
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import msgspec
from blake3 import blake3

from mirelay.format1.replay import Replay
from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.machine import Ledger
from mirelay.ledger.retired_pay import RetiredPay
from mirelay.ledger.retired_transfers import check_retired_transfers
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import Books
from mirelay.protocol.commands import REQUEST_DECODER, CreateNetwork, ReplaceMember, Request
from mirelay.protocol.entries import (
    GENESIS_PREVIOUS_HASH,
    HEAD_STATEMENT_DECODER,
    STORED_ENTRY_DECODER,
    LedgerEntry,
    StoredEntry,
    decode_body,
    decode_entry,
)
from mirelay.protocol.errors import RequestError
from mirelay.protocol.events import MemberReplaced
from mirelay.protocol.network import Role
from mirelay.protocol.rules_versions import MIN_RULES_VERSION, UpgradeRequiredError
from mirelay.protocol.signing import Purpose, SignedMessage
from mirelay.protocol.types import Message
from mirelay.protocol.unambiguous_json import require_unambiguous_json

_SIGNATURE_BATCH_LENGTH = 4096
_THREAD_COUNT = 4
_CONTENT_ERRORS = (
    ValueError,
    RecursionError,
    RequestError,
    LedgerInvariantError,
    UpgradeRequiredError,
)


class LedgerVerificationError(ValueError):
    """The file is not a complete, unaltered export."""


class VerificationSummary(Message, frozen=True):
    network_id: str  # Compare it with the invite: a file cannot prove which network it is from.
    entry_count: int
    ledger_hash: str
    version: int
    weights_hash: str
    turn_count: int
    open_turn_count: int
    books: Books
    rules_version: int
    # Entries of rules that this release has retired. They are not decided again.
    retired_entry_count: int


class VerifiedPosition(Message, frozen=True):
    last_body: bytes
    lines_hash: str  # Of all lines but the last, which has no `signed_head` in a later export.
    retired_entry_count: int


class _SignatureBatch:
    """Verifies requests in threads, since that is half of the work and releases the GIL.

    The replay pauses meanwhile. Beside it, a thread would wait for the GIL after each signature.
    """

    def __init__(self) -> None:
        self._items: list[tuple[int, str, SignedMessage]] = []

    def add_entry(self, line_number: int, network_id: str, entry: LedgerEntry) -> None:
        for command in entry.commands:
            if isinstance(command, SignedMessage):
                self._items.append((line_number, network_id, command))

    def verify_signatures(self, min_count: int = 1) -> None:
        if len(self._items) < min_count:
            return
        items, self._items = self._items, []
        step = -(-len(items) // _THREAD_COUNT)
        shares = [items[start : start + step] for start in range(0, len(items), step)]
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            list(executor.map(self._verify_share, shares))

    @staticmethod
    def _verify_share(items: list[tuple[int, str, SignedMessage]]) -> None:
        for line_number, network_id, message in items:
            try:
                message.verify_signature(network_id, Purpose.REQUEST)
            except RequestError as error:
                raise LedgerVerificationError(f"Line {line_number}: {error}") from error


def verify_ledger(lines: Iterable[bytes]) -> VerificationSummary:
    """Check every hash and signature, and decide every entry again."""
    return resume_verification(lines, None)[0]


def resume_verification(
    lines: Iterable[bytes], start: tuple[VerifiedPosition, LedgerState] | None
) -> tuple[VerificationSummary, VerifiedPosition, LedgerState]:
    """`start` is from an earlier result, and its state is advanced. Its lines are only hashed."""
    ledger: Ledger | None = None
    format1_replay, retired_pay, retired_count = Replay(), RetiredPay(), 0
    is_signed, signatures = False, _SignatureBatch()
    hasher, previous_line, entry_count, start_count = blake3(), b"", 0, 0
    if start is not None:
        ledger = Ledger.restore(start[1], decode_body(start[0].last_body))
        start_count, retired_count = start[1].index, start[0].retired_entry_count
    for line_number, raw_line in enumerate(lines, start=1):
        if not (line := raw_line.removeprefix(codecs.BOM_UTF8).strip()):
            continue
        hasher.update(previous_line).update(b"\n")
        previous_line, entry_count = line, entry_count + 1
        if entry_count < start_count:
            continue
        try:
            stored_entry = STORED_ENTRY_DECODER.decode(line)
            # An event's deadline is a sum, which the rules do not limit.
            require_unambiguous_json(line, allows_large_integers=True)
            entry = decode_entry(stored_entry)
            if start and ledger and entry_count == start_count:
                if (hasher.hexdigest(), entry.body) != (start[0].lines_hash, start[0].last_body):
                    raise LedgerVerificationError(_describe_other_prefix(start_count))
                is_signed = _verify_signed_head(ledger, stored_entry)
                continue
            _check_index(ledger, entry)
            if entry.rules_version < MIN_RULES_VERSION:
                retired_pay.record_parameters(entry)
            if (ledger.state.rules_version if ledger else entry.rules_version) == 1:
                _check_format_1(format1_replay, entry)
            elif ledger is not None:
                if ledger.has_retired_rules:
                    retired_count += 1
                    _require_signed_replacements(ledger, entry)
                    if entry.rules_version < MIN_RULES_VERSION:  # The upgrade is decided again.
                        check_retired_transfers(ledger, entry, retired_pay)
                signatures.add_entry(line_number, ledger.state.network_id, entry)
            ledger = _apply_entry(ledger, entry)
            is_signed = _verify_signed_head(ledger, stored_entry)
        except _CONTENT_ERRORS as error:
            signatures.verify_signatures()  # An earlier line may be invalid too.
            raise LedgerVerificationError(f"Line {line_number}: {error}") from error
        signatures.verify_signatures(_SIGNATURE_BATCH_LENGTH)
    signatures.verify_signatures()
    if ledger is None:
        raise LedgerVerificationError("The file has no entries.")
    if entry_count < start_count:
        raise LedgerVerificationError(_describe_other_prefix(start_count))
    state = ledger.state
    if not is_signed:
        raise LedgerVerificationError(
            f"The last entry, {state.index}, has no signed_head: the file is truncated."
        )
    summary = VerificationSummary(
        network_id=state.network_id,
        entry_count=state.index,
        ledger_hash=ledger.last_entry.hash,
        version=state.head.version,
        weights_hash=state.head.weights_hash,
        turn_count=len(state.turns),
        open_turn_count=len(state.open_turns),
        books=state.balances.compute_books(),
        rules_version=state.rules_version,
        retired_entry_count=retired_count,
    )
    position = VerifiedPosition(ledger.last_entry.body, hasher.hexdigest(), retired_count)
    return summary, position, state


def _describe_other_prefix(entry_count: int) -> str:
    return (
        f"The file does not begin with the {entry_count} lines that were verified earlier. It is "
        "older, altered or of another history. Verify it without --resume."
    )


def _check_index(ledger: Ledger | None, entry: LedgerEntry) -> None:
    expected_index = ledger.state.index + 1 if ledger else 1
    if entry.index != expected_index:
        raise LedgerVerificationError(f"Expected entry {expected_index}, got {entry.index}.")


def _check_format_1(replay: Replay, entry: LedgerEntry) -> None:
    if entry.format_version == 1:
        is_valid = entry.body == replay.append_proposal(entry.body, verify_signatures=True)
    else:
        is_valid = replay.is_upgrade_body(entry.body)
    if not is_valid:
        raise LedgerVerificationError(
            f"The events of entry {entry.index} do not follow from its commands under format 1."
        )
    if entry.format_version > 1 and entry.rules_version == 1:
        replay.append_fee_entry(entry.body)


def _require_signed_replacements(ledger: Ledger, entry: LedgerEntry) -> None:
    """Stored events are not decided again, and one that names a new key would sign any history."""
    for event in entry.events:
        if isinstance(event, MemberReplaced) and not any(
            isinstance(request := _decode_request(command), ReplaceMember)
            and request.member == event.member
            for command in entry.commands
            if isinstance(command, SignedMessage)
            and command.signer == ledger.state.genesis.operator_key
        ):
            raise LedgerVerificationError(
                f"Entry {entry.index} replaces {event.member.role} {event.member.index} without "
                "a request of the operator."
            )


def _decode_request(message: SignedMessage) -> Request | None:
    """Return None for a request that only retired rules have."""
    try:
        return REQUEST_DECODER.decode(message.payload)
    except msgspec.DecodeError:
        return None


def _apply_entry(ledger: Ledger | None, entry: LedgerEntry) -> Ledger:
    if ledger is not None:
        ledger.apply_entry(entry)
        return ledger
    expected = (GENESIS_PREVIOUS_HASH, 0, (CreateNetwork(entry.get_genesis()),))
    if (entry.previous_hash, entry.time_ms, entry.commands) != expected:
        raise LedgerVerificationError("Entry 1 is not the start of a ledger.")
    return Ledger(entry)


def _verify_signed_head(ledger: Ledger, stored_entry: StoredEntry) -> bool:
    """Return whether the line has one."""
    if "signed_head" not in stored_entry:
        return False
    state, signed_head = ledger.state, msgspec.convert(stored_entry["signed_head"], SignedMessage)
    if state.find_member(Role.REPLICA, signed_head.signer) is None:
        raise LedgerVerificationError(f"The head's signer {signed_head.signer} is not a replica.")
    statement = signed_head.decode_verified(state.network_id, Purpose.HEAD, HEAD_STATEMENT_DECODER)
    if statement != ledger.create_head_statement():
        raise LedgerVerificationError(f"signed_head does not describe entry {state.index}.")
    return True
