"""The mixed faults, while leaders add and remove replicas. Removed ones may keep running."""

import contextlib
import itertools

from mirelay.consensus.messages import AppendRequest
from mirelay.protocol.errors import RequestError
from mirelay.protocol.events import MemberRemoved
from mirelay.protocol.network import MAX_REPLICA_COUNT, Role
from mirelay.replica.member_changes import plan_promotion, require_safe_removal
from tests.consensus.checker import ViolationError, read_entries
from tests.consensus.configurations import encode_change, read_configuration
from tests.consensus.simulator import Simulation

MAX_ID_COUNT = 12


class Schedule(Simulation):
    def __init__(self, seed, node_type):
        super().__init__(seed, node_type, replica_count=(1, 3, 4, 5)[seed % 4])
        self._faults |= {
            self.change_members: 10,
            self.inject_competing_changes: 3,
            self.inject_split_changes: 2,
            self.inject_isolated_old_disk: 1,
        }
        self._weights += list(self._faults.values())[-4:]
        # Consensus must be safe without the checks that keep the ledger available.
        self._is_removal_checked = self.random.random() < 0.5
        self._target_count = self.random.choice([1, 3, 5, MAX_REPLICA_COUNT])

    def run_phases(self):
        statistics = super().run_phases()
        configurations = self.cluster.checker.configurations
        for before, after in itertools.pairwise(len(item.voter_ids) for item in configurations):
            if before != after:
                statistics[f"changes_from_{before}_to_{after}"] += 1
        return statistics

    def change_members(self, replica_id):
        for process in self._list_leaders():
            voter_count = len(process.node.configuration.voter_ids)
            if voter_count == self._target_count:
                self._target_count = self.random.choice([1, 3, 5, MAX_REPLICA_COUNT])
            self._propose_change(process, replica_id, voter_count < self._target_count)

    def inject_competing_changes(self, _replica_id):
        """Successive leaders each change the voters at once, and reach only some of them."""
        cluster, random = self.cluster, self.random
        for _ in range(3):
            for process in self._list_leaders()[-1:]:
                peer_ids = process.node.peer_ids
                reached_ids = random.sample(peer_ids, min(len(peer_ids), random.choice([0, 1, 1])))
                group = {process.replica_id, *reached_ids}
                cluster.set_partition(group, set(cluster.replica_ids) - group)
                for _ in range(2):
                    other_ids = sorted(set(process.node.peer_ids) - group) or [process.replica_id]
                    self._propose_change(process, random.choice(other_ids), is_addition=False)
                cluster.run_for(random.choice([0, 4 * self._max_delay_ms]))
                self._propose_payloads()
                if not reached_ids:
                    cluster.set_partition(set(cluster.replica_ids) - group)
            self._wait_for_new_leader()

    def inject_split_changes(self, replica_id):
        """Two leaders each remove a voter of the other half, and then the halves are separated."""
        cluster, all_ids = self.cluster, set(self.cluster.replica_ids)
        self.allow_recovery(replica_id)
        if (leader := cluster.find_ready_leader()) is None or len(leader.node.peer_ids) < 3:
            return
        peer_ids = self.random.sample(leader.node.peer_ids, len(leader.node.peer_ids))
        half_ids = {leader.replica_id, *peer_ids[: len(peer_ids) // 2]}
        cluster.set_partition(all_ids - {leader.replica_id})
        if leader in self._list_leaders():
            self._propose_change(leader, peer_ids[-1], is_addition=False)
        cluster.get_delays = lambda message: (
            []
            if isinstance(message, AppendRequest) and message.target in half_ids
            else self._draw_delays(message)
        )
        self._wait_for_new_leader()
        for process in self._list_leaders():
            if process is not leader:
                self._propose_change(process, leader.replica_id, is_addition=False)
        cluster.run_for(4 * self._max_delay_ms)
        cluster.get_delays = self._draw_delays
        cluster.set_partition(half_ids, all_ids - half_ids)
        self._wait_for_new_leader()

    def inject_isolated_old_disk(self, _replica_id):
        """The first replicas return to their first disks, and reach only each other."""
        cluster = self.cluster
        first_ids = cluster.checker.configurations[0].voter_ids
        for replica_id in filter(self._can_lose_disk, first_ids):
            cluster.replace_disk(replica_id, self._backups[replica_id][1])
            cluster.statistics["old_or_empty_disks"] += 1
        cluster.set_partition(first_ids, set(cluster.replica_ids) - set(first_ids))
        self._wait_for_new_leader()

    def _list_leaders(self):
        processes = self.cluster.get_running_processes()
        leaders = [p for p in processes if p.node.is_leader and p.resume_ms <= self.cluster.now_ms]
        return sorted(leaders, key=lambda process: process.node.term)

    def _propose_change(self, process, replica_id, is_addition):
        cluster, node = self.cluster, process.node
        configuration = node.configuration
        if not node.can_change_configuration:
            return
        if configuration.learner_id is not None:
            if self.random.random() < 0.1:
                self._propose(process, "remove", configuration.learner_id)
        elif is_addition and len(cluster.machines) < MAX_ID_COUNT:
            learner_id = cluster.add_replica()
            self._backups.append([None])
            self._propose(process, "add", learner_id)
        elif not is_addition and node.peer_ids:
            if replica_id not in configuration.voter_ids:
                replica_id = self.random.choice(configuration.voter_ids)
            self._remove_voter(process, replica_id)

    def _remove_voter(self, process, replica_id):
        node = process.node
        with contextlib.suppress(RequestError):
            if replica_id == node.replica_id:
                self.cluster.statistics["leader_removal_requests"] += 1
                process.record_transfer_deadline()
            if self._is_removal_checked or replica_id == node.replica_id:
                require_safe_removal(node, [MemberRemoved(Role.REPLICA, replica_id)])
            self._propose(process, "remove", replica_id)

    def _propose(self, process, action, replica_id):
        payload = encode_change(action, replica_id, next(self._payload_ids))
        self.cluster.propose_payload(process.replica_id, payload)

    def _propose_payloads(self):
        for process in self._list_leaders():
            node = process.node
            for command in plan_promotion(node) if node.can_change_configuration else ():
                entries = read_entries(node, 2, node.configuration.index + 1)
                if not all(self.cluster.checker.has_stored(command.index, e) for e in entries):
                    raise ViolationError("early_promotion", f"replica {command.index}")
                self._propose(process, "promote", command.index)
        super()._propose_payloads()

    def _can_lose_disk(self, replica_id):
        """A voter counts as damaged until it has stored the last change (docs/consensus.md)."""
        cluster, checker = self.cluster, self.cluster.checker
        committed = checker.configurations[-1]
        change_entry = checker.history[max(committed.index, 1) - 1]
        damaged_ids, configurations = cluster.damaged_ids | {replica_id}, [committed]
        for index, machine in enumerate(cluster.machines):
            process, store = cluster.processes[index], machine.store.copy()
            entries = store.get_entries(1, store.get_last_index() + 1, 1 << 60)
            if change_entry not in entries:
                damaged_ids.add(index)
                continue
            if process is not None:
                entries = read_entries(process.node, 1, process.node.last_index + 1)
            configuration = committed
            for entry in entries[change_entry.index :]:  # A pending change may still commit.
                configurations.append(configuration := read_configuration(configuration, entry))
        return all(
            2 * len(damaged_ids.intersection(item.voter_ids)) < len(item.voter_ids)
            for item in set(configurations)
        )
