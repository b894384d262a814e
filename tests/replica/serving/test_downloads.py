"""How a download reads its file."""

import os
import random

import psutil
import pytest

from mirelay.protocol.errors import RequestError
from mirelay.replica.serving import downloads
from mirelay.replica.serving.downloads import BLOCK_BYTES


async def test_range_is_complete_when_only_parts_of_it_are_cached(tmp_path, monkeypatch):
    generator = random.Random(0)
    content = generator.randbytes(10 * BLOCK_BYTES)
    (path := tmp_path / "blob").write_bytes(content)

    def read_cached_prefix(descriptor, buffers, offset, flags):
        if generator.random() < 0.3:
            raise BlockingIOError
        byte_count = generator.choice([0, 1, len(buffers[0])])
        buffers[0][:byte_count] = content[offset : offset + byte_count]
        return byte_count

    monkeypatch.setattr(os, "preadv", read_cached_prefix)
    blocks = [block async for block in downloads._read_blocks(path, 5, len(content) - 7)]
    assert b"".join(blocks) == content[5:-7]


async def test_file_is_read_by_a_python_that_was_built_without_preadv2(tmp_path, monkeypatch):
    """conda-forge's Linux builds lack the flag."""
    (path := tmp_path / "blob").write_bytes(b"content")
    monkeypatch.delattr(os, "RWF_NOWAIT", raising=False)
    assert [block async for block in downloads._read_blocks(path, 1, 7)] == [b"ontent"]


async def test_slow_reader_does_not_keep_a_deleted_file_on_the_disk(tmp_path):
    (path := tmp_path / "snapshot").write_bytes(bytes(2 * downloads.BLOCK_BYTES))
    blocks = downloads._read_blocks(path, 0, 2 * downloads.BLOCK_BYTES)
    await anext(blocks)
    assert str(path) not in [item.path for item in psutil.Process().open_files()]
    path.unlink()
    with pytest.raises(RequestError, match="storage_unavailable"):
        await anext(blocks)
