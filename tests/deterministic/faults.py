"""The fault injector. At most a minority of replicas has lost data and is not yet repaired."""

import itertools
from typing import NamedTuple

from mirelay.protocol import commands, events
from mirelay.protocol.network import Role
from mirelay.protocol.records import Archive
from tests.consensus.memory_log_store import MemoryLogStore
from tests.deterministic.machine import SnapshotFile
from tests.deterministic.network_definition import create_member

MOMENTS = (
    "blob_stored",
    "slot_changed",
    "submission_proposed",
    "acknowledged",
    "window_closing",
    "handover",
)


class Backup(NamedTuple):
    log: MemoryLogStore
    blob_sizes: dict[str, int]
    snapshot: SnapshotFile


class FaultInjector:
    """The seed selects the rate and the mix of faults. Half of them wait for a critical moment."""

    def __init__(self, world, operator, validators, fault_name=None):
        """`fault_name`, such as "planned_stop", replaces the mix."""
        self._world, self._random = world, world.random
        self._operator, self._validators = operator, validators
        weights = {
            self.inject_crash: 3,
            self.inject_reboot: 1,
            self.inject_planned_stop: 4,
            self.inject_slow_link: 2,
            self.inject_validator_outage: 1,
            self.inject_power_loss: 0.7,
            self.inject_pause: 2,
            self.inject_partition: 2,
            self.inject_one_way_partition: 1.5,
            self.inject_client_outage: 1.5,
            self.inject_lost_replies: 1,
            self.inject_old_disk: 1.5,
            self.inject_empty_disk: 1.5,
            self.inject_old_log: 1,
            self.inject_old_blobs: 1,
            self.inject_lost_blob: 1.5,
            self.inject_corrupt_blob: 1.5,
            self.inject_lost_blob_and_power: 0.5,
            self.inject_slow_disk: 1,
            self.inject_full_disk: 1,
            self.inject_replacement: 0.7,
            self.inject_validator_pause: 1,
            self.inject_revert: 0.3,
            self.inject_delayed_submissions: 3,
        }
        if fault_name:
            weights = {getattr(self, f"inject_{fault_name}"): 1}
        self._faults = list(weights)
        self._weights = [weight * self._random.choice([0.05, 1, 2]) for weight in weights.values()]
        self._mean_gap_ms = self._random.choice([400, 900, 2000])
        self._armed_faults = {}
        self._is_healed = False
        self._damaged_ids = set()
        self._replaced_machine = None  # Until the operator starts its successor.
        self._backups = [[] for _ in world.machines]
        self._take_backups()
        world.moment_listeners.append(self._handle_moment)
        world.event_listeners.append(self._archive_versions)

    def run_faults(self, duration_ms):
        world, random = self._world, self._random
        end_ms = world.now_ms + duration_ms
        while (gap_ms := int(random.expovariate(1 / self._mean_gap_ms))) < end_ms - world.now_ms:
            world.run_for(gap_ms)
            if random.random() < 0.3:
                self._take_backups()
            [fault] = random.choices(self._faults, self._weights)
            if random.random() < 0.5:
                self._armed_faults[random.choice(MOMENTS)] = fault
            else:
                leader = world.find_leader() if random.random() < 0.4 else None
                self._inject_fault(fault, leader or random.choice(world.machines))
        world.run_for(end_ms - world.now_ms)

    def heal_faults(self):
        """Undo everything except data loss. A replaced process keeps running."""
        world = self._world
        self._armed_faults.clear()
        self._is_healed = True
        world.set_blocked_links(())
        world.unreachable_machines.clear()
        for validator in self._validators:
            validator.unreachable_machines.clear()
        world.loss_probability = world.duplicate_probability = 0
        if (machine := self._replaced_machine) is not None:
            # Without a receipt, the successor may start only after the old process has ended.
            world.record_event("operator", "replacement_without_receipt", machine)
            machine.is_retired = True
            world.stop_machine(machine)
            self._start_successor(machine)
        for machine in world.all_machines:
            machine.write_delay_ms, machine.send_delay_ms, machine.is_disk_full = 0, 0, False
            machine.drops_replies = False
            world.start_machine(machine)

    def inject_crash(self, machine):
        self._world.restart_machine(machine, delay_ms=self._draw_downtime())

    def inject_reboot(self, machine):
        self._world.restart_machine(machine, delay_ms=self._draw_downtime(), is_reboot=True)

    def inject_planned_stop(self, machine):
        """The process ends at any stage of its handover, which another fault may interrupt."""
        machine = self._world.find_leader() or machine
        if machine.process:
            machine.process.schedule_step(0, machine.process.prepare_stop)
        self._armed_faults["handover"] = self._random.choice(
            [None, self.inject_pause, self.inject_leader_partition, self.inject_total_partition]
        )
        delay_ms = self._random.choice([20, 100, 500, 2500])
        self._world.schedule_event(delay_ms, self._inject_armed_fault, self.inject_crash, machine)

    def inject_slow_link(self, machine):
        machine = self._world.find_leader() or machine
        machine.send_delay_ms = self._random.choice([200, 400])
        self._world.schedule_event(2 * self._draw_duration(), setattr, machine, "send_delay_ms", 0)

    def inject_validator_outage(self, machine):
        duration_ms = 3 * self._draw_duration()
        for validator in self._validators:
            validator.unreachable_machines.add(machine)
            self._world.schedule_event(duration_ms, validator.unreachable_machines.discard, machine)

    def inject_power_loss(self, _machine):
        for machine in self._world.all_machines:
            self._world.restart_machine(machine, delay_ms=self._draw_downtime(), is_reboot=True)

    def inject_pause(self, machine):
        self._world.pause_machine(machine, self._draw_duration())

    def inject_partition(self, machine):
        world = self._world
        others = [other for other in world.all_machines if self._random.random() < 0.2]
        world.isolate_machines([machine, *others])
        world.schedule_event(self._draw_duration(), world.set_blocked_links, ())

    def inject_leader_partition(self, machine):
        self.inject_partition(self._world.find_leader() or machine)

    def inject_total_partition(self, _machine):
        world = self._world
        world.set_blocked_links(itertools.permutations(world.all_machines, 2))
        world.schedule_event(self._draw_duration(), world.set_blocked_links, ())

    def inject_one_way_partition(self, machine):
        world, side = self._world, self._random.randrange(2)
        links = itertools.permutations(world.all_machines, 2)
        world.set_blocked_links(
            link
            for link in links
            if self._random.random() < (0.8 if link[side] is machine else 0.1)
        )
        world.schedule_event(self._draw_duration(), world.set_blocked_links, ())

    def inject_client_outage(self, machine):
        machines = self._world.unreachable_machines
        machines.add(machine)
        self._world.schedule_event(self._draw_duration(), machines.discard, machine)

    def inject_lost_replies(self, machine):
        """Heartbeats still arrive, and the longest durations exceed `turn_timeout_ms`."""
        machine.drops_replies = True
        duration_ms = 2 * self._draw_duration()
        self._world.schedule_event(duration_ms, setattr, machine, "drops_replies", False)

    def inject_old_disk(self, machine):
        return self._replace_disk(machine, *self._draw_backup(machine))

    def inject_empty_disk(self, machine):
        return self._replace_disk(machine, MemoryLogStore(), {}, SnapshotFile())

    def inject_old_log(self, machine):
        return self._replace_disk(machine, log=self._draw_backup(machine).log)

    def inject_old_blobs(self, machine):
        return self._replace_disk(machine, blob_sizes=self._draw_backup(machine).blob_sizes)

    def inject_lost_blob(self, machine):
        """A reader finds the blob missing at once."""
        if (blob_hash := self._corrupt_blob(machine)) is None:
            return False
        if machine.process:
            machine.process.schedule_step(0, machine.process.verify_blob, blob_hash)
        return True

    def inject_corrupt_blob(self, machine):
        return self._corrupt_blob(machine) is not None

    def inject_lost_blob_and_power(self, machine):
        if self._corrupt_blob(machine) is None:
            return False
        return self.inject_power_loss(machine)

    def inject_slow_disk(self, machine):
        machine.write_delay_ms = self._random.choice([60, 300, 1500])
        self._world.schedule_event(self._draw_duration(), setattr, machine, "write_delay_ms", 0)

    def inject_full_disk(self, machine):
        machine.is_disk_full = True
        self._world.schedule_event(self._draw_duration(), setattr, machine, "is_disk_full", False)

    def inject_replacement(self, machine):
        if self._replaced_machine or not self._reserve_damage(machine):
            return False
        self._replaced_machine = machine
        member = create_member(
            Role.REPLICA, machine.identity.index, machine.identity.generation + 1
        )
        self._operator.send_request(
            commands.ReplaceMember(member), lambda _code: self._start_successor(machine)
        )
        return True

    def inject_validator_pause(self, _machine):
        for validator in self._random.sample(self._validators, self._random.randint(1, 2)):
            validator.resume_ms = self._world.now_ms + self._draw_duration()

    def inject_delayed_submissions(self, _machine):
        """Slots end meanwhile, so several members' submissions on one parent arrive together."""
        world = self._world
        delay_ms = int(self._random.uniform(1, 3) * world.genesis.parameters.slot_ms) + 600
        world.submission_release_ms = world.now_ms + delay_ms
        self._armed_faults["submission_proposed"] = self._random.choice(
            [None, self.inject_crash, self.inject_leader_partition, self.inject_planned_stop]
        )
        if self._random.random() < 0.2:
            self._armed_faults["slot_changed"] = self.inject_revert

    def inject_revert(self, _machine):
        version = self._random.randint(1, self._world.checker.lineage.head_version + 1)
        self._operator.send_request(commands.RevertVersion(version, ""))

    def _archive_versions(self, event):
        """The ledger must refuse the requests that include an open turn."""
        world = self._world
        if isinstance(event, events.TurnClosed) and self._random.random() < 0.3:
            version_count = max(world.checker.lineage.head_version - self._random.randrange(3), 1)
            archive = Archive("https://archive.invalid", version_count, "https://second.invalid")
            self._operator.send_request(commands.ArchiveVersions(archive, 0))

    def _handle_moment(self, moment, machine):
        if fault := self._armed_faults.pop(moment, None):
            self._world.record_event("moment", moment, machine)
            delay_ms = self._random.choice([0, 0, 10, 20])
            self._world.schedule_event(delay_ms, self._inject_armed_fault, fault, machine)

    def _inject_armed_fault(self, fault, machine):
        if not self._is_healed:
            self._inject_fault(fault, machine)

    def _inject_fault(self, fault, machine):
        """A fault returns False if it would exceed the tolerated data loss."""
        if fault(machine) is not False:
            self._world.record_event("fault", fault.__name__.removeprefix("inject_"), machine)

    def _draw_downtime(self):
        return self._random.choice([0, 0, 50, 300, 1500])

    def _draw_duration(self):
        """The longest durations exceed a lease and a challenge window."""
        return self._random.randrange(self._random.choice([700, 2000, 3500]))

    def _take_backups(self):
        for backups, machine in zip(self._backups, self._world.machines, strict=True):
            backups.append(Backup(machine.log.copy(), machine.get_intact_blobs(), machine.snapshot))

    def _draw_backup(self, machine):
        backup = self._random.choice(self._backups[machine.identity.index])
        return backup._replace(log=backup.log.copy())

    def _reserve_damage(self, machine):
        machines = self._world.machines
        self._damaged_ids = {
            index
            for index in self._damaged_ids
            if machines[index] is self._replaced_machine or not is_repaired(machines[index])
        }
        damaged_ids = self._damaged_ids | {machine.identity.index}
        if machine not in machines or len(damaged_ids) > len(machines) // 2:
            return False
        self._damaged_ids = damaged_ids
        return True

    def _replace_disk(self, machine, log=None, blob_sizes=None, snapshot=None):
        """Replace the given parts of the disk, and keep the others."""
        if not self._reserve_damage(machine):
            return False
        self._world.restart_machine(machine, delay_ms=self._draw_downtime())
        if log is not None:
            machine.log = log
        if snapshot is not None:
            machine.snapshot = snapshot
        if blob_sizes is not None:
            self._world.destroy_blobs(machine, list(machine.blob_sizes))
            machine.blob_sizes = dict(blob_sizes)
        return True

    def _corrupt_blob(self, machine):
        """Return the blob's hash. The newest blob is the likeliest to have no other copy."""
        if not machine.blob_sizes or not self._reserve_damage(machine):
            return None
        blob_hashes = list(machine.blob_sizes)
        blob_hash = self._random.choice([blob_hashes[-1], self._random.choice(blob_hashes)])
        machine.corrupt_hashes.add(blob_hash)
        return blob_hash

    def _start_successor(self, machine):
        if machine is self._replaced_machine:
            self._replaced_machine = None
            self._world.start_machine(self._world.add_machine(machine.identity.index))


def is_repaired(machine):
    process = machine.process
    return (
        process is not None
        and process.node.is_active
        and not machine.corrupt_hashes
        and not process.core.inventory.missing_blobs
    )
