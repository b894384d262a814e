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
from asyncio.subprocess import Process
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import NamedTuple, cast

from blake3 import blake3

from mirelay.client.lineage_average import LineageAverage
from mirelay.protocol.averages import StoredAverage
from mirelay.protocol.records import Version
from mirelay.protocol.types import T
from mirelay.storage.blobs import BlobCorruptError, BlobMissingError
from mirelay.storage.files import is_unreadable_file_error
from mirelay.storage.snapshots import get_snapshot_path, read_snapshot, write_snapshot
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import apply_segments
from mirelay.weights.snapshot import load_weights

# Smaller weights use a thread, because their replay is cheaper than an interpreter's start.
MIN_CHILD_WEIGHTS_BYTES = 1024 * 1024
_NICENESS_INCREMENT = 5  # As for the workers, with which it competes for cores.
_LENGTH_BYTES = 4
_HEARTBEAT_INTERVAL_S = 0.5  # During a call, the child sends empty messages.
_SILENCE_TIMEOUT_S = 20.0


class TurnFiles(NamedTuple):
    turn_id: int
    parent_hash: str
    segments: Sequence[tuple[str, Path]]  # The hash and the path of each.
    scale_percent: int = 100


def verify_snapshot(path: Path, weights_hash: str) -> bool:
    return read_snapshot(path, weights_hash) is not None


def replay_turns(
    base_path: Path, turns: Sequence[TurnFiles], output_path: Path, weights_hash: str
) -> None:
    """Apply `turns` to the snapshot at `base_path`. The result must have `weights_hash`."""
    weights = load_weights(base_path)
    for turn in turns:
        _apply_turn(weights, turn)
    write_snapshot(output_path, weights, weights_hash)


def replay_average(
    directory: Path,
    base: StoredAverage | None,
    parent_path: Path,
    records: Sequence[Version],
    turns: Sequence[TurnFiles],
    checkpoint_path: Path | None,
) -> StoredAverage:
    """Add `records` to `base`, or to the weights of their parent. Averages are in `directory`.

    `checkpoint_path` receives the weights of the last record.
    """
    weights = load_weights(parent_path)
    if base is None:
        average = LineageAverage(weights.copy())
    elif start := read_snapshot(get_snapshot_path(directory, base.average_hash), base.average_hash):
        average = LineageAverage(start, base.version_ranges)
    else:
        raise ValueError(f"the average at version {base.version} is damaged")
    for record, turn in zip(records, turns, strict=True):
        parent = weights if record.inverted_version is None else weights.copy()
        _apply_turn(weights, turn)
        average.add_version(record, parent, weights)
    last = records[-1]
    if checkpoint_path is not None:
        write_snapshot(checkpoint_path, weights, last.weights_hash)
    elif (actual_hash := weights.compute_hash()) != last.weights_hash:
        raise ValueError(f"weights have hash {actual_hash}, expected {last.weights_hash}")
    average_hash = average.weights.compute_hash()
    write_snapshot(get_snapshot_path(directory, average_hash), average.weights, average_hash)
    return StoredAverage(last.version, last.weights_hash, average_hash, (*average.version_ranges,))


def _apply_turn(weights: Weights, turn: TurnFiles) -> None:
    segments = (_read_segment(*segment) for segment in turn.segments)
    apply_segments(
        weights,
        segments,
        parent_hash=turn.parent_hash,
        turn_id=turn.turn_id,
        scale_percent=turn.scale_percent,
    )


def _read_segment(blob_hash: str, path: Path) -> bytes:
    try:
        data = path.read_bytes()
    except FileNotFoundError:
        raise BlobMissingError(blob_hash) from None
    except OSError as error:
        if not is_unreadable_file_error(error):
            raise
        raise BlobCorruptError(blob_hash) from error
    if blake3(data).hexdigest() != blob_hash:
        raise BlobCorruptError(blob_hash)
    return data


class ReplayProcess:
    """Runs each call in an idle child, or starts one. The caller bounds the concurrent calls.

    A child exits when its input closes.
    """

    def __init__(self) -> None:
        self._idle_processes: list[Process] = []

    async def run_call(self, call: partial[T], weights_bytes: int) -> T:
        """Return the result of `call`, or raise its exception, or `OSError` if the child fails."""
        if weights_bytes < MIN_CHILD_WEIGHTS_BYTES:
            return await asyncio.to_thread(call)
        process = await self._acquire_process()
        try:
            result = await self._exchange_messages(process, call)
        except asyncio.IncompleteReadError:
            await _kill_process(process)
            raise ChildProcessError("The process that rebuilds weights has exited.") from None
        except TimeoutError:
            await _kill_process(process)
            raise ChildProcessError(
                f"The process that rebuilds weights was silent for {_SILENCE_TIMEOUT_S:g} s."
            ) from None
        except BaseException:  # Otherwise the next call would receive this one's result.
            await _kill_process(process)
            raise
        self._idle_processes.append(process)
        if isinstance(result, Exception):
            raise result
        return cast(T, result)

    async def aclose(self) -> None:
        """End the idle children. A busy one ends when its call is cancelled."""
        while self._idle_processes:
            await _kill_process(self._idle_processes.pop())

    async def _acquire_process(self) -> Process:
        while self._idle_processes:
            if (process := self._idle_processes.pop()).returncode is None:
                return process
        return await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", __name__, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    async def _exchange_messages(self, process: Process, call: Callable[[], object]) -> object:
        cast(asyncio.StreamWriter, process.stdin).write(pickle.dumps(call))
        output = cast(asyncio.StreamReader, process.stdout)
        size_bytes = 0
        while not size_bytes:
            async with asyncio.timeout(_SILENCE_TIMEOUT_S):
                size_bytes = int.from_bytes(await output.readexactly(_LENGTH_BYTES))
                message = await output.readexactly(size_bytes)
        return pickle.loads(message)


async def _kill_process(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


def _answer_calls() -> None:
    executor = ThreadPoolExecutor(1)
    while True:
        future = executor.submit(pickle.load(sys.stdin.buffer))
        while not wait([future], _HEARTBEAT_INTERVAL_S).done:
            _send_message(b"")
        _send_message(pickle.dumps(future.exception() or future.result()))


def _send_message(message: bytes) -> None:
    os.write(sys.stdout.fileno(), len(message).to_bytes(_LENGTH_BYTES) + message)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # A terminal sends it to the whole process group.
    os.nice(_NICENESS_INCREMENT)
    with contextlib.suppress(EOFError, pickle.UnpicklingError, BrokenPipeError):  # No parent.
        _answer_calls()
