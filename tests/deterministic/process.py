"""A host of the production `ReplicaCore`: the counterpart of its runtime, repair and handlers."""

from mirelay.consensus.messages import TransferRequest
from mirelay.consensus.node import RaftConfig, RaftNode
from mirelay.consensus.peers import PeerDirectory
from mirelay.consensus.write_counter import is_state_current
from mirelay.protocol.api import SlotState
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.trust import restore_commit_index
from tests.deterministic.snapshots import SnapshotHost

# Coarser than in production, for speed.
TICK_INTERVAL_MS = 200
MAINTENANCE_INTERVAL_MS = 1500
FETCH_CONCURRENCY = 4  # For each of the two queues, as in `BlobFetcher`.
FETCH_RETRY_DELAY_MS = 200
HUNG_DISK_MS = 10_000  # As in `UploadApi`.


class Process:
    def __init__(self, world, machine, *, is_override=False):
        self.world, self.machine = world, machine
        self.replica_id = machine.identity.index
        self.resume_ms = 0
        self.outstanding_write = None
        self._clock_offset_ms = world.random.randrange(1_000_000)
        self._advanced_ms = -TICK_INTERVAL_MS
        self._is_advance_scheduled = False
        self._fetch_queues = {}  # By the hash of each blob that is being fetched.
        self._unused_hashes = set()
        self._callbacks = {}
        self._slots = {}  # As last published, by turn id.
        if machine.log_loss is not None:
            restore_commit_index(machine.log, world.replica_count)
        hard_state = machine.log.load_hard_state()
        is_trusted = is_override or is_state_current(hard_state, machine.write_counter)
        if not is_trusted:
            machine.write_counter = None
        world.record_event("start", "trusted" if is_trusted else "recovering", machine)
        self.node = RaftNode(
            RaftConfig(self.replica_id, world.replica_count, TICK_INTERVAL_MS),
            machine.log,
            hard_state,
            boot_nonce=world.random.getrandbits(64),
            is_disk_trusted=is_trusted,
            random=world.random,
            now_ms=self.now_ms,
            is_restored=machine.is_restored,
            log_loss=machine.log_loss,
            get_wall_time_ms=lambda: self.now_ms,  # Each process has another clock offset.
        )
        peers = PeerDirectory(self.replica_id, machine.configured_peers)
        inventory = BlobInventory(machine.blob_sizes)
        self.snapshots = SnapshotHost(world, machine)
        restored_state = self.snapshots.restored_state
        self.core = ReplicaCore(
            world.network_id, self.node, inventory, peers, world.random, restored_state
        )
        world.checker.snapshots.check_restored_inventory(machine, self.core)
        self.schedule_step(world.random.randrange(TICK_INTERVAL_MS), self._handle_tick)
        self.schedule_step(world.random.randrange(MAINTENANCE_INTERVAL_MS), self._maintain_blobs)

    @property
    def now_ms(self):
        return self.world.now_ms + self._clock_offset_ms

    @property
    def is_paused(self):
        return self.world.now_ms < self.resume_ms

    def schedule_step(self, delay_ms, action, *arguments):
        """Run `action` later, unless the process has ended by then. A pause defers it."""
        self.world.schedule_event(delay_ms, self._run_step, action, arguments)

    def schedule_advance(self):
        """Like the runtime, advance once for all inputs that arrive together."""
        if not self._is_advance_scheduled:
            self._is_advance_scheduled = True
            self.world.schedule_event(0, self._run_step, self._advance_core, ())

    def receive_message(self, identity, message):
        if self.core.peers.is_current(identity):
            if isinstance(message, TransferRequest):
                self.world.notify_moment("handover", self.machine)
            self.core.receive_message(message, self.now_ms)
            self.schedule_advance()

    def post_request(self, message, callback):
        try:
            self.core.get_proposer().enqueue_request(message)
        finally:
            self._publish_slots()
        self._callbacks.setdefault(message.compute_id(), []).append(callback)
        self.schedule_advance()

    def post_presence(self, account_id, presence):
        scheduler = self.core.get_proposer().scheduler
        scheduler.record_presence(account_id, presence)
        self._publish_slots()
        return scheduler.create_presence_reply(account_id)

    def put_segment(self, account_id, declaration):
        scheduler = self.core.get_proposer().scheduler
        scheduler.authorize_upload(account_id, declaration)
        if not self.core.inventory.is_stored(declaration.segment):
            if self.machine.is_disk_full:
                raise RequestError(ErrorCode.STORAGE_UNAVAILABLE, "The disk is full.")
            if self.machine.is_disk_frozen:
                self.schedule_step(HUNG_DISK_MS, self._check_hung_upload)
                raise RequestError(ErrorCode.STORAGE_UNAVAILABLE, "The upload timed out.")
            self._store_blob(declaration.segment)
        scheduler.record_stored_segment()

    def prepare_stop(self):
        self._record_handover(self.core.prepare_stop(self.now_ms))
        self.schedule_advance()

    def poll_jobs(self, validator_index, job_id):
        self.core.health.record_validator(validator_index, self.now_ms)
        scheduler = self.core.get_proposer().scheduler
        job = scheduler.jobs.record_poll(validator_index, job_id, scheduler.clock.time_ms)
        return job if job_id else scheduler.jobs.take_job(validator_index, scheduler.clock.time_ms)

    def verify_blob(self, blob_hash):
        machine = self.machine
        if blob_hash in machine.corrupt_hashes:
            self.world.destroy_blobs(machine, [blob_hash])
        if blob_hash not in machine.blob_sizes:
            self.core.record_lost_blob(blob_hash)
            self.schedule_advance()
        return blob_hash in machine.blob_sizes

    def apply_write(self):
        self.machine.log.write(self.outstanding_write)
        self.world.checker.record_write(self.replica_id, self.outstanding_write)
        self.outstanding_write = None

    def _check_hung_upload(self):
        if self.machine.is_disk_frozen:
            self.core.record_failed_upload()

    def _run_step(self, action, arguments):
        if self.machine.process is not self:
            return
        if (remaining_ms := self.resume_ms - self.world.now_ms) > 0:
            self.schedule_step(remaining_ms, action, *arguments)
        else:
            action(*arguments)

    def _handle_tick(self):
        if self.machine.identity.generation:
            self.world.announce_address(self.machine)
        if self.node.is_leader or self.world.now_ms - self._advanced_ms >= TICK_INTERVAL_MS:
            self.schedule_advance()
        self.schedule_step(TICK_INTERVAL_MS, self._handle_tick)

    def _advance_core(self):
        world, core = self.world, self.core
        self._is_advance_scheduled = False
        self._advanced_ms = world.now_ms
        effects = core.advance_time(self.now_ms)
        if self.node.is_active:
            self.machine.write_counter = self.node.durable_hard_state.write_id
            self.machine.log_loss, self.machine.is_restored = None, False
        else:
            self.machine.write_counter = None
        world.checker.check_step(self, effects)
        self._record_handover(effects.handover)
        if effects.write is not None:
            self.outstanding_write = effects.write
            self.schedule_step(world.draw_write_delay(self.machine), self._finish_write)
        for message in effects.messages:
            world.send_message(self, message)
        self.snapshots.record_entries(core, effects.entries)
        for request_id, outcome in effects.outcomes:
            for callback in self._callbacks.pop(request_id, ()):
                callback(outcome)
        if effects.entries and core.applied_index < self.node.commit_index:
            self.schedule_advance()
        self._start_fetches()
        self._publish_slots()

    def _publish_slots(self):
        """A change of the slots ends the held polls."""
        if (proposer := self.core.proposer) is None or proposer.term != self.node.term:
            return
        world, scheduler = self.world, proposer.scheduler
        slots = {key: slot for key, slot in scheduler.slots.fingerprint if slot != SlotState.NONE}
        if slots:
            version = self.core.get_applied_state().ledger_state.head.version
            turns = self.core.get_applied_state().ledger_state.turns
            contacts_ms = {item: scheduler.leases.get_contact_ms(turns[item]) for item in slots}
            time_ms = scheduler.clock.time_ms
            world.checker.slots.record_slots(self.node, time_ms, version, contacts_ms)
            if slots != self._slots:
                world.notify_moment("slot_changed", self.machine)
        self._slots = slots

    def _record_handover(self, handover):
        if handover is not None:
            self.world.record_event("handover", handover.cause.name.lower(), self.machine)

    def _finish_write(self):
        if self.machine.is_disk_frozen:
            self.schedule_step(TICK_INTERVAL_MS, self._finish_write)
            return
        if self.machine.is_disk_full and self.world.random.random() < 0.1:
            # The log has some preallocated space. A failed write ends the process.
            self.outstanding_write = None
            self.world.record_event("disk", "failed_write", self.machine)
            self.world.restart_machine(self.machine, delay_ms=500)
            return
        self.apply_write()
        self.node.complete_write()
        self.schedule_advance()

    def _start_fetches(self):
        self._start_queue_fetches("held", self.core.held_blobs)
        self._start_queue_fetches("missing", self.core.inventory.missing_blobs)

    def _start_queue_fetches(self, queue, blobs):
        for blob in blobs:
            if list(self._fetch_queues.values()).count(queue) == FETCH_CONCURRENCY:
                break
            if blob.hash not in self._fetch_queues and self.core.is_blob_needed(blob):
                self._fetch_queues[blob.hash] = queue
                delay_ms = self.world.draw_delay() + self.world.draw_write_delay(self.machine)
                self.schedule_step(delay_ms, self._fetch_blob, blob)

    def _fetch_blob(self, blob):
        if self.machine.is_disk_frozen:
            self.schedule_step(TICK_INTERVAL_MS, self._fetch_blob, blob)
        elif not self.machine.is_disk_full and self.world.download_blob(self, blob):
            self._fetch_queues.pop(blob.hash)
            self._store_blob(blob)
        elif not self.core.is_blob_needed(blob):
            self._fetch_queues.pop(blob.hash)
        else:
            self.core.record_failed_fetch(blob)
            self.schedule_step(FETCH_RETRY_DELAY_MS, self._fetch_queues.pop, blob.hash)

    def _store_blob(self, blob):
        self.machine.blob_sizes[blob.hash] = blob.size_bytes
        self.machine.corrupt_hashes.discard(blob.hash)
        self.core.record_stored_blob(blob, self.now_ms)
        self.world.notify_moment("blob_stored", self.machine)
        self.schedule_advance()

    def _maintain_blobs(self):
        """Scrub, and delete the blobs that two successive passes found unused."""
        core = self.core
        for blob in core.inventory.named_blobs:
            if core.inventory.is_stored(blob):
                self.verify_blob(blob.hash)
        unused_hashes = set(core.inventory.unnamed_hashes if core.is_serving else ())
        unused_hashes -= core.list_reserved_hashes() | self._fetch_queues.keys()
        for blob_hash in sorted(unused_hashes & self._unused_hashes):
            self.world.record_event("disk", "collected_blob", self.machine)
            self.world.checker.snapshots.check_collected_blob(self.machine, core, blob_hash)
            core.record_lost_blob(blob_hash)
            self.machine.blob_sizes.pop(blob_hash, None)
            self.machine.corrupt_hashes.discard(blob_hash)
        self._unused_hashes = unused_hashes
        self.schedule_step(MAINTENANCE_INTERVAL_MS, self._maintain_blobs)
