"""Checkpoints identify a history, since a restored ledger reuses indexes for other entries."""

import re
from typing import Annotated, Self

import msgspec

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import HASH_PATTERN

# Request: checkpoints that the ledger must contain, separated by commas.
CHECKPOINT_HEADER = "Mirelay-Checkpoint"
# Response: the hash at `Mirelay-Index`. Only present if the ledger contains those checkpoints.
HASH_HEADER = "Mirelay-Hash"
MAX_CHECKPOINT_COUNT = 2

_PATTERN = re.compile(rf"\A([1-9][0-9]{{0,14}})(?::({HASH_PATTERN}))?\Z")

CheckpointText = Annotated[str, msgspec.Meta(pattern=_PATTERN.pattern)]


class LedgerPosition(msgspec.Struct, frozen=True):
    """A committed entry. Its hash covers all earlier entries."""

    ledger_index: int
    ledger_hash: str | None  # None if a client stored only the index.

    @classmethod
    def parse_text(cls, text: str) -> Self:
        if (match := _PATTERN.match(text)) is None:
            raise RequestError(
                ErrorCode.MALFORMED_REQUEST,
                f"A checkpoint must have the form INDEX:HASH or INDEX, got {text[:100]!r}.",
            )
        return cls(int(match[1]), match[2])

    def __str__(self) -> str:
        if self.ledger_hash is None:
            return str(self.ledger_index)
        return f"{self.ledger_index}:{self.ledger_hash}"


def parse_checkpoint_header(value: str) -> list[LedgerPosition]:
    items = value.split(",") if value else []
    if len(items) > MAX_CHECKPOINT_COUNT:
        raise RequestError(
            ErrorCode.MALFORMED_REQUEST,
            f"{CHECKPOINT_HEADER} has {len(items)} items; the limit is {MAX_CHECKPOINT_COUNT}.",
        )
    return [LedgerPosition.parse_text(item.strip()) for item in items]
