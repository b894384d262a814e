"""The hash chain: proposals, ledger entries and signed heads."""

import msgspec
from blake3 import blake3

from mirelay.protocol.commands import Command
from mirelay.protocol.events import Event
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import Message, encode_canonical_json

LEDGER_FORMAT_VERSION = 1
GENESIS_INDEX = 1
GENESIS_PREVIOUS_HASH = "0" * 64


class Proposal(Message, frozen=True):
    """The payload of a consensus log entry. Without commands, it only advances ledger time."""

    time_ms: int
    commands: tuple[Command, ...]
    format_version: int = LEDGER_FORMAT_VERSION


class LedgerEntry(Message, frozen=True):
    format_version: int
    index: int
    previous_hash: str
    hash: str
    time_ms: int
    commands: tuple[Command, ...]
    events: tuple[Event, ...]
    # Only the last line of an export has it, which makes a truncated file detectable.
    signed_head: SignedMessage | msgspec.UnsetType = msgspec.UNSET

    def compute_hash(self) -> str:
        """Hash the canonical JSON of every field except `hash` and `signed_head`."""
        fields = msgspec.structs.asdict(self)
        del fields["hash"], fields["signed_head"]
        return blake3(encode_canonical_json(fields)).hexdigest()


class HeadStatement(Message, frozen=True):
    """What a replica signs. Two different statements for one index prove that one is false."""

    ledger_index: int
    ledger_hash: str
    time_ms: int
    version: int
    weights_hash: str


PROPOSAL_DECODER = msgspec.json.Decoder(Proposal)
ENTRY_DECODER = msgspec.json.Decoder(LedgerEntry)
HEAD_STATEMENT_DECODER = msgspec.json.Decoder(HeadStatement)
