"""Ranges of verified files. Each block has a checksum, since a disk can damage it afterwards."""

import asyncio
import contextlib
import logging
import os
from collections.abc import AsyncGenerator
from functools import partial
from io import FileIO
from pathlib import Path

from blake3 import blake3

from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.serving.channel import FileRange

BLOCK_BYTES = 128 * 1024
_CHECKSUM_BYTES = 8

_logger = logging.getLogger(__name__)


def describe_file(path: Path) -> FileRange:
    """Verify the file after this call, or the checksums may be those of damaged blocks."""
    with path.open("rb") as file:
        checksums = b"".join(map(_compute_checksum, iter(partial(file.read, BLOCK_BYTES), b"")))
        return FileRange(os.fsencode(path), 0, file.tell(), checksums)


def slice_range(source: FileRange, start: int, stop: int) -> FileRange:
    """`start` and `stop` are relative to `source.start`."""
    start, stop = source.start + start, source.start + stop
    first, last = (_locate_checksum(source, offset) for offset in (start, stop + BLOCK_BYTES - 1))
    return FileRange(source.path, start, stop, source.checksums[first:last])


async def read_blocks(source: FileRange) -> AsyncGenerator[bytes, None]:
    """The file is closed between blocks, or a slow reader would keep a deleted one on the disk."""
    path = Path(os.fsdecode(source.path))
    try:
        await asyncio.to_thread(path.stat)  # Later lookups are cached, and so do not block.
        for offset in range(source.start - source.start % BLOCK_BYTES, source.stop, BLOCK_BYTES):
            with FileIO(path) as file:
                block = await _read_block(file, offset)
            if not source.checksums.startswith(
                _compute_checksum(block), _locate_checksum(source, offset)
            ):
                _logger.warning("%s changed at offset %d since its verification.", path, offset)
                raise RequestError(
                    ErrorCode.STORAGE_UNAVAILABLE, f"The file is damaged at offset {offset}."
                )
            if selected := block[max(source.start - offset, 0) : source.stop - offset]:
                yield selected
    except OSError as error:
        raise RequestError(
            ErrorCode.STORAGE_UNAVAILABLE, f"Cannot read the file: {error.strerror}."
        ) from error


def _compute_checksum(block: bytes) -> bytes:
    return blake3(block).digest(_CHECKSUM_BYTES)


def _locate_checksum(source: FileRange, offset: int) -> int:
    """Return the index in `source.checksums` of the block that has the file's byte `offset`."""
    return (offset // BLOCK_BYTES - source.start // BLOCK_BYTES) * _CHECKSUM_BYTES


async def _read_block(file: FileIO, offset: int) -> bytes:
    """A thread would double the cost of a cached block, so only a read that may block uses one."""
    if hasattr(os, "RWF_NOWAIT"):  # Absent on macOS, and in Pythons built for an old glibc.
        # The block is not cached, or the file system does not support the flag.
        with contextlib.suppress(OSError):
            remaining_bytes = max(os.fstat(file.fileno()).st_size - offset, 0)
            buffer = bytearray(min(BLOCK_BYTES, remaining_bytes))
            if os.preadv(file.fileno(), [buffer], offset, os.RWF_NOWAIT) == len(buffer):
                return bytes(buffer)
    file.seek(offset)
    return await asyncio.to_thread(file.read, BLOCK_BYTES)
