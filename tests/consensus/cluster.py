"""A deterministic cluster: production nodes on a simulated clock, network and disk."""

import copy
import heapq
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from mirelay.consensus.configuration import ConfigurationHistory, find_configuration_loss
from mirelay.consensus.errors import RollbackError
from mirelay.consensus.log import LogLoss, LogWrite, WriteId, create_genesis_write
from mirelay.consensus.messages import AppendRequest, TransferRequest
from mirelay.consensus.node import RaftConfig, RaftNode
from mirelay.consensus.write_counter import is_state_current
from tests.consensus.checker import Checker, GuardedLogStore, ViolationError, read_entries
from tests.consensus.configurations import read_configuration

GENESIS_WRITE = create_genesis_write(b"genesis")
BLOB_PREFIX = b"blob"
MAX_EVENT_COUNT = 500_000
RESTORE_DURATION_MS = 3000  # The shortest one that docs/consensus.md covers.


def needs_blob(entry):
    return isinstance(entry.payload, bytes) and entry.payload.startswith(BLOB_PREFIX)


@dataclass
class Machine:
    """What outlives a process. `counter` is the write counter, which a reboot clears."""

    store: GuardedLogStore = field(default_factory=GuardedLogStore)
    blobs: set[bytes] = field(default_factory=set)
    counter: WriteId | None = None
    clock: tuple[int, int] | None = None  # Its id and offset, which last as long as `counter`.
    peer_clocks: dict = field(default_factory=dict)  # They last as long as `clock`.
    write_delay_ms: int = 1
    fetch_delay_ms: int = 1
    log_loss: LogLoss | None = None
    # The index and term of the last committed configuration, kept outside the data directory.
    configuration_record: tuple[int, int] = (0, 0)
    is_disk_frozen: bool = False  # No log write completes.


