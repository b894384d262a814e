"""Faults that flip bits in one file of a node."""

import asyncio
from collections import deque
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from mirelay.consensus.errors import LogCorruptionError
from mirelay.consensus.log_files import read_log
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_database import remove_snapshot
from mirelay.simulation.faults import disks
from mirelay.simulation.faults.actions.injection import Injection, wait_until
from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.settings import NodeRole

_LOG_CHECK_INTERVAL_S = 1.0
_LOG_FLIP_COUNT = 16  # In each file. SQLite never reads many of the bytes.


async def corrupt_snapshots(injection: Injection) -> bool:
    paths = [
        await _flip_file(injection, node, "*.safetensors", Path.is_file) for node in injection.nodes
    ]
    return any(paths)


async def corrupt_blobs(injection: Injection) -> bool:
    """The fault lasts until each replica has repaired its blob, or the ledger has released it."""

    def is_saved_blob(path: Path) -> bool:
        return path.parent.name == "blobs" and path.name in injection.saved_hashes

    has_effect, blob_paths = False, []
    for node in injection.nodes:
        if node.role is not NodeRole.REPLICA:
            has_effect |= bool(await _flip_file(injection, node, "*.segment", Path.is_file))
        elif path := await _flip_file(injection, node, "*", is_saved_blob):
            blob_paths.append(path)
    await wait_until(lambda: all(map(_is_blob_intact, filter(is_saved_blob, blob_paths))))
    return has_effect or bool(blob_paths)


async def corrupt_logs(injection: Injection) -> bool:
    """Flip bits under the running process, restart it, and wait until it has repaired its log."""
    for node in injection.nodes:
        node.may_exit = True
        log_path = DataDirectory(node.data_directory).log_path
        async with node.disk_lock:
            for path in (log_path, log_path.with_name(f"{log_path.name}-wal")):
                disks.flip_bits(path, _LOG_FLIP_COUNT, injection.generator)
    await injection.hold_fault()
    for node in injection.nodes:
        node.kill_process()
    for node in injection.nodes:
        # A start from a state snapshot skips old entries, so the scrubber must find their damage.
        await _wait_for_intact_log(node)
        # A start without one also checks the file's structure. No damage outlasts the fault.
        async with node.disk_lock:
            with node.keep_stopped():
                remove_snapshot(DataDirectory(node.data_directory).state_snapshot_path)
    return True


async def _flip_file(
    injection: Injection, node: Node, pattern: str, is_eligible: Callable[[Path], bool]
) -> Path | None:
    def flip_one_file() -> Path | None:
        try:
            paths = sorted(filter(is_eligible, node.data_directory.rglob(pattern)))
        except FileNotFoundError:
            return None
        path = injection.generator.choice(paths) if paths else None
        if path is None or not disks.flip_bits(path, 1, injection.generator):
            return None
        return path

    async with node.disk_lock:
        return await asyncio.to_thread(flip_one_file)


def _is_blob_intact(path: Path) -> bool:
    try:
        return blake3(path.read_bytes()).hexdigest() == path.name
    except FileNotFoundError:
        return False


async def _wait_for_intact_log(node: Node) -> None:
    def has_intact_entries() -> bool:
        try:
            with read_log(DataDirectory(node.data_directory).log_path) as (_, entries):
                deque(entries, maxlen=0)
        except (LogCorruptionError, OSError):
            return False
        return True

    while True:
        await asyncio.sleep(_LOG_CHECK_INTERVAL_S)
        async with node.disk_lock:
            if node.is_recovered and await asyncio.to_thread(has_intact_entries):
                return
