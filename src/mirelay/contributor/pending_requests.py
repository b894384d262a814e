"""Keeps a request that moves credits until the user knows its outcome.

A repeated command then sends the same request id, which the ledger applies once.
"""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Generic, TypeVar

import msgspec
from blake3 import blake3

from mirelay.contributor.state import StateDirectory, StateError, StateFile
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.storage.files import fsync_directory

# The ledger's rules give these only for an id that was not applied. Any other refusal precedes
# that lookup, so it says nothing about an earlier attempt.
_CONCLUSIVE_CODES = frozenset(
    {
        ErrorCode.ACCOUNT_EXCLUDED,
        ErrorCode.INSUFFICIENT_FUNDS,
        ErrorCode.NETWORK_CLOSED,
        ErrorCode.NOT_FOUND,
        ErrorCode.STATE_CONFLICT,
        ErrorCode.TURN_CLOSED,
        ErrorCode.UNKNOWN_ACCOUNT,
        ErrorCode.WINDOW_CLOSED,
    }
)

_File = TypeVar("_File", bound=StateFile)
_logger = logging.getLogger(__name__)


class PendingRequest(Generic[_File]):
    """The file of one command. `is_match` identifies it by the command's arguments."""

    def __init__(
        self,
        directory: StateDirectory,
        kind: str,
        content_type: type[_File],
        is_match: Callable[[_File], bool],
    ) -> None:
        self._directory = directory
        self._kind = kind
        self._name: str | None = None
        self.content: _File | None = None  # Of an earlier, unfinished run of the command.
        for path in sorted(directory.path.glob(f"{kind}*.json")):
            try:
                content = directory.read_file(path.name, content_type)
            except StateError as error:
                raise StateError(
                    f"{error}. `mirelay statement` shows whether that {kind} was applied. "
                    "Delete the file to continue."
                ) from error
            if content is not None and is_match(content):
                self._name, self.content = path.name, content
                _logger.info("Completing the interrupted %s with the same arguments.", kind)
                break

    @contextmanager
    def retain_content(self, content: _File) -> Iterator[None]:
        """Store `content` until the block ends, or the ledger refuses the request."""
        digest = blake3(msgspec.json.encode(content)).hexdigest(length=8)
        name = self._name or f"{self._kind}-{digest}.json"
        self._directory.write_file(name, content)
        try:
            yield
        except RequestError as error:
            if error.code in _CONCLUSIVE_CODES:
                self._remove_file(name)
            raise
        self._remove_file(name)

    def _remove_file(self, name: str) -> None:
        self._directory.remove_file(name)
        fsync_directory(self._directory.path)
