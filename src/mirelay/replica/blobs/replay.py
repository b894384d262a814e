"""Decodes and hashes weights in a child process, which does not share the consensus loop's GIL.

Beside a busy loop, a thread needs up to 160 times as long (journal/weight-checkpoints.md).
"""

import asyncio
import contextlib
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, cast

from blake3 import blake3

from mirelay.protocol.types import T
from mirelay.storage.blobs import BlobCorruptError, BlobMissingError
from mirelay.storage.snapshots import read_snapshot, write_snapshot
from mirelay.weights.segment import apply_segments
from mirelay.weights.snapshot import load_weights

# Smaller weights use a thread, because their replay is cheaper than an interpreter's start.
MIN_CHILD_WEIGHTS_BYTES = 1024 * 1024
_NICENESS_INCREMENT = 5  # As for the workers, with which it competes for cores.
_LENGTH_BYTES = 4


class TurnFiles(NamedTuple):
    turn_id: int
    parent_hash: str
    segments: Sequence[tuple[str, Path]]  # The hash and the path of each.


def verify_snapshot(path: Path, weights_hash: str) -> bool:
    return read_snapshot(path, weights_hash) is not None


def replay_turns(
    base_path: Path, turns: Sequence[TurnFiles], output_path: Path, weights_hash: str
) -> None:
    """Apply `turns` to the snapshot at `base_path`. The result must have `weights_hash`."""
    weights = load_weights(base_path)
    for turn in turns:
        segments = (_read_segment(*segment) for segment in turn.segments)
        apply_segments(weights, segments, parent_hash=turn.parent_hash, turn_id=turn.turn_id)
    write_snapshot(output_path, weights, weights_hash)


def _read_segment(blob_hash: str, path: Path) -> bytes:
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        raise BlobMissingError(blob_hash) from None
    if blake3(data).hexdigest() != blob_hash:
        raise BlobCorruptError(blob_hash)
    return data


class ReplayProcess:
    """Runs one call at a time. The child starts on demand, and exits when its input closes."""

    def __init__(self) -> None:
        self._process: asyncio.subprocess.Process | None = None

    async def run_call(self, call: partial[T], weights_bytes: int) -> T:
        """Return the result of `call`, or raise its exception, or `OSError` if the child exits."""
        if weights_bytes < MIN_CHILD_WEIGHTS_BYTES:
            return await asyncio.to_thread(call)
        try:
            result = await self._exchange_messages(call)
        except asyncio.IncompleteReadError:
            await self.aclose()
            raise ChildProcessError("The process that rebuilds weights has exited.") from None
        except BaseException:  # Otherwise the next call would receive this one's result.
            await self.aclose()
            raise
        if isinstance(result, Exception):
            raise result
        return cast(T, result)

    async def aclose(self) -> None:
        if process := self._process:
            self._process = None
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.communicate()

    async def _exchange_messages(self, call: Callable[[], object]) -> object:
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                sys.executable, "-P", "-m", __name__, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
        cast(asyncio.StreamWriter, self._process.stdin).write(pickle.dumps(call))
        output = cast(asyncio.StreamReader, self._process.stdout)
        size_bytes = int.from_bytes(await output.readexactly(_LENGTH_BYTES))
        return pickle.loads(await output.readexactly(size_bytes))


def _answer_calls() -> None:
    while True:
        call = pickle.load(sys.stdin.buffer)
        try:
            reply = pickle.dumps(call())
        except Exception as error:  # noqa: BLE001
            reply = pickle.dumps(error)
        os.write(sys.stdout.fileno(), len(reply).to_bytes(_LENGTH_BYTES) + reply)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the whole process group.
    os.nice(_NICENESS_INCREMENT)
    with contextlib.suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):  # No parent.
        _answer_calls()
