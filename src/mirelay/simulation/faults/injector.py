"""Runs the fault schedule of a scenario, and records each fault in the history."""

import asyncio
import contextlib
import random
import time
from collections import Counter
from collections.abc import Callable

from mirelay.client.concurrency import run_concurrently
from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.simulation.faults.actions.injection import Injection, wait_until
from mirelay.simulation.faults.actions.registry import run_action
from mirelay.simulation.faults.leader_feed import follow_leader
from mirelay.simulation.faults.nodes import Node
from mirelay.simulation.faults.schedule import (
    assign_roles,
    draw_faults,
    is_within_fault_model,
    select_nodes,
)
from mirelay.simulation.faults.settings import (
    STATE_LOSS_KINDS,
    Fault,
    NodeRole,
    RandomFaults,
    ScheduledFault,
    Trigger,
)
from mirelay.simulation.faults.testbed import POLL_INTERVAL_S, Testbed
from mirelay.simulation.history import FaultInjected, HistoryWriter
from mirelay.simulation.progress import LedgerFeed, RunProgress
from mirelay.simulation.scenario import Scenario

# A trigger may never occur again, for example after the last turn.
_MIN_TRIGGER_TIMEOUT_S = 20.0
# Of a random fault once no turn is left, so that its series soon draws one that needs no turn.
_IDLE_TRIGGER_TIMEOUT_S = 0.5


