"""Replica URLs that a process learned from the ledger, kept for its next start."""

from pathlib import Path
from typing import Literal

import msgspec

from mirelay.protocol.types import Message
from mirelay.storage.files import write_file_atomically


class _Content(Message, frozen=True):
    configured_urls: tuple[str, ...]
    learned_urls: tuple[str, ...]
    format_version: Literal[1] = 1


class LearnedUrls:
    """A cache. It is ignored if it is damaged, or if the configured URLs have been edited."""

    def __init__(self, path: Path, configured_urls: tuple[str, ...]) -> None:
        self._path = path
        self._configured_urls = configured_urls

    def load_urls(self) -> tuple[str, ...]:
        try:
            content = msgspec.json.decode(self._path.read_bytes(), type=_Content)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeError):
            return self._configured_urls
        is_current = content.configured_urls == self._configured_urls
        return content.learned_urls if is_current else self._configured_urls

    def save_urls(self, urls: tuple[str, ...]) -> None:
        content = msgspec.json.encode(_Content(self._configured_urls, urls))
        write_file_atomically(self._path, content + b"\n")
