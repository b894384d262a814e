"""Applies a scenario's scheduled faults to the replicas and validators of one further machine."""

import asyncio
import contextlib
import shutil
import signal
import time

from mirelay.client.concurrency import run_concurrently
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.faults.settings import SITE_NAMES, FaultKind, ScheduledFault
from mirelay.simulation.history import FaultInjected, HistoryWriter
from mirelay.simulation.progress import wait_for_version

# Every machine selects its nodes before any acts, so that a leader's successor is not selected too.
_SELECTION_S = 1.0

_Node = tuple[Role, int]


async def inject_faults(cluster: RecordedCluster, history: HistoryWriter) -> None:
    """`at_seconds` counts from version 1, which every machine sees at about the same time."""
    if faults := cluster.scenario.faults.scheduled if cluster.processes else ():
        async with NetworkClient(cluster.invite, timeout_s=float("inf")) as client:
            await wait_for_version(client, 1)
        await run_concurrently(_inject_fault(fault, cluster, history) for fault in faults)


async def _inject_fault(
    fault: ScheduledFault, cluster: RecordedCluster, history: HistoryWriter
) -> None:
    start_s = time.monotonic() + fault.at_seconds + _SELECTION_S
    await asyncio.sleep(fault.at_seconds)
    leader = await _find_local_leader(cluster)
    await asyncio.sleep(start_s - time.monotonic())
    nodes = [
        (role, index)
        for role, index in cluster.processes
        if fault.target in (f"{role}-{index}", SITE_NAMES[index % len(SITE_NAMES)])
        or (fault.target == "leader" and (role, index) == leader)
    ]
    if not nodes:
        return
    await run_concurrently(_disable_node(node, fault, cluster) for node in nodes)
    history.write_record(
        FaultInjected(
            kind=fault.kind,
            target=fault.target,
            trigger=fault.trigger,
            node_names=tuple(f"{role}-{index}" for role, index in nodes),
            account_ids={},
            start_s=start_s,
            end_s=time.monotonic(),
            has_fired=True,
            is_leader_affected=leader in nodes,
            pending_turn_ids=(),
        )
    )


async def _find_local_leader(cluster: RecordedCluster) -> _Node | None:
    async with NetworkClient(cluster.invite, timeout_s=_SELECTION_S) as client:
        for role, index in list(cluster.processes):
            with contextlib.suppress(NetworkUnavailableError):
                if role is Role.REPLICA and (await client.get_replica_status(index)).is_leader:
                    return role, index
    return None


async def _disable_node(node: _Node, fault: ScheduledFault, cluster: RecordedCluster) -> None:
    role, index = node
    if fault.kind is FaultKind.PAUSE:
        process = cluster.processes[node]
        process.send_signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(fault.duration_seconds)
        finally:
            process.send_signal(signal.SIGCONT)
        return
    cluster.kill_node(role, index)
    del cluster.named_processes[f"{role}-{index}"]  # Its exit is not a crash.
    if fault.kind is FaultKind.EMPTY_DISK:
        await asyncio.to_thread(shutil.rmtree, cluster.layout.get_data_directory(role, index))
    await asyncio.sleep(fault.duration_seconds)
    cluster.start_node(role, index)