class FaultInjector:
    def __init__(
        self,
        scenario: Scenario,
        testbed: Testbed,
        progress: RunProgress,
        history: HistoryWriter,
        announce: Callable[[str], None],
    ) -> None:
        self.fired_count = 0
        self.is_finished = False  # Every fault has ended, and every replica has recovered.
        self.are_turns_exhausted = False  # No turn is pending, and none starts before the end.
        self._scenario = scenario
        self._testbed = testbed
        self._progress = progress
        self._history = history
        self._announce = announce
        self._generator = random.Random(f"{scenario.seed}/targets")
        self._trigger_timeout_s = _MIN_TRIGGER_TIMEOUT_S + 10 * scenario.turn_seconds
        self._saved_hashes: Counter[str] = Counter()  # A cheater may submit a saved segment again.
        self._unaccepted_hashes: dict[int, list[str]] = {}  # By turn id.
        self._lost_replicas: list[Node] = []

    async def follow_ledger(self) -> LedgerFeed:
        """Triggered faults start at the consumer's next await, when it has applied the entries."""
        async with contextlib.aclosing(follow_leader(self._testbed, self._history)) as feed:
            async for entries, time_s in feed:
                for entry in entries:
                    self._observe_entry(entry)
                yield entries, time_s

    def describe_active_faults(self) -> str:
        nodes = self._testbed.nodes
        faults = [f"{kind} of {node.name}" for node in nodes for kind in sorted(node.active_kinds)]
        names = [node.name for node in nodes if not node.is_recovered]
        return f"Active faults: {faults}. Nodes that have not recovered: {names}."

    async def run(self) -> None:
        """Start at the first assignment, and return when the network has healed."""
        settings = self._scenario.faults
        await wait_until(lambda: bool(self._progress.turns))
        await run_concurrently(
            [
                *map(self._run_scheduled_fault, settings.scheduled),
                *(self._run_series(series, index) for index, series in enumerate(settings.random)),
            ]
        )
        await wait_until(lambda: all(node.is_recovered for node in self._testbed.nodes))
        self._announce(f"All {self.fired_count} faults have ended, and every replica serves.")
        self.is_finished = True

    def stop_minority(self) -> None:
        """Supervision must have ended. The other replicas then have only their own disks."""
        for node in self._generator.sample(self._testbed.replicas, self._testbed.minority_count):
            node.kill_process()
            self._announce(f"Stopped {node.name} for the final check.")

    def _observe_entry(self, entry: LedgerEntry) -> None:
        for event in entry.events:
            if isinstance(event, events.TurnSubmitted):
                self._unaccepted_hashes[event.turn_id] = [blob.hash for blob in event.segments]
                self._saved_hashes.update(self._unaccepted_hashes[event.turn_id])
            elif isinstance(event, events.VersionAccepted) and event.turn_id is not None:
                del self._unaccepted_hashes[event.turn_id]
            elif isinstance(event, events.TurnClosed):
                self._saved_hashes -= Counter(self._unaccepted_hashes.pop(event.turn_id, ()))
        self._testbed.triggers.observe_entry(entry)

    async def _run_scheduled_fault(self, fault: ScheduledFault) -> None:
        await asyncio.sleep(fault.at_seconds)
        if not await self._inject_fault(fault, is_model_enforced=False):
            self._announce(f"The scheduled {fault.kind} of {fault.target} had no effect.")

    async def _run_series(self, series: RandomFaults, index: int) -> None:
        draws = draw_faults(series, random.Random(f"{self._scenario.seed}/series/{index}"))
        counts: Counter[str] = Counter()
        pacing_lock = asyncio.Lock()

        async def inject_faults() -> None:
            while counts["fired"] + counts["active"] < series.count:
                counts["active"] += 1
                async with pacing_lock:
                    delay_s, fault = next(draws)
                    await asyncio.sleep(delay_s)
                has_fired = await self._inject_fault(fault, is_model_enforced=True)
                counts.update(fired=has_fired, active=-1)

        await run_concurrently(inject_faults() for _ in range(series.max_active_count))

    async def _inject_fault(self, fault: Fault, *, is_model_enforced: bool) -> bool:
        is_idle = is_model_enforced and self.are_turns_exhausted
        timeout_s = _IDLE_TRIGGER_TIMEOUT_S if is_idle else self._trigger_timeout_s
        try:
            async with asyncio.timeout(timeout_s):
                nodes = await self._wait_for_nodes(fault)
        except TimeoutError:
            return False
        lost_replicas = []
        if fault.kind in STATE_LOSS_KINDS:
            lost_replicas = [node for node in nodes if node.role is NodeRole.REPLICA]
            is_allowed = is_within_fault_model(self._testbed, nodes, self._lost_replicas)
            if is_model_enforced and not is_allowed:
                return False
        self._lost_replicas += lost_replicas
        has_fired = await self._apply_fault(fault, nodes)
        await wait_until(lambda: all(node.is_recovered for node in nodes))
        for node in lost_replicas:
            self._lost_replicas.remove(node)
        return has_fired

    async def _wait_for_nodes(self, fault: Fault) -> list[Node]:
        """A target may be absent at a trigger, as the leader is during an election."""
        while True:
            await self._testbed.triggers.wait_for_trigger(fault.trigger)
            roles = assign_roles(self._progress, self._testbed.triggers.slot_versions)
            if nodes := select_nodes(self._testbed, fault, roles, self._generator):
                return nodes
            if fault.trigger is Trigger.NONE:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _apply_fault(self, fault: Fault, nodes: list[Node]) -> bool:
        names = tuple(node.name for node in nodes)
        is_leader_affected = self._testbed.find_leader() in nodes
        turn_ids, start_s = tuple(sorted(self._progress.pending_ids)), time.monotonic()
        suffix = "" if fault.trigger is Trigger.NONE else f", at {fault.trigger}"
        self._announce(f"Fault: {fault.kind} of {', '.join(names)} ({fault.target}{suffix}).")
        for node in nodes:
            node.active_kinds.add(fault.kind)
        injection = Injection(
            self._testbed, nodes, fault.duration_seconds, self._generator, self._saved_hashes
        )
        has_fired = await run_action(fault.kind, injection)
        for node in nodes:
            node.active_kinds.remove(fault.kind)
        self._testbed.track_majority()
        self.fired_count += has_fired
        self._history.write_record(
            FaultInjected(
                kind=fault.kind,
                target=fault.target,
                trigger=fault.trigger,
                node_names=names,
                account_ids={node.name: node.account_id for node in nodes if node.account_id},
                start_s=start_s,
                end_s=time.monotonic(),
                has_fired=has_fired,
                is_leader_affected=is_leader_affected,
                pending_turn_ids=turn_ids,
            )
        )
        return has_fired