class Process:
    """The host of one node, which meets the obligations of a real replica."""

    def __init__(self, cluster, replica_id, *, is_restored):
        self.cluster, self.replica_id = cluster, replica_id
        self.machine = machine = cluster.machines[replica_id]
        self.boot_nonce = cluster.random.getrandbits(64)
        self.limit = None
        self.resume_ms = 0
        clock_offset_ms = cluster.random.randrange(100_000)
        self._fetching = set()
        self._recorded_index = machine.configuration_record[0]
        self._transfer_deadline_ms = 0
        hard_state = machine.store.load_hard_state()
        configurations = ConfigurationHistory(cluster.checker.configurations[0], read_configuration)
        configurations.record_log(machine.store, 1)
        configuration_loss = find_configuration_loss(machine.store, *machine.configuration_record)
        is_trusted = is_state_current(hard_state, machine.counter) and not configuration_loss
        if not is_trusted:
            machine.counter = None
        if not is_trusted or machine.clock is None:
            machine.clock, machine.peer_clocks = (self.boot_nonce, clock_offset_ms), {}
        clock_id, self._clock_offset_ms = machine.clock
        cluster.statistics["trusted_starts" if is_trusted else "recovering_starts"] += 1
        self._config = RaftConfig(replica_id, len(cluster.machines), **cluster.config)
        self.node = cluster.node_type(
            self._config,
            machine.store,
            hard_state,
            boot_nonce=self.boot_nonce,
            is_disk_trusted=is_trusted,
            random=cluster.random,
            now_ms=self.now_ms,
            log_loss=machine.log_loss or configuration_loss,
            configurations=configurations,
            clock_id=clock_id,
            is_restored=is_restored,
            get_wall_time_ms=lambda: cluster.get_wall_time_ms(),
        )
        self.node.peer_clocks.restore_samples(machine.peer_clocks)
        self.update_limit()
        self._schedule_step(cluster.random.randrange(cluster.tick_interval_ms), self._handle_tick)

    @property
    def now_ms(self):
        return self.cluster.now_ms + self._clock_offset_ms

    def run_step(self, action, *arguments):
        """Run `action` and its effects, unless the process has ended. A pause defers it."""
        cluster, node = self.cluster, self.node
        if cluster.processes[self.replica_id] is not self:
            return None
        if cluster.now_ms < self.resume_ms:
            return self._schedule_step(self.resume_ms - cluster.now_ms, action, *arguments)
        try:
            result = action(*arguments)
        except RollbackError as error:
            if self.replica_id not in cluster.rolled_back_ids:
                raise ViolationError("false_rollback", str(error)) from error
            cluster.rolled_back_ids.remove(self.replica_id)
            cluster.damaged_ids.add(self.replica_id)
            cluster.statistics["detected_rollbacks"] += 1
            cluster.stop_replica(self.replica_id, is_reboot=True)
            if write := node.create_rollback_write():
                self.machine.store.write(write)
            return cluster.start_replica(self.replica_id)
        if write := node.take_write():
            self.machine.store.outstanding_write = write
            delay_ms = self.machine.write_delay_ms
            self._schedule_step(cluster.random.randint(delay_ms // 2, delay_ms), self._finish_write)
        if node.is_active:
            self.machine.counter = node.durable_hard_state.write_id
            self.machine.log_loss = None
            if samples := node.peer_clocks.take_samples(self.now_ms):
                self.machine.peer_clocks = samples
            cluster.damaged_ids.discard(self.replica_id)
            index = node.get_configuration(node.commit_index).index
            if index > self._recorded_index:
                self._recorded_index, term = index, node.get_entries(index, index + 1)[0].term
                self._schedule_step(self.machine.write_delay_ms, self._save_record, index, term)
        else:
            self.machine.counter = None
        messages = node.take_messages()
        cluster.checker.check_process(self, messages)
        for message in messages:
            cluster.send_message(message)
        return result

    def receive_message(self, message):
        self.cluster.checker.record_delivery(message)
        entries = message.entries if isinstance(message, AppendRequest) else ()
        if missing := self._find_missing_blobs(entries):
            self.cluster.statistics["cut_appends"] += 1
            self._fetch_blobs(missing)
            if self.cluster.is_blob_available(missing[0].payload):
                self._schedule_step(self.machine.fetch_delay_ms, self.receive_message, message)
            prefix = entries[: missing[0].index - entries[0].index]
            message = msgspec.structs.replace(message, entries=prefix)
        previous_term = self.node.term
        self.node.receive(message, self.now_ms)
        if isinstance(message, TransferRequest):
            self.cluster.checker.check_transfer(message, previous_term, self.node)
        if entries and self.limit is not None:
            self.update_limit()

    def take_snapshot(self):
        """Return a function that resumes this process with its present memory, clock and disk."""
        cluster, snapshot_ms = self.cluster, self.now_ms
        process = copy.deepcopy(self, {id(cluster): cluster, id(cluster.random): cluster.random})
        if leader := process.node._leader:  # `deepcopy` shares a function's cache.
            leader._compute_digest = process.node._state.log.compute_digest

        def restore_snapshot():
            cluster.stop_replica(self.replica_id)
            cluster.run_for(RESTORE_DURATION_MS)
            machine = cluster.machines[self.replica_id] = process.machine
            cluster.processes[self.replica_id] = process
            cluster.rolled_back_ids.add(self.replica_id)
            cluster.checker.record_rollback(process)
            process._clock_offset_ms, process._fetching = snapshot_ms - cluster.now_ms, set()
            machine.clock = (machine.clock[0], process._clock_offset_ms)
            process._schedule_step(0, process._handle_tick)
            if machine.store.outstanding_write:
                process._schedule_step(0, process._finish_write)

        return restore_snapshot

    def record_transfer_deadline(self):
        self._transfer_deadline_ms = self.now_ms + 3 * self._config.election_timeout_ms

    def transfer_leadership(self, successor_id):
        self.record_transfer_deadline()
        self.node.transfer_leadership(successor_id)

    def update_limit(self):
        missing = self._find_missing_blobs(read_entries(self.node, 1, self.node.last_index + 1))
        self.limit = missing[0].index - 1 if missing else None
        self.node.set_acknowledgment_limit(self.limit)
        self._fetch_blobs(missing)

    def _save_record(self, index, term):
        self.machine.configuration_record = max(self.machine.configuration_record, (index, term))

    def _find_missing_blobs(self, entries):
        blobs = self.machine.blobs
        return [entry for entry in entries if needs_blob(entry) and entry.payload not in blobs]

    def _fetch_blobs(self, entries):
        if payloads := {entry.payload for entry in entries} - self._fetching:
            self._fetching |= payloads
            self._schedule_step(self.machine.fetch_delay_ms, self._store_blobs, payloads)

    def _store_blobs(self, payloads):
        self._fetching -= payloads
        self.machine.blobs |= set(filter(self.cluster.is_blob_available, payloads))
        if self.limit is not None:
            self.update_limit()

    def _handle_tick(self):
        if self.replica_id not in self.cluster.timerless_ids:
            self.node.tick(self.now_ms)
            if self.node.is_transferring and self.now_ms >= self._transfer_deadline_ms:
                raise ViolationError("endless_transfer", f"replica {self.replica_id}")
        self._schedule_step(self.cluster.tick_interval_ms, self._handle_tick)

    def _finish_write(self):
        if self.machine.is_disk_frozen:
            self._schedule_step(self.cluster.tick_interval_ms, self._finish_write)
            return
        self.cluster.apply_write(self.replica_id)
        self.node.complete_write()

    def _schedule_step(self, delay_ms, action, *arguments):
        self.cluster.schedule_event(delay_ms, self.run_step, action, *arguments)


class Cluster:
    """All replicas start RECOVERING on the genesis log. `config` goes to `RaftConfig`."""

    def __init__(self, replica_count, *, seed=0, node_type=RaftNode, tick_interval_ms=20, **config):
        self.random = random.Random(seed)
        self.node_type, self.tick_interval_ms, self.config = node_type, tick_interval_ms, config
        self.now_ms = 0
        self.statistics = Counter()
        self.checker = Checker(replica_count, GENESIS_WRITE.entries[0])
        self.replica_ids = range(replica_count)
        # Replicas that have lost disk state and have not been ACTIVE since.
        self.damaged_ids = set()
        self.rolled_back_ids = set()  # Restored with their memory, and unaware of it.
        # Replicas that get no ticks, so that a directed test controls who times out.
        self.timerless_ids = set()
        self.blocked_links = set()
        # Maps a message to the delay of each delivered copy.
        self.get_delays = lambda message: [1]
        self.is_blob_available = lambda payload: True
        self.get_wall_time_ms = lambda: self.now_ms
        self.machines = [Machine() for _ in self.replica_ids]
        self.processes = [None] * replica_count
        self._events = []
        self._event_ids = itertools.count()
        for replica_id in self.replica_ids:
            self.machines[replica_id].store.write(GENESIS_WRITE)
            self.start_replica(replica_id)

    def add_replica(self):
        """Start a replica with the next id on an empty disk, and return that id."""
        replica_id = len(self.machines)
        self.machines.append(Machine())
        self.processes.append(None)
        self.replica_ids = range(replica_id + 1)
        self.damaged_ids.add(replica_id)
        self.start_replica(replica_id)
        return replica_id

    def get_node(self, replica_id):
        return self.processes[replica_id].node

    def get_running_processes(self):
        return [process for process in self.processes if process]

    def schedule_event(self, delay_ms, action, *arguments):
        event_id = next(self._event_ids)
        if event_id > MAX_EVENT_COUNT:
            raise ViolationError("hot_loop", f"{event_id} events in {self.now_ms} ms")
        heapq.heappush(self._events, (self.now_ms + delay_ms, event_id, action, arguments))

    def run_for(self, duration_ms):
        end_ms, events = self.now_ms + duration_ms, self._events
        while events and events[0][0] <= end_ms:
            self.now_ms, _, action, arguments = heapq.heappop(events)
            action(*arguments)
        self.now_ms = end_ms

    def run_until(self, predicate, timeout_ms=30_000, step_ms=1):
        deadline_ms = self.now_ms + timeout_ms
        while not (result := predicate()):
            if self.now_ms >= deadline_ms:
                raise ViolationError("no_progress", f"condition is false after {timeout_ms} ms")
            self.run_for(step_ms)
        return result

    def find_ready_leader(self):
        leaders = [p for p in self.get_running_processes() if p.node.is_ready_leader]
        return max(leaders, key=lambda process: process.node.term, default=None)

    def has_converged(self):
        """Whether all running members are ACTIVE and have committed the leader's whole log."""
        leader = self.find_ready_leader()
        return leader is not None and all(
            process.node.is_active and process.node.commit_index == leader.node.last_index
            for process in self.get_running_processes()
            if process.replica_id in leader.node.configuration.voter_ids
            or process.replica_id == leader.node.configuration.learner_id
        )

    def wait_for_convergence(self):
        """Return the id of the leader."""
        self.run_until(self.has_converged)
        return self.find_ready_leader().replica_id

    def propose_payload(self, replica_id, payload):
        process = self.processes[replica_id]
        process.machine.blobs.add(payload)
        return process.run_step(process.node.propose, payload)

    def send_message(self, message):
        self.statistics["messages"] += 1
        if (message.source, message.target) not in self.blocked_links:
            for delay_ms in self.get_delays(message):
                self.schedule_event(delay_ms, self._deliver_message, message)

    def set_partition(self, *groups):
        """Allow messages only between replicas that share a group."""
        self.blocked_links = set(itertools.permutations(self.replica_ids, 2))
        for group in groups:
            self.blocked_links -= set(itertools.permutations(group, 2))

    def exchange_clocks(self):
        """Do what the health reports of real replicas do."""
        for source, target in itertools.permutations(self.get_running_processes(), 2):
            clocks = source.node.peer_clocks.create_clocks(target.replica_id, source.now_ms)
            target.node.peer_clocks.check_clocks(source.replica_id, clocks, target.now_ms)

    def heal_network(self):
        self.blocked_links = set()

    def apply_write(self, replica_id):
        store = self.machines[replica_id].store
        write, store.outstanding_write = store.outstanding_write, None
        store.write(write)
        self.checker.record_write(replica_id, write)

    def stop_replica(self, replica_id, *, is_reboot=False):
        """Kill the process. Its outstanding write is either complete or lost."""
        machine = self.machines[replica_id]
        self.processes[replica_id] = None
        if machine.store.outstanding_write and self.random.random() < 0.5:
            self.apply_write(replica_id)
        elif machine.store.outstanding_write:
            machine.store.outstanding_write = None
            self.statistics["lost_writes"] += 1
        if is_reboot:
            machine.counter = None

    def start_replica(self, replica_id, *, is_restored=False):
        if self.processes[replica_id] is None:
            self.processes[replica_id] = Process(self, replica_id, is_restored=is_restored)

    def replace_disk(self, replica_id, backup=None):
        """Restart the replica on a copy of `backup`, or on an empty disk."""
        self.stop_replica(replica_id)
        self.machines[replica_id].store = backup.copy() if backup else GuardedLogStore()
        self.damaged_ids.add(replica_id)
        if backup:  # That of another replica has entries that this one has never written.
            entries = backup.get_entries(1, backup.get_last_index() + 1, 1 << 60)
            self.checker.record_write(replica_id, LogWrite(backup.load_hard_state(), entries))
        self.start_replica(replica_id)

    def _deliver_message(self, message):
        if process := self.processes[message.target]:
            process.run_step(process.receive_message, message)
