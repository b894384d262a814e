"""The action of each kind of fault."""

from collections.abc import Awaitable, Callable

from mirelay.simulation.faults.actions import corruption, disk_failures, partitions, processes
from mirelay.simulation.faults.actions.injection import Injection
from mirelay.simulation.faults.settings import FaultKind

_NODE_ACTIONS: dict[FaultKind, Callable[[Injection], Awaitable[bool]]] = {
    FaultKind.KILL: processes.kill_nodes,
    FaultKind.PAUSE: processes.pause_nodes,
    FaultKind.POWER_LOSS: disk_failures.lose_power,
    FaultKind.TORN_WRITE: disk_failures.tear_write,
    FaultKind.OLD_DISK: disk_failures.restore_old_disks,
    FaultKind.EMPTY_DISK: disk_failures.erase_disks,
    FaultKind.CORRUPT_BLOB: corruption.corrupt_blobs,
    FaultKind.CORRUPT_SNAPSHOT: corruption.corrupt_snapshots,
    FaultKind.CORRUPT_LOG: corruption.corrupt_logs,
    FaultKind.FULL_DISK: disk_failures.fill_disks,
    FaultKind.FAILED_FSYNC: disk_failures.fail_fsyncs,
    FaultKind.SLOW_DISK: disk_failures.slow_disks,
    FaultKind.WRONG_CLOCK: processes.shift_clocks,
}


async def run_action(kind: FaultKind, injection: Injection) -> bool:
    if action := _NODE_ACTIONS.get(kind):
        return await action(injection)
    return await partitions.inject_link_fault(injection, kind)
