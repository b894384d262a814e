"""The hash chain: ledger entries, the bytes that their hashes cover, and signed heads.

An entry's body is canonical JSON that a leader encoded once. Logs store it, reads serve it, and
its BLAKE3 is the entry's hash. Decoded fields are never encoded again to obtain a hash.
"""

from typing import Any, NamedTuple

import msgspec
from blake3 import blake3

from mirelay.format1.conversion import convert_body
from mirelay.protocol.commands import Command
from mirelay.protocol.events import Event, NetworkCreated
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.network import Genesis
from mirelay.protocol.rules_versions import UpgradeRequiredError, require_known_rules
from mirelay.protocol.types import Message, Positive, encode_canonical_json

LEDGER_FORMAT_VERSION = 2
GENESIS_INDEX = 1
GENESIS_PREVIOUS_HASH = "0" * 64

# An entry as the API and exports have it: the members of its body, and `hash`. The last line of an
# export also has `signed_head`, which makes a truncated file detectable.
StoredEntry = dict[str, Any]


class Proposal(NamedTuple):
    """What a leader decides an entry from. Without commands, it only advances ledger time."""

    time_ms: int
    commands: tuple[Command, ...]


class EntryHeader(msgspec.Struct, frozen=True):
    """The fields that say whether this release can read the others."""

    format_version: int
    rules_version: int = 1


class EntryBody(Message, frozen=True):
    format_version: int
    rules_version: Positive  # Active after this entry.
    index: int
    previous_hash: str
    time_ms: int
    commands: tuple[Command, ...]
    events: tuple[Event, ...]


class LedgerEntry(EntryBody, frozen=True):
    """`body`, with this release's view of its fields."""

    hash: str
    body: bytes

    def encode_json(self) -> bytes:
        return encode_entry_json(self.body)

    def to_stored_entry(self) -> StoredEntry:
        return STORED_ENTRY_DECODER.decode(self.encode_json())

    def get_genesis(self) -> Genesis:
        match self.events:
            case (NetworkCreated(genesis=genesis),) if self.index == GENESIS_INDEX:
                return genesis
        raise ValueError("Entry 1 must have exactly one network_created event.")


class HeadStatement(Message, frozen=True):
    """What a replica signs. Two different statements for one index prove that one is false."""

    ledger_index: int
    ledger_hash: str
    time_ms: int
    version: int
    weights_hash: str


ENTRY_HEADER_DECODER = msgspec.json.Decoder(EntryHeader)
STORED_ENTRY_DECODER = msgspec.json.Decoder(StoredEntry)
HEAD_STATEMENT_DECODER = msgspec.json.Decoder(HeadStatement)
_BODY_DECODER = LenientDecoder(EntryBody)


def create_entry(fields: EntryBody) -> LedgerEntry:
    return _attach_body(fields, encode_canonical_json(fields))


def decode_body(body: bytes) -> LedgerEntry:
    """Raise `UpgradeRequiredError` for a later release's entry that this one cannot read."""
    header = ENTRY_HEADER_DECODER.decode(body)
    if header.format_version == 1:
        return _attach_body(_BODY_DECODER.decode(convert_body(body)), body)
    if header.format_version != LEDGER_FORMAT_VERSION:
        raise UpgradeRequiredError("format_version", header.format_version, LEDGER_FORMAT_VERSION)
    try:
        return _attach_body(_BODY_DECODER.decode(body), body)
    except msgspec.ValidationError:
        require_known_rules(header.rules_version)
        raise


def encode_entry_json(body: bytes) -> bytes:
    """Return the JSON of the `StoredEntry` with `body`."""
    return b'{"hash":"%s",%s' % (blake3(body).hexdigest().encode(), body[1:])


def compute_entry_hash(entry: StoredEntry) -> str:
    """This needs no knowledge of the entry's format or rules."""
    return blake3(_extract_body(entry)).hexdigest()


def decode_entry(stored_entry: StoredEntry) -> LedgerEntry:
    body = _extract_body(stored_entry)
    if blake3(body).hexdigest() != stored_entry.get("hash"):
        raise ValueError(f"The content of entry {stored_entry.get('index')} differs from its hash.")
    return decode_body(body)


def _extract_body(entry: StoredEntry) -> bytes:
    """Canonical JSON without floats survives parsing, so this returns the stored bytes."""
    return encode_canonical_json(
        {key: entry[key] for key in entry.keys() - {"hash", "signed_head"}}
    )


def _attach_body(fields: EntryBody, body: bytes) -> LedgerEntry:
    return LedgerEntry(**msgspec.structs.asdict(fields), hash=blake3(body).hexdigest(), body=body)
