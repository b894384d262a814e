"""Distinguishes an append to a text file, which removes no example, from every other change."""

import contextlib
import hashlib
import math
import os
import stat
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

_MAX_SCAN_BYTES = 64 << 20
_MAX_AGE_S = 600.0  # An older file is not read until it changes.
_SUSPENSION_S = 600.0
_CHUNK_BYTES = 1 << 16


class _FileContent(NamedTuple):
    stamp: int  # Of the last scan.
    byte_count: int
    digest: bytes | None  # None for a binary file, in which an append can record a deletion.
    reported_stamps: frozenset[int]


def compute_file_stamp(path: Path, status: os.stat_result) -> int:
    return hash((path, status.st_size, status.st_mtime_ns, status.st_ctime_ns))


class AppendTracker:
    """A file keeps its earlier stamps after an append, which therefore counts like a new file."""

    def __init__(self) -> None:
        self._contents: dict[Path, _FileContent] = {}
        self._remaining_bytes = 0  # That the current scan may still read.
        self._resume_time = -math.inf

    def suspend_new_stamps(self) -> None:
        """Appends add no stamp for `_SUSPENSION_S`. Call it if a reload found no new data."""
        self._resume_time = time.monotonic() + _SUSPENSION_S

    def read_stamps(self, paths: Iterable[Path]) -> set[int]:
        stamps, contents = set[int](), {}
        self._remaining_bytes = _MAX_SCAN_BYTES
        for path in paths:
            try:
                status = path.stat()
            except OSError:
                continue
            content = None
            with contextlib.suppress(OSError):
                content = self._update_content(path, status)
            if content is None:
                stamps.add(compute_file_stamp(path, status))
                continue
            if time.monotonic() >= self._resume_time:
                content = content._replace(
                    reported_stamps=content.reported_stamps | {content.stamp}
                )
            contents[path] = content
            stamps |= content.reported_stamps
        self._contents = contents
        return stamps

    def _update_content(self, path: Path, status: os.stat_result) -> _FileContent | None:
        stamp, previous = compute_file_stamp(path, status), self._contents.get(path)
        if previous is not None and previous.stamp == stamp:
            return previous
        if (
            not stat.S_ISREG(status.st_mode)
            or status.st_size > self._remaining_bytes
            or time.time() - status.st_mtime > _MAX_AGE_S
        ):
            return None
        prefix_bytes = min(previous.byte_count, status.st_size) if previous else 0
        prefix_digest, digest = self._hash_prefixes(path, (prefix_bytes, status.st_size))
        if previous is not None and digest is not None and previous.digest == prefix_digest:
            return _FileContent(stamp, status.st_size, digest, previous.reported_stamps)
        return _FileContent(stamp, status.st_size, digest, frozenset([stamp]))

    def _hash_prefixes(self, path: Path, byte_counts: tuple[int, int]) -> list[bytes | None]:
        """Return a digest for each of the ascending `byte_counts`, or None for a binary file."""
        hasher, digests = hashlib.sha256(), list[bytes | None]()
        with path.open("rb") as file:
            for byte_count in byte_counts:
                while chunk := file.read(min(byte_count - file.tell(), _CHUNK_BYTES)):
                    self._remaining_bytes -= len(chunk)
                    if b"\0" in chunk:
                        return [None, None]
                    hasher.update(chunk)
                digests.append(hasher.digest())
        return digests
