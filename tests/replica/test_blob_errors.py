"""Failures of single files, and of the rebuilding child, are contained."""

import errno
import os
import signal
import time
from contextlib import aclosing
from functools import partial

import pytest

from mirelay.replica.blobs import replay
from tests.support.replica import repair as shared_repair

host = shared_repair.host


def raise_io_error(*arguments):
    raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("method", ["list_partial_names", "discard_partial", "delete"])
async def test_collection_continues_after_an_error(host, monkeypatch, method):
    with monkeypatch.context() as patch:
        patch.setattr(host.store, method, raise_io_error)
        first = host.add_stored_blob(b"first")
        await host.run_until(lambda: not host.inventory.is_stored(first))
    second = host.add_stored_blob(b"second")
    await host.run_until(lambda: not host.inventory.is_stored(second))
    assert not host.store.contains(second.hash)


async def test_blob_that_can_be_neither_read_nor_moved_is_no_copy(host, monkeypatch):
    blob = host.add_stored_blob(b"data")
    for method in ("verify", "delete", "quarantine_blob"):
        monkeypatch.setattr(host.store, method, raise_io_error)
    host.inventory.add_names(1, [blob])
    await host.run_until(lambda: host.repair.fetcher.fetch_error)
    assert host.inventory.acknowledgment_limit == 0


@pytest.mark.slow
async def test_paused_child_is_replaced_and_a_slow_one_is_not(monkeypatch):
    async with aclosing(replay.ReplayProcess()) as process:
        run_call = partial(process.run_call, weights_bytes=replay.MIN_CHILD_WEIGHTS_BYTES)
        process_id = await run_call(partial(os.getpid))
        with monkeypatch.context() as patch:
            patch.setattr(replay, "_SILENCE_TIMEOUT_S", 5.0)
            await run_call(partial(time.sleep, 6.0))
            os.kill(process_id, signal.SIGSTOP)
            with pytest.raises(ChildProcessError, match="silent"):
                await run_call(partial(os.getpid))
        assert await run_call(partial(os.getpid)) != process_id
