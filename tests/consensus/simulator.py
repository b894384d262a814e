"""Seeded random fault schedules, followed by a phase that requires progress.

Run many seeds with `python -m tests.consensus.simulator --seed-count 20000 --jobs 8`.
`--schedule NAME` runs `Schedule`, a subclass of `Simulation`, from `schedules/NAME.py` instead.
"""

import itertools
import multiprocessing
import pkgutil
import sys
from collections import Counter
from functools import partial
from unittest.mock import patch

import click

from mirelay.consensus.errors import InvariantError
from mirelay.consensus.node import RaftNode
from tests.consensus.checker import ViolationError
from tests.consensus.cluster import BLOB_PREFIX, Cluster, needs_blob
from tests.consensus.mutants import MUTANTS

FAULT_PHASE_MS = 16_000
HEALING_TIMEOUT_MS = 20_000
ELECTION_TIMEOUT_MS = 300


class Simulation:
    """The seed also selects the cluster size, the network's quality and the mix of faults."""

    def __init__(self, seed, node_type=RaftNode, replica_count=None):
        self.cluster = cluster = Cluster(
            replica_count or (1 if seed % 50 == 49 else (3, 5)[seed % 2]),
            seed=seed,
            node_type=node_type,
            tick_interval_ms=50,
            election_timeout_ms=ELECTION_TIMEOUT_MS,
        )
        self.random = random = cluster.random
        self._loss_probability = random.choice([0, 0.02, 0.15])
        self._late_probability = random.choice([0, 0.01, 0.1])
        self._max_delay_ms = random.choice([2, 20, 80])
        self._mean_fault_gap_ms = random.choice([60, 150, 400])
        self._faults = {
            self.inject_partition: 4,
            self.inject_one_way_partition: 2,
            self.inject_pause: 1,
            self.inject_crash: 3,
            self.inject_power_loss: 0.5,
            self.inject_disk_loss: 4,
            self.inject_blob_loss: 1,
            self.inject_slow_io: 1,
            self.take_backup: 2,
            self.inject_leader_changes: 2,
            self.inject_transfer: 3,
            self.heal_network: 3,
            self.allow_recovery: 3,
        }
        self._weights = [weight * random.choice([0.02, 1, 2]) for weight in self._faults.values()]
        self._backups = [[None, machine.store.copy()] for machine in cluster.machines]
        self._payload_ids = itertools.count()
        cluster.get_delays = self._draw_delays

    def run_phases(self):
        cluster, random = self.cluster, self.random
        self.allow_recovery(0)
        while cluster.now_ms < FAULT_PHASE_MS:
            for _ in range(3):
                cluster.run_for(round(random.expovariate(3 / self._mean_fault_gap_ms)))
                self._propose_payloads()
            [fault] = random.choices(list(self._faults), self._weights)
            fault(self._draw_replica_id())
        self._require_progress()
        cluster.statistics["committed_entries"] = len(cluster.checker.history)
        cluster.statistics["leaders"] = len(cluster.checker.leaders)
        cluster.statistics["transfer_campaigns"] = len(cluster.checker.transfer_terms)
        return cluster.statistics

    def inject_partition(self, replica_id):
        replica_ids = set(self.cluster.replica_ids)
        group = {replica_id} | {other for other in replica_ids if self.random.random() < 0.25}
        self.cluster.set_partition(group, replica_ids - group)
        self.cluster.statistics["partitions"] += 1

    def inject_one_way_partition(self, _replica_id):
        links = itertools.permutations(self.cluster.replica_ids, 2)
        self.cluster.blocked_links = {link for link in links if self.random.random() < 0.3}
        self.cluster.statistics["one_way_partitions"] += 1

    def inject_pause(self, replica_id):
        if process := self.cluster.processes[replica_id]:
            process.resume_ms = self.cluster.now_ms + self.random.randrange(1500)
            self.cluster.statistics["pauses"] += 1

    def inject_crash(self, replica_id):
        self.cluster.stop_replica(replica_id, is_reboot=self.random.random() < 0.25)
        self._schedule_start(replica_id)
        self.cluster.statistics["crashes"] += 1

    def inject_power_loss(self, _replica_id):
        for replica_id in self.cluster.replica_ids:
            self.cluster.stop_replica(replica_id, is_reboot=True)
            self._schedule_start(replica_id)
        self.cluster.statistics["cluster_restarts"] += 1

    def inject_disk_loss(self, replica_id):
        cluster = self.cluster
        if not self._can_lose_disk(replica_id):
            return
        # A restore sometimes uses the backup of another replica.
        owner_id = replica_id if self.random.random() < 0.9 else self._draw_replica_id()
        if self.random.random() < 0.3:
            cluster.machines[replica_id].blobs.clear()
        cluster.replace_disk(replica_id, self.random.choice(self._backups[owner_id]))
        cluster.statistics["old_or_empty_disks"] += 1

    def inject_blob_loss(self, replica_id):
        process = self.cluster.processes[replica_id]
        if process and process.node.last_index:
            index = self.random.randint(1, process.node.last_index)
            entries = process.node.get_entries(index, process.node.last_index + 1)
            if entry := next(filter(needs_blob, entries), None):
                process.machine.blobs.discard(entry.payload)
                process.run_step(process.update_limit)
                self.cluster.statistics["lost_blobs"] += 1

    def inject_slow_io(self, replica_id):
        machine = self.cluster.machines[replica_id]
        machine.write_delay_ms = self.random.choice([1, 30, 250])
        machine.fetch_delay_ms = self.random.choice([1, 100, 800])

    def take_backup(self, replica_id):
        self._backups[replica_id].append(self.cluster.machines[replica_id].store.copy())

    def inject_leader_changes(self, _replica_id):
        """Cut off successive leaders early in their terms, which leaves divergent logs."""
        cluster = self.cluster
        for _ in range(4):
            leaders = [p for p in cluster.get_running_processes() if p.node.is_leader]
            if leaders:
                self.inject_partition(max(leaders, key=lambda p: p.node.term).replica_id)
                self._propose_payloads()
            self._wait_for_new_leader()
            cluster.run_for(self.random.choice([0, self.random.randint(0, 4 * self._max_delay_ms)]))

    def inject_transfer(self, _replica_id):
        """The successor may be in any state, and proposals and faults continue meanwhile."""
        for process in self.cluster.get_running_processes():
            if process.node.is_leader and (peer_ids := process.node.peer_ids):
                process.run_step(process.transfer_leadership, self.random.choice(peer_ids))
                self.cluster.statistics["transfers"] += 1

    def heal_network(self, _replica_id):
        self.cluster.heal_network()

    def allow_recovery(self, _replica_id):
        """Without this, most schedules spend the whole fault phase with no quorum."""
        self.cluster.heal_network()
        self._run_while(lambda: not self.cluster.has_converged())

    def _can_lose_disk(self, replica_id):
        return len(self.cluster.damaged_ids | {replica_id}) < self.cluster.checker.majority

    def _wait_for_new_leader(self):
        leaders = self.cluster.checker.leaders
        leader_count = len(leaders)
        self._run_while(lambda: len(leaders) == leader_count)

    def _run_while(self, predicate):
        deadline_ms = self.cluster.now_ms + 4 * ELECTION_TIMEOUT_MS
        while predicate() and self.cluster.now_ms < deadline_ms:
            self.cluster.run_for(self._max_delay_ms // 2)

    def _schedule_start(self, replica_id):
        delay_ms = self.random.choice([0, 50, 1000])
        self.cluster.schedule_event(delay_ms, self.cluster.start_replica, replica_id)

    def _draw_replica_id(self):
        leader = self.cluster.find_ready_leader()
        if leader and self.random.random() < 0.25:
            return leader.replica_id
        return self.random.choice(self.cluster.replica_ids)

    def _draw_delays(self, _message):
        random = self.random
        delays = []
        if random.random() >= self._loss_probability:
            delays.append(1 + int(random.random() * self._max_delay_ms))
        if random.random() < self._late_probability:
            delays.append(random.randrange(2000))
        return delays

    def _propose_payloads(self):
        for process in self.cluster.get_running_processes():
            if process.node.is_leader and process.resume_ms <= self.cluster.now_ms:
                prefix = BLOB_PREFIX if self.random.random() < 0.2 else b"data"
                payload = b"%s %d" % (prefix, next(self._payload_ids))
                self.cluster.propose_payload(process.replica_id, payload)

    def _require_progress(self):
        """Heal, then require a new commit and the whole committed history on every disk."""
        cluster, history = self.cluster, self.cluster.checker.history
        cluster.heal_network()
        self._loss_probability = self._late_probability = 0
        for replica_id, machine in enumerate(cluster.machines):
            machine.write_delay_ms = machine.fetch_delay_ms = 1
            cluster.start_replica(replica_id)

        def has_progressed():
            if not cluster.has_converged() or cluster.find_ready_leader().node.is_transferring:
                return False
            if not any(entry.payload == b"final" for entry in history):
                cluster.propose_payload(cluster.find_ready_leader().replica_id, b"final")
                return False
            return not any(machine.store.outstanding_write for machine in cluster.machines)

        cluster.run_until(has_progressed, HEALING_TIMEOUT_MS, step_ms=50)
        for replica_id in cluster.checker.configurations[-1].voter_ids:
            if (
                cluster.machines[replica_id].store.get_entries(1, len(history) + 1, sys.maxsize)
                != history
            ):
                raise ViolationError("lost_entry", f"disk {replica_id} differs from the history")


def run_seed(seed, node_type=RaftNode, schedule=None):
    """Return `seed`, the kind of violation or None, its description, and the statistics."""
    simulation_type = Simulation
    if schedule:
        simulation_type = pkgutil.resolve_name(f"tests.consensus.schedules.{schedule}:Schedule")
    try:
        with patch("mirelay.consensus.leader.MAX_BATCH_ENTRIES", (1, 3, 64)[seed % 3]):
            return seed, None, "", simulation_type(seed, node_type).run_phases()
    except ViolationError as error:
        return seed, error.kind, str(error), Counter()
    except InvariantError as error:
        return seed, "invariant", str(error), Counter()
    except Exception as error:
        error.add_note(f"simulation seed: {seed}")
        raise


@click.command()
@click.option("--first-seed", default=0, show_default=True)
@click.option("--seed-count", default=1000, show_default=True)
@click.option("--jobs", default=1, show_default=True, help="Number of worker processes.")
@click.option("--mutant", type=click.Choice(list(MUTANTS)), help="Run a defective node instead.")
@click.option("--schedule", help="Name of a module in tests/consensus/schedules.")
def run_seeds(first_seed, seed_count, jobs, mutant, schedule):
    """Simulate a range of seeds, and print each one that fails."""
    totals, failures = Counter(), Counter()
    simulate = partial(run_seed, node_type=MUTANTS.get(mutant, RaftNode), schedule=schedule)
    with multiprocessing.Pool(jobs) as pool:
        seeds = range(first_seed, first_seed + seed_count)
        for seed, kind, description, statistics in pool.imap(simulate, seeds, chunksize=10):
            totals += statistics
            if kind:
                failures[kind] += 1
                click.echo(f"seed {seed} failed: {description}")
    click.echo(", ".join(f"{name} {count}" for name, count in sorted(totals.items())))
    click.echo(f"{failures.total()} of {seed_count} seeds failed {dict(failures)}")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    run_seeds()
