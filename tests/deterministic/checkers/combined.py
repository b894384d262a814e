"""Passes what the replicas do to every checker."""

from mirelay.protocol import events
from mirelay.replica.disk.commit_index import is_strict_barrier
from tests.deterministic.checkers.chain import ChainChecker
from tests.deterministic.checkers.checkpoints import CheckpointChecker
from tests.deterministic.checkers.deferrals import DeferralChecker
from tests.deterministic.checkers.durability import DurabilityChecker
from tests.deterministic.checkers.ledger_time import LedgerTimeChecker
from tests.deterministic.checkers.lineage import LineageChecker
from tests.deterministic.checkers.retention import RetentionOracle
from tests.deterministic.checkers.settlement import SettlementChecker
from tests.deterministic.checkers.slots import SlotChecker
from tests.deterministic.checkers.snapshots import SnapshotChecker
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.checkers.windows import WindowChecker


class Checker:
    def __init__(self, world):
        self._world = world
        self.chain = ChainChecker()
        self.checkpoints = CheckpointChecker(world)
        self.clock = LedgerTimeChecker(world)
        self.deferrals = DeferralChecker(world)
        self.retention = RetentionOracle(world.genesis)
        self.durability = DurabilityChecker(world, self.retention)
        self.lineage = LineageChecker(world.genesis)
        self.settlement = SettlementChecker(world.genesis.parameters)
        self.slots = SlotChecker(world)
        self.snapshots = SnapshotChecker(world.genesis, self.retention)
        self.windows = WindowChecker(world.genesis.parameters)
        self.record_write = self.durability.record_write
        # The simulated time and the clock's allowance at each proposal, by (index, term).
        self._proposals = {}

    def check_step(self, process, effects):
        node = process.node
        if effects.write is not None:
            self._record_proposals(process.machine, effects.write.entries)
        elif process.outstanding_write is not None:
            # A leader proposes without waiting for its own disk.
            entries = node.get_entries(process.core.applied_index + 1, node.last_index + 1)
            self._record_proposals(process.machine, entries)
        for entry in effects.entries:
            if self.chain.check_entry(process.machine, entry) and entry.index > 1:
                self._check_new_entry(process, entry)
        applied_events = (event for entry in effects.entries for event in entry.events)
        if any(isinstance(event, events.TurnSubmitted) for event in applied_events):
            self.snapshots.check_applied_state(process.machine, process.core)
        self.checkpoints.check_process(process)
        if process.core.is_serving:
            self.chain.check_served_index(process.machine, process.core.applied_index)

    def _record_proposals(self, machine, entries):
        world = self._world
        for entry in entries:
            if (entry.index, entry.term) not in self._proposals:
                self._proposals[entry.index, entry.term] = world.now_ms, self.clock.get_allowance()
                if isinstance(entry.payload, bytes) and b"submit_turn" in entry.payload:
                    world.notify_moment("submission_proposed", machine)
                if isinstance(entry.payload, bytes) and machine.process.core.proposer is not None:
                    self._check_predecessors(machine.process.node, entry)

    def _check_predecessors(self, node, entry):
        """A restart takes `entry` as proof that each strict barrier before it is committed."""
        for earlier in node.get_entries(min(node.commit_index + 1, entry.index), entry.index):
            if not isinstance(earlier.payload, bytes):
                continue
            if is_strict_barrier(earlier.payload):
                raise ViolationError("overtaken_barrier", f"{entry.index} after {earlier.index}")
            if b"turn_submitted" in earlier.payload and b"report_gate" in entry.payload:
                self._world.record_event("pipelined", "verdict", entry.index)
            elif b"turn_assigned" in earlier.payload and b"submit_turn" in entry.payload:
                self._world.record_event("pipelined", "submission", entry.index)

    def _check_new_entry(self, process, entry):
        world = self._world
        [log_entry] = process.node.get_entries(entry.index, entry.index + 1)
        proposed_ms, allowance_ms = self._proposals[entry.index, log_entry.term]
        self.retention.record_entry(entry)
        self.durability.check_entry(entry, log_entry.term, proposed_ms)
        self.checkpoints.record_entry(entry)
        if isinstance(log_entry.payload, bytes):
            self.clock.check_entry(entry, allowance_ms)
        for event in entry.events:
            self.lineage.check_event(event, entry)
            self.deferrals.check_event(event, entry.time_ms)
            self.slots.check_event(event, entry, log_entry.term)
            self.windows.check_event(event, proposed_ms, world.now_ms)
            if not isinstance(event, events.Transfer | events.RequestApplied):
                world.publish_event(process.machine, event)
        if entry.events:
            self.settlement.check_entry(entry)
            if process.core.is_serving and process.core.applied_index == entry.index:
                state = process.core.get_ledger().state
                self.settlement.check_books(state.balances.compute_books())
