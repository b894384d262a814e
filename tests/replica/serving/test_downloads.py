"""How a download reads its file, and the rate that bystanders get."""

import os
import random
from types import SimpleNamespace

import pytest

from mirelay.replica.serving import downloads, traffic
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


async def test_bystanders_are_paced_during_a_turn_download_and_more_during_a_crowd(monkeypatch):
    clock = SimpleNamespace(time_s=0.0, delay_s=0.0)

    async def record_delay(delay_s):
        clock.delay_s = delay_s

    async def measure_delay_s(*events):
        """Return the delay of the block that follows one megabyte."""
        clock.time_s, clock.delay_s = clock.time_s + 10, 0.0
        for record_event in events:
            record_event()
        for _ in range(2):
            await pacer.delay_bystander_block(1_000_000)
        return clock.delay_s

    monkeypatch.setattr(traffic, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(traffic, "asyncio", SimpleNamespace(sleep=record_delay))
    pacer = traffic.DownloadPacer()
    assert await measure_delay_s(pacer.record_turn_download) == pytest.approx(0.02)
    assert await measure_delay_s(pacer.record_shed_socket) == pytest.approx(0.05)
    assert await measure_delay_s() == 0
