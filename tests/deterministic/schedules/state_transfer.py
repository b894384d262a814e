"""The mixed faults, while every replica that lacks a few entries asks for a state transfer.

It runs the production trigger, pause and log write. The downloads of `TransferReceiver` are steps
that any fault can interrupt, and a source can have deleted a blob since its snapshot.
"""

import sys
from dataclasses import replace
from unittest.mock import patch

import msgspec

from mirelay.consensus.log import LogWrite
from mirelay.consensus.log_transfer import create_transfer_write
from mirelay.replica import append_filter
from tests.deterministic.machine import SnapshotFile
from tests.deterministic.simulator import Simulation
from tests.deterministic.snapshots import LogPrefixReader, SnapshotHost

POLL_INTERVAL_MS = 30
RETRY_DELAY_MS = 400


class Schedule(Simulation):
    def run_phases(self, fault_name=None):
        self._receivers = {}  # By process.
        self._poll_processes()
        min_count = self.world.random.choice([2, 6, 20])
        with patch.object(append_filter, "MIN_TRANSFER_ENTRY_COUNT", min_count):
            super().run_phases(fault_name)

    def _poll_processes(self):
        for machine in self.world.all_machines:
            if (process := machine.process) and process not in self._receivers:
                self._receivers[process] = receiver = Receiver(self.world, process)
                process.schedule_step(0, receiver.wait_for_request)
        self.world.schedule_event(POLL_INTERVAL_MS, self._poll_processes)


class Receiver:
    def __init__(self, world, process):
        self._world, self._process, self._machine = world, process, process.machine
        self._filter = process.core.append_filter

    def wait_for_request(self):
        node, self._filter.is_transfer_enabled = self._process.node, True
        is_due = self._filter.transfer_index is not None and node.durable_index == node.last_index
        step = self._download_state if is_due else self.wait_for_request
        self._process.schedule_step(POLL_INTERVAL_MS, step)

    def _list_sources(self):
        world, peers = self._world, self._process.core.peers
        return [
            machine
            for machine in world.all_machines
            if machine is not self._machine
            and machine.process
            and not machine.process.is_paused
            and peers.is_current(machine.identity)
            and world.are_connected(self._machine, machine)
        ]

    def _download_state(self):
        world, sources = self._world, self._list_sources()
        leaders = [item for item in sources if item.identity.index == self._process.node.leader_id]
        for source in world.random.sample(sources, len(sources)):
            snapshot = SnapshotFile(source.snapshot.values)
            state = SnapshotHost(world, replace(source, snapshot=snapshot)).restored_state
            if state is None or (index := state.ledger_state.index) < self._filter.transfer_index:
                world.record_event("transfer", "stale_source", source)
                continue
            prefix = LogPrefixReader(source.log).find_committed_prefix(index)
            if leaders and LogPrefixReader(leaders[0].log).has_prefix(prefix):
                entries = source.log.get_entries(1, index + 1, sys.maxsize)
                blobs = [name.blob for name in state.retention.iterate_names(world.genesis)]
                delay_ms = world.random.choice([10, 300, 2000])
                self._process.schedule_step(delay_ms, self._install_files, snapshot, entries, blobs)
                return
        self._retry_later()

    def _install_files(self, snapshot, entries, blobs):
        world, machine, sources = self._world, self._machine, self._list_sources()
        last_index = min(machine.log.get_last_index(), len(entries))
        is_prefix = machine.log.get_entries(1, last_index + 1, sys.maxsize) == entries[:last_index]
        assert is_prefix, "The log has changed during the transfer."
        if not sources or machine.is_disk_full:
            self._retry_later()
            return
        world.record_event("transfer", "active" if self._process.node.is_active else "recovering")
        world.stop_machine(machine)
        source_blobs = world.random.choice(sources).get_intact_blobs()
        for blob in blobs:
            if blob.hash in source_blobs:
                machine.blob_sizes.setdefault(blob.hash, blob.size_bytes)
            else:
                world.record_event("transfer", "absent_blob", machine)
        hard_state = machine.log.load_hard_state()
        if new_entries := entries[last_index:]:
            arguments = machine.identity.index, hard_state, new_entries, len(entries)
            write = create_transfer_write(
                *arguments, lambda: setattr(machine, "write_counter", None)
            )
        else:
            world.record_event("transfer", "only_state", machine)
            index = max(hard_state.commit_index, len(entries))
            write = LogWrite(msgspec.structs.replace(hard_state, commit_index=index), ())
        machine.log.write(write)
        machine.snapshot = snapshot
        world.start_machine(machine)

    def _retry_later(self):
        self._world.record_event("transfer", "failed", self._machine)
        self._filter.is_transfer_enabled, self._filter.transfer_index = False, None
        self._process.schedule_step(RETRY_DELAY_MS, self.wait_for_request)
