"""The URLs that replicas had before their replacement, to which a restore can return them."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from mirelay.protocol.types import Message
from mirelay.storage.files import lock_files, write_file_atomically


class _Content(Message, frozen=True):
    # By replica id, in the order of recording. Empty: never replaced. Absent: unknown.
    urls: dict[int, list[str]]
    format_version: Literal[1] = 1


class EarlierUrls:
    """A cache, which is ignored if it is damaged."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "earlier-urls.json"

    def load_urls(self) -> dict[int, list[str]]:
        try:
            return msgspec.json.decode(self._path.read_bytes(), type=_Content).urls
        except (FileNotFoundError, ValueError):
            return {}

    def add_urls(self, urls: Mapping[int, Sequence[str]]) -> None:
        if self._merge_urls(urls) != self.load_urls():
            with lock_files(self._path.parent):
                content = msgspec.json.encode(_Content(self._merge_urls(urls)))
                write_file_atomically(self._path, content + b"\n")

    def _merge_urls(self, urls: Mapping[int, Sequence[str]]) -> dict[int, list[str]]:
        merged = self.load_urls()
        for replica_id, items in urls.items():
            merged[replica_id] = list(dict.fromkeys([*merged.get(replica_id, ()), *items]))
        return merged
