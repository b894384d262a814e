"""What a consensus log entry means to a replica before it is committed."""

from collections.abc import Iterator

from mirelay.consensus.messages import Entry, Rejoin
from mirelay.protocol import commands
from mirelay.protocol.entries import GENESIS_INDEX, PROPOSAL_DECODER, Proposal
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import BlobReference, decode_json

Operation = commands.Request | commands.LeaderCommand


def decode_proposal(entry: Entry) -> Proposal | None:
    """Return None for the entries that consensus appends for itself."""
    return PROPOSAL_DECODER.decode(entry.payload) if isinstance(entry.payload, bytes) else None


def create_rejoin_proposal(entry: Entry, time_ms: int) -> Proposal:
    """Consensus's own entries become ledger entries too, so both logs have the same indexes."""
    is_cold_start = isinstance(entry.payload, Rejoin) and entry.payload.is_cold_start
    # The network's first election is a cold start that cannot have lost anything.
    if is_cold_start and entry.index > GENESIS_INDEX + 1:
        return Proposal(time_ms, (commands.RecordColdStart(),))
    return Proposal(time_ms, ())


def decode_operation(command: commands.Command) -> Operation:
    if isinstance(command, SignedMessage):
        return decode_json(command.payload, commands.REQUEST_DECODER)
    return command


def iterate_operations(entry: Entry) -> Iterator[Operation]:
    if proposal := decode_proposal(entry):
        yield from map(decode_operation, proposal.commands)


def get_named_blobs(operation: Operation) -> tuple[BlobReference, ...]:
    """Return the blobs that a replica must store before its log may hold `operation`."""
    match operation:
        case commands.CreateNetwork():
            return operation.genesis.blobs
        case commands.SubmitTurn():
            return operation.segments
    return ()
