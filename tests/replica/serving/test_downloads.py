"""How a download reads its file."""

import os
import random

import psutil
import pytest

from mirelay.protocol.errors import RequestError
from mirelay.replica.serving.file_ranges import BLOCK_BYTES, describe_file, read_blocks, slice_range


async def read_range(source):
    return b"".join([block async for block in read_blocks(source)])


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
    assert await read_range(slice_range(describe_file(path), 5, len(content) - 7)) == content[5:-7]


async def test_file_is_read_by_a_python_that_was_built_without_preadv2(tmp_path, monkeypatch):
    """conda-forge's Linux builds lack the flag."""
    (path := tmp_path / "blob").write_bytes(b"content")
    monkeypatch.delattr(os, "RWF_NOWAIT", raising=False)
    assert await read_range(slice_range(describe_file(path), 1, 7)) == b"ontent"


async def test_slow_reader_does_not_keep_a_deleted_file_on_the_disk(tmp_path):
    (path := tmp_path / "snapshot").write_bytes(bytes(2 * BLOCK_BYTES))
    blocks = read_blocks(describe_file(path))
    await anext(blocks)
    assert str(path) not in [item.path for item in psutil.Process().open_files()]
    path.unlink()
    with pytest.raises(RequestError, match="storage_unavailable"):
        await anext(blocks)


async def test_nested_slices_have_the_bytes_of_the_file(tmp_path):
    generator = random.Random(1)
    content = generator.randbytes(4 * BLOCK_BYTES + 9)
    (path := tmp_path / "blob").write_bytes(content)
    offsets = [0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, 2 * BLOCK_BYTES + 1, len(content)]
    for _ in range(100):
        source, expected = describe_file(path), content
        for _ in range(2):
            start, stop = sorted(min(generator.choice(offsets), len(expected)) for _ in range(2))
            source, expected = slice_range(source, start, stop), expected[start:stop]
        assert await read_range(source) == expected


@pytest.mark.parametrize("suffix", [b"", b"\1" + bytes(BLOCK_BYTES)], ids=["truncated", "flipped"])
async def test_block_that_is_damaged_during_the_download_is_not_sent(tmp_path, suffix):
    """F2175."""
    (path := tmp_path / "blob").write_bytes(bytes(2 * BLOCK_BYTES))
    blocks = read_blocks(describe_file(path))
    assert await anext(blocks) == bytes(BLOCK_BYTES)
    path.write_bytes(bytes(BLOCK_BYTES + 5) + suffix)
    with pytest.raises(RequestError, match=f"damaged at offset {BLOCK_BYTES}"):
        await anext(blocks)
