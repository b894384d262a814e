"""Injects the simulator's faults by version instead of by time, so each block has equally many."""

import random
import time

from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.faults.actions.injection import Injection, wait_until
from mirelay.simulation.faults.actions.registry import run_action
from mirelay.simulation.faults.schedule import draw_faults, select_nodes
from mirelay.simulation.faults.settings import FaultKind, RandomFaults
from mirelay.simulation.faults.sync_journal import SyncJournal, get_content_key, get_entry_key
from mirelay.simulation.history import FaultInjected

RESTART_KINDS = (FaultKind.KILL, FaultKind.POWER_LOSS, FaultKind.TORN_WRITE, FaultKind.EMPTY_DISK)
RANDOM_FAULTS = RandomFaults(
    count=1,
    kinds=(
        *RESTART_KINDS[:-1],
        FaultKind.PAUSE,
        FaultKind.PARTITION,
        FaultKind.OUTBOUND_PARTITION,
        FaultKind.INBOUND_PARTITION,
        FaultKind.LOST_REPLIES,
        FaultKind.SLOW_DISK,
    ),
    targets=("leader", "follower", "minority", "majority"),
    max_duration_seconds=3.0,
)
# A restart would hide a leak of memory, so this replica has none.
LONG_LIVED_NAME = "replica-0"


class RocksDbJournal(SyncJournal):
    """RocksDB calls fsync from C++, which the launcher cannot see.

    Without this, each power loss would tear its synced files, and cause a replay of the whole log.
    """

    def __init__(self, node):
        super().__init__(node.control_directory)
        self._directory = DataDirectory(node.data_directory).state_snapshot_path

    def load_keys(self):
        paths = list(self._directory.glob("*"))
        keys = {*map(get_entry_key, paths), *(get_content_key(path.stat()) for path in paths)}
        return super().load_keys() | keys


class FaultSeries:
    def __init__(self, testbed, history, seed):
        self._testbed, self._history = testbed, history
        self._generator = random.Random(f"{seed}/targets")
        self._draws = draw_faults(RANDOM_FAULTS, random.Random(f"{seed}/series"))

    async def inject_random_fault(self):
        while True:
            _, fault = next(self._draws)
            await wait_until(self._testbed.find_leader)
            nodes = select_nodes(self._testbed, fault, {}, self._generator)
            if fault.kind in RESTART_KINDS:
                nodes = [node for node in nodes if node.name != LONG_LIVED_NAME]
            if nodes:
                return await self._inject(fault.kind, fault.target, nodes, fault.duration_seconds)

    async def empty_disks(self):
        candidates = [node for node in self._testbed.replicas if node.name != LONG_LIVED_NAME]
        nodes = self._generator.sample(candidates, self._testbed.minority_count)
        return await self._inject(FaultKind.EMPTY_DISK, "minority", nodes, 0)

    async def _inject(self, kind, target, nodes, duration_s):
        """Return the fault's record, once its nodes have recovered."""
        testbed, start_s = self._testbed, time.monotonic()
        is_leader_affected = testbed.find_leader() in nodes
        for node in nodes:
            node.active_kinds.add(kind)
            node.journal = RocksDbJournal(node)
        has_fired = await run_action(
            kind, Injection(testbed, nodes, duration_s, self._generator, ())
        )
        for node in nodes:
            node.active_kinds.remove(kind)
        testbed.track_majority()
        record = FaultInjected(
            kind=kind,
            target=target,
            trigger="none",
            node_names=tuple(node.name for node in nodes),
            account_ids={},
            start_s=start_s,
            end_s=time.monotonic(),
            has_fired=has_fired,
            is_leader_affected=is_leader_affected,
            pending_turn_ids=(),
        )
        self._history.write_record(record)
        await wait_until(lambda: all(node.is_recovered for node in nodes))
        return record
