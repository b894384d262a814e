"""Rebuilds of large weights run in a child process."""

import os
import signal
from contextlib import aclosing
from functools import partial

import psutil
import pytest
from blake3 import blake3

from mirelay.replica.blobs import replay
from mirelay.storage.blobs import BlobCorruptError
from mirelay.storage.snapshots import write_snapshot
from mirelay.weights.segment import encode_turn
from tests.support.models import create_stub_model


async def test_child_replays_reports_errors_and_is_replaced_after_an_exit(tmp_path):
    parent = create_stub_model().weights
    parent_hash, trained = parent.compute_hash(), parent.copy()
    trained.parameters += 0.01
    (segment,), child = encode_turn(parent, parent_hash, 1, trained, 2.25)
    base_path, segment_path, output_path = (tmp_path / name for name in ("base", "blob", "output"))
    write_snapshot(base_path, parent, parent_hash)
    turn = replay.TurnFiles(1, parent_hash, [(blake3(segment).hexdigest(), segment_path)])
    call = partial(replay.replay_turns, base_path, [turn], output_path, child.compute_hash())
    async with aclosing(replay.ReplayProcess()) as process:
        run_call = partial(process.run_call, weights_bytes=replay.MIN_CHILD_WEIGHTS_BYTES)
        segment_path.write_bytes(segment[:-1])
        with pytest.raises(BlobCorruptError, match=turn.segments[0][0]):
            await run_call(call)
        assert await run_call(partial(os.getppid)) == os.getpid()
        with pytest.raises(ChildProcessError):
            await run_call(partial(signal.raise_signal, signal.SIGKILL))
        segment_path.write_bytes(segment)
        await run_call(call)
        process_id = await run_call(partial(os.getpid))
    assert replay.verify_snapshot(output_path, child.compute_hash())
    assert not psutil.pid_exists(process_id)
