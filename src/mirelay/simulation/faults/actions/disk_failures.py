"""Faults of a whole disk: it loses writes, is replaced, is full, fails or is slow."""

import asyncio
import contextlib
import re
import resource
from collections.abc import Callable
from pathlib import Path

from mirelay.simulation.faults import disks
from mirelay.simulation.faults.actions.injection import Injection, enter_contexts, wait_until
from mirelay.simulation.faults.nodes import Node

_SYNC_DELAY_RANGE_S = (0.05, 1.0)
_WRITE_ERROR_PATTERN = re.compile(rb"File too large|The disk accepts writes again")
_WRITE_ERROR_TIMEOUT_S = 1.5  # A replica can log only after the fault, when it repeats its write.


async def lose_power(injection: Injection) -> bool:
    await _cut_power(injection)
    return True


async def tear_write(injection: Injection) -> bool:
    """Block the next sync, and cut the power while a process waits for it."""
    controls = [node.control for node in injection.nodes]
    for control in controls:
        control.blocked_sync_count, control.is_sync_blocked = 0, True
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(max(1.0, injection.duration_s)):
            await wait_until(lambda: any(control.blocked_sync_count for control in controls))
    return await _cut_power(injection) > 0


async def erase_disks(injection: Injection) -> bool:
    return await _replace_disks(injection, lambda node: None)


async def restore_old_disks(injection: Injection) -> bool:
    """Restore the image of an earlier such fault, or one that is `duration_s` old."""

    def get_image_path(node: Node) -> Path:
        return node.control_directory / "image"

    for node in injection.nodes:
        if not get_image_path(node).exists() or injection.generator.random() < 0.5:
            with node.keep_stopped():
                async with node.disk_lock:
                    image_path = get_image_path(node)
                    await asyncio.to_thread(disks.replace_tree, image_path, node.data_directory)
            await wait_until(lambda node=node: node.is_recovered)  # type: ignore[misc]
            await injection.hold_fault()
    return await _replace_disks(injection, get_image_path)


async def fill_disks(injection: Injection) -> bool:
    """With a file size limit of 0, the kernel refuses every write to a file."""
    processes = [node.process for node in injection.nodes if node.process]
    log_offsets = {node.log_path: node.log_path.stat().st_size for node in injection.nodes}
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)

    def set_soft_limit(limit_bytes: int) -> None:
        for process in processes:
            if process.poll() is None:
                resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (limit_bytes, limits[1]))

    for node in injection.nodes:
        node.may_exit = True
    set_soft_limit(0)
    await injection.hold_fault()
    set_soft_limit(limits[0])

    def has_failed_write() -> bool:
        return any((process.poll() or 0) > 0 for process in processes) or any(
            _WRITE_ERROR_PATTERN.search(path.read_bytes(), offset)
            for path, offset in log_offsets.items()
        )

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_WRITE_ERROR_TIMEOUT_S):
            await wait_until(has_failed_write)
    return has_failed_write()


async def fail_fsyncs(injection: Injection) -> bool:
    for node in injection.nodes:
        node.may_exit = True
        node.control.failed_fsync_count, node.control.is_fsync_failing = 0, True
    await injection.hold_fault()
    for node in injection.nodes:
        node.control.is_fsync_failing = False
    return any(node.control.failed_fsync_count for node in injection.nodes)


async def slow_disks(injection: Injection) -> bool:
    for node in injection.nodes:
        node.control.delayed_sync_count = 0
        node.control.sync_delay_s = injection.generator.uniform(*_SYNC_DELAY_RANGE_S)
    await injection.hold_fault()
    for node in injection.nodes:
        node.control.sync_delay_s = 0
    return any(node.control.delayed_sync_count for node in injection.nodes)


async def _cut_power(injection: Injection) -> int:
    """Return the number of files that lost data."""
    damaged_count = 0
    with enter_contexts(node.keep_stopped() for node in injection.nodes):
        for node in injection.nodes:
            node.control.is_sync_blocked = False
            async with node.disk_lock:
                if node.counter_path is not None:
                    node.counter_path.unlink(missing_ok=True)
                damaged_count += await asyncio.to_thread(
                    disks.drop_unsynced_writes,
                    node.data_directory,
                    node.journal,
                    node.control.is_commit_pending,
                    injection.generator,
                )
                node.control.is_commit_pending = False
        await injection.hold_fault()
    return damaged_count


async def _replace_disks(injection: Injection, get_source: Callable[[Node], Path | None]) -> bool:
    with enter_contexts(node.keep_stopped() for node in injection.nodes):
        for node in injection.nodes:
            async with node.disk_lock:
                node.control.is_commit_pending = False
                await asyncio.to_thread(disks.replace_tree, node.data_directory, get_source(node))
                await asyncio.to_thread(node.journal.record_tree, node.data_directory)
        await injection.hold_fault()
    return True
