"""An encoded turn, kept on disk so that a restart can submit it without training again."""

from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from mirelay.client.transfers import describe_blob
from mirelay.contributor.head_tracker import HeldVersion
from mirelay.protocol.records import Turn
from mirelay.protocol.types import BlobReference, Message
from mirelay.storage.files import open_atomically
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import (
    SegmentError,
    create_child,
    encode_segment,
    get_turn_byte_budget,
    link_segments,
)

WRONG_LABELS_WARNING = (
    "Many labels look wrong: training made the model less certain. Check that each example has "
    "the right class, or the turn will probably earn nothing."
)

_CHECKSUM_BYTES = 32
_EXPLANATIONS = {
    ReasonCode.INVALID_STRUCTURE: "Training produced a negative variance.",
    ReasonCode.NON_FINITE: "Training produced NaN or infinity. An example may be damaged.",
    ReasonCode.NORM_TOO_SMALL: "Training hardly changed the model. It may already fit your data.",
    ReasonCode.NORM_TOO_LARGE: "Training changed the model more than one turn may.",
    ReasonCode.BUFFER_CHANGE: "Training changed the model's statistics more than one turn may.",
}


class SelfCheckError(Exception):
    """The gate would reject the trained weights."""


def explain_finding(finding: Finding) -> str:
    location = f" in {finding.tensor_name}" if finding.tensor_name else ""
    return (
        f"{_EXPLANATIONS[finding.reason_code]} The result fails the check {finding.reason_code}"
        f"{location}: the value is {finding.value:g}, and the limit {finding.limit:g}."
    )


class EncodedTurn(Message, frozen=True):
    turn_id: int
    parent_hash: str
    segments: tuple[bytes, ...]
    weights_hash: str
    example_ids: bytes  # Of the examples that the turn read. They never leave this machine.
    format_version: Literal[4] = 4

    @property
    def references(self) -> tuple[BlobReference, ...]:
        return tuple(map(describe_blob, self.segments))


def encode_delta(
    parent: HeldVersion, trained: Weights, byte_budget: int, omitted_names: Collection[str] = ()
) -> bytes:
    """Return a segment for `assemble_turn`."""
    try:
        return encode_segment(
            parent.weights, parent.weights_hash, 0, trained, byte_budget, omitted_names
        )
    except SegmentError as error:
        raise SelfCheckError(f"The trained weights cannot be encoded: {error}.") from error


def assemble_turn(
    turn_id: int, parent: HeldVersion, segments: Iterable[bytes], example_ids: bytes
) -> tuple[EncodedTurn, Weights]:
    """Return the turn, and the weights that it decodes to."""
    segments = link_segments(parent.weights.manifest, parent.weights_hash, turn_id, segments)
    child = create_child(parent.weights, segments, parent_hash=parent.weights_hash, turn_id=turn_id)
    turn = EncodedTurn(turn_id, parent.weights_hash, segments, child.compute_hash(), example_ids)
    return turn, child


def create_encoded_turn(
    turn_id: int,
    parent: HeldVersion,
    trained: Weights,
    bits_per_parameter: float,
    example_ids: bytes,
) -> tuple[EncodedTurn, Weights]:
    byte_budget = get_turn_byte_budget(trained.manifest, bits_per_parameter)
    return assemble_turn(turn_id, parent, [encode_delta(parent, trained, byte_budget)], example_ids)


def save_encoded_turn(path: Path, turn: Turn, encoded: EncodedTurn) -> None:
    content = msgspec.msgpack.encode(encoded)
    with open_atomically(path, mode=0o600) as file:
        file.write(_compute_checksum(turn, content))
        file.write(content)


def load_encoded_turn(path: Path, turn: Turn) -> EncodedTurn | None:
    """Return None for a file that is missing, damaged, or of another turn or parent.

    Submitting damaged segments would forfeit the deposit, and training again costs nothing.
    """
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        return None
    checksum, content = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
    if checksum != _compute_checksum(turn, content):
        return None
    return msgspec.msgpack.decode(content, type=EncodedTurn)


def _compute_checksum(turn: Turn, content: bytes) -> bytes:
    """It covers all of `turn`, since a restored ledger can issue its id again with other terms."""
    return blake3(msgspec.msgpack.encode(turn)).update(content).digest()
