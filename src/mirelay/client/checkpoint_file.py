"""The newest checkpoint that any process with one directory has seen."""

import shlex
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.client.checkpoint_marker import CheckpointMarker
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.types import Hash, Message, Natural
from mirelay.storage.files import lock_files, write_file_atomically


class CheckpointFileError(ValueError):
    """The file is damaged. Ignoring it would accept any history."""


class _Content(Message, frozen=True):
    ledger_index: Natural = 0
    ledger_hash: Hash | None = None
    format_version: Literal[1] = 1


class CheckpointFile:
    """`accept_command` is the command that an error suggests for accepting another history."""

    def __init__(self, directory: Path, accept_command: str) -> None:
        self._directory = directory
        self.accept_command = f"{accept_command} --directory {shlex.quote(str(directory))}"
        self._path = directory / "index.json"

    def create_marker(self) -> CheckpointMarker:
        return CheckpointMarker(self._directory)

    def load_checkpoint(self) -> LedgerPosition | None:
        try:
            content = msgspec.json.decode(self._path.read_bytes(), type=_Content)
        except FileNotFoundError:
            return None
        except ValueError as error:
            raise CheckpointFileError(
                f"Cannot read {self._path}: {error}. To continue, run `{self.accept_command}`."
            ) from error
        if not content.ledger_index:
            return None
        return LedgerPosition(content.ledger_index, content.ledger_hash)

    def advance_checkpoint(self, checkpoint: LedgerPosition) -> None:
        with lock_files(self._directory):
            if is_newer_checkpoint(checkpoint, self.load_checkpoint()):
                self._write_checkpoint(checkpoint)

    def replace_checkpoint(self, checkpoint: LedgerPosition) -> None:
        with lock_files(self._directory):
            self._write_checkpoint(checkpoint)

    def _write_checkpoint(self, checkpoint: LedgerPosition) -> None:
        content = _Content(checkpoint.ledger_index, checkpoint.ledger_hash)
        write_file_atomically(self._path, msgspec.json.encode(content) + b"\n")


def is_newer_checkpoint(checkpoint: LedgerPosition, previous: LedgerPosition | None) -> bool:
    """Whether `checkpoint` has a higher index than `previous`, or adds its missing hash."""
    if previous is None or checkpoint.ledger_index > previous.ledger_index:
        return True
    return checkpoint.ledger_index == previous.ledger_index and previous.ledger_hash is None
