"""The simulated clock, network and machines. The seed decides everything."""

import heapq
import itertools
import random
from collections import Counter

from mirelay.consensus.log import create_genesis_write
from mirelay.ledger.machine import create_genesis_entry
from mirelay.protocol import events
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity
from tests.deterministic.checkers.combined import Checker
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.machine import Machine
from tests.deterministic.network_definition import PARAMETERS, create_genesis
from tests.deterministic.process import Process

MAX_EVENT_COUNT = 2_000_000
# Delays are multiples of this, so that a process often handles several inputs in one step.
DELAY_UNIT_MS = 10


class World:
    def __init__(self, replica_count, seed=0, *, parameters=PARAMETERS, trace=None):
        self.random = random.Random(seed)
        # A separate generator, so that a seed has the same faults with any snapshot interval.
        self.snapshot_random = random.Random(f"snapshots {seed}")
        self.replica_count, self._trace = replica_count, trace
        self.genesis = create_genesis(replica_count, parameters)
        self.network_id = create_genesis_entry(self.genesis).hash
        self.now_ms = 0
        self.coverage = Counter()
        self.max_delay_units = 1
        self.loss_probability = self.duplicate_probability = 0.0
        self.submission_release_ms = 0  # Until then, the network delays every submission.
        self.blocked_links = set()  # (source machine, target machine)
        self.unreachable_machines = set()  # Cut off from clients.
        self.event_listeners = []
        self.moment_listeners = []
        self._events = []
        self._event_ids = itertools.count()
        self._peers = [Peer(f"replica-{index}-0") for index in range(replica_count)]
        self.generations = [[] for _ in self._peers]  # All machines of each replica id.
        self.checker = Checker(self)
        write = create_genesis_write(create_genesis_entry(self.genesis).body)
        for replica_id in range(replica_count):
            machine = self.add_machine(replica_id)
            machine.log.write(write)
            machine.blob_sizes = {blob.hash: blob.size_bytes for blob in self.genesis.blobs}

    @property
    def machines(self):
        """The newest machine of each replica id."""
        return [machines[-1] for machines in self.generations]

    @property
    def all_machines(self):
        return [machine for machines in self.generations for machine in machines]

    def find_leader(self):
        leaders = [m for m in self.all_machines if m.process and m.process.core.proposer]
        return max(leaders, key=lambda machine: machine.process.node.term, default=None)

    def create_name(self):
        """Return a unique identifier, for nonces and simulated content."""
        return f"n{next(self._event_ids)}"

    def record_event(self, category, name, detail=""):
        self.coverage[f"{category}.{name}"] += 1
        if self._trace:
            self._trace(f"{self.now_ms:6d} {category}.{name} {detail}")

    def publish_event(self, machine, event):
        """Announce a ledger event that `machine` was the first to apply."""
        if isinstance(event, events.TurnClosed):
            self.record_event("outcome", f"{event.outcome}.{event.reason_code}", event)
            self.coverage[f"reason.{event.reasons[0].code}"] += 1
        else:
            self.record_event("event", event.__struct_config__.tag, event)
        if isinstance(event, events.VersionAccepted):
            delay_ms = self.genesis.parameters.window_ms
            self.schedule_event(delay_ms, self.notify_moment, "window_closing", machine)
        for listener in self.event_listeners:
            listener(event)

    def notify_moment(self, moment, machine):
        for listener in self.moment_listeners:
            listener(moment, machine)

    def schedule_event(self, delay_ms, action, *arguments):
        heapq.heappush(
            self._events, (self.now_ms + delay_ms, next(self._event_ids), action, arguments)
        )

    def run_for(self, duration_ms):
        end_ms, queue = self.now_ms + duration_ms, self._events
        while queue and queue[0][0] <= end_ms:
            self.now_ms, event_id, action, arguments = heapq.heappop(queue)
            if event_id > MAX_EVENT_COUNT:
                raise ViolationError("busy_loop", f"{event_id} events in {self.now_ms} ms")
            action(*arguments)
        self.now_ms = end_ms

    def run_until(self, predicate, timeout_ms=30_000, step_ms=DELAY_UNIT_MS):
        deadline_ms = self.now_ms + timeout_ms
        while not (result := predicate()):
            if self.now_ms >= deadline_ms:
                name = predicate.__name__
                raise ViolationError("no_progress", f"{name} is false after {timeout_ms} ms")
            self.run_for(step_ms)
        return result

    def draw_delay(self):
        return DELAY_UNIT_MS * (1 + int(self.random.random() * self.max_delay_units))

    def draw_write_delay(self, machine):
        return int(machine.write_delay_ms * (0.5 + self.random.random() / 2))

    def add_machine(self, replica_id):
        generation = len(self.generations[replica_id])
        self._peers[replica_id] = Peer(f"replica-{replica_id}-{generation}", generation)
        machine = Machine(NodeIdentity("replica", replica_id, generation), list(self._peers))
        self.generations[replica_id].append(machine)
        return machine

    def start_machine(self, machine, *, is_override=False):
        if machine.process is None and not machine.is_retired:
            machine.process = Process(self, machine, is_override=is_override)
            self.checker.clock.update_majority()

    def stop_machine(self, machine, *, is_reboot=False):
        """Kill the process. Its outstanding write is either complete or lost."""
        process, machine.process = machine.process, None
        if process and process.outstanding_write:
            if self.random.random() < 0.5:
                process.apply_write()
            else:
                self.record_event("disk", "lost_write", machine)
        if is_reboot:
            machine.write_counter = None
        self.checker.clock.update_majority()

    def restart_machine(self, machine, *, delay_ms=0, is_reboot=False):
        self.stop_machine(machine, is_reboot=is_reboot)
        self.schedule_event(delay_ms, self.start_machine, machine)

    def pause_machine(self, machine, duration_ms):
        if machine.process:
            machine.process.resume_ms = max(machine.process.resume_ms, self.now_ms + duration_ms)
            self.checker.clock.update_majority()
            self.schedule_event(duration_ms, self.checker.clock.update_majority)

    def set_blocked_links(self, links):
        self.blocked_links = set(links)
        self.checker.clock.update_majority()

    def isolate_machines(self, machines):
        links = itertools.permutations(self.all_machines, 2)
        self.set_blocked_links(
            (source, target)
            for source, target in links
            if (source in machines) != (target in machines)
        )

    def are_connected(self, first, second):
        links = self.blocked_links
        return (first, second) not in links and (second, first) not in links

    def destroy_blobs(self, machine, blob_hashes):
        for blob_hash in blob_hashes:
            del machine.blob_sizes[blob_hash]
            machine.corrupt_hashes.discard(blob_hash)
            self.checker.durability.record_loss(machine.identity.index, blob_hash)

    def send_message(self, process, message):
        source, target = process.machine, self._resolve_peer(process, message.target)
        if target is None or (source, target) in self.blocked_links:
            return
        draw = self.random.random()
        if draw >= self.loss_probability:
            delay_ms = self.draw_delay() + source.send_delay_ms
            self.schedule_event(delay_ms, self._deliver_message, source, target, message)
        if draw > 1 - self.duplicate_probability:
            self.coverage["network.duplicate"] += 1
            delay_ms = self.random.randrange(2000)
            self.schedule_event(delay_ms, self._deliver_message, source, target, message)

    def announce_address(self, source):
        """Model the transport's handshake, from which a peer learns of a replacement."""
        replica_id = source.identity.index
        for target in self.all_machines:
            if target.process and target is not source and self.are_connected(source, target):
                peer = source.configured_peers[replica_id]
                if target.identity.index != replica_id:
                    target.process.core.peers.update_peer(replica_id, peer)

    def download_blob(self, process, blob):
        """Return whether a reachable peer has an intact copy of `blob`, and pass on releases."""
        for peer_id in process.core.peers.peer_ids:
            machine = self._resolve_peer(process, peer_id)
            if (
                machine is not None
                and (peer := machine.process) is not None
                and not (peer.is_paused or machine.is_disk_frozen or machine.is_port_blocked)
                and self.are_connected(process.machine, machine)
                and peer.core.peers.is_current(process.machine.identity)
            ):
                if peer.verify_blob(blob.hash):
                    return True
                core, release_index = process.core, peer.core.inventory.get_release_index(blob.hash)
                was_needed = core.is_blob_needed(blob)
                core.record_peer_release(peer_id, blob, release_index, process.now_ms)
                process.schedule_advance()
                if was_needed and not core.is_blob_needed(blob):
                    self.record_event("disk", "skipped_blob", process.machine)
                    break
        return False

    def _resolve_peer(self, process, peer_id):
        machines = self.generations[peer_id]
        generation = process.core.peers.get_peer(peer_id).generation
        return machines[generation] if generation < len(machines) else None

    def _deliver_message(self, source, target, message):
        if (process := target.process) is None:
            return
        if self.now_ms < process.resume_ms:
            process.schedule_step(0, process.receive_message, source.identity, message)
        else:
            process.receive_message(source.identity, message)
