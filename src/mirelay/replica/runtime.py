"""Drives a `ReplicaCore` with a real clock, disk and network."""

import asyncio
import contextlib
import logging
import ssl
import time
from collections import deque
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor

from mirelay.client.public_errors import create_storage_error
from mirelay.consensus.errors import (
    HistoryConflictError,
    LogCorruptionError,
    LogSpaceError,
    RollbackError,
)
from mirelay.consensus.log import LogWrite
from mirelay.consensus.messages import Message
from mirelay.consensus.transport import PeerTransport
from mirelay.consensus.write_counter import WriteCounter
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.tls import NodeIdentity
from mirelay.protocol.types import BlobReference
from mirelay.replica.core import Effects, ReplicaCore
from mirelay.replica.disk.state_snapshots import StateSnapshots
from mirelay.replica.handover import Handover
from mirelay.replica.lag_monitor import LagMonitor
from mirelay.replica.leadership import LeadershipMonitor
from mirelay.storage.files import FULL_DISK_ERRNOS

_TICK_INTERVAL_S = 0.02
_STOP_TIMEOUT_S = 3.0
_WRITE_RETRY_DELAY_S = 0.5
# A request takes several iterations of the event loop, and must not wait for a long step in each.
_LONG_STEP_S = 0.005
_ITERATIONS_PER_REQUEST = 8

_logger = logging.getLogger(__name__)


def get_monotonic_ms() -> int:
    """No time service slews this clock. Peers would take a slew for a rollback (F1134)."""
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) // 1_000_000


class ReplicaRuntime:
    """Only `run` advances the core, so a broken invariant or a failed sync ends the process.

    A write without space stays outstanding and is repeated, so reads continue as on a slow disk.
    """

    def __init__(
        self,
        core: ReplicaCore,
        snapshots: StateSnapshots,
        counter: WriteCounter,
        ssl_context: ssl.SSLContext,
    ) -> None:
        self.core = core
        self.snapshots = snapshots
        self.leadership = LeadershipMonitor()
        self.lag_monitor = LagMonitor(core.node)
        # They see new entries, and not those that are replayed at start.
        self.entry_observers: list[Callable[[Sequence[LedgerEntry]], None]] = []
        self.transport = PeerTransport(core.peers, ssl_context, self._enqueue_message)
        self.are_blobs_needed = asyncio.Event()
        self.history_conflict: str | None = None  # Why this process only reports its status.
        self._log = snapshots.log
        self._counter = counter
        self._was_active = core.node.is_active
        if core.node.is_active:
            core.node.peer_clocks.restore_samples(counter.load_peer_clocks())
        self._inbox: deque[tuple[NodeIdentity, Message]] = deque()
        self._write: tuple[LogWrite, asyncio.Future[None]] | None = None
        self._is_disk_full = False
        self._outcomes: dict[str, asyncio.Future[Receipt | RequestError]] = {}
        self._is_advance_due = asyncio.Event()
        self._changed = asyncio.Event()
        # Set, and replaced, after an entry, a change of role, an upload or a change of the calls.
        self.next_scheduler_change = asyncio.Event()
        self._scheduler_fingerprint: object = None
        self._role = ""
        self._log_error: LogCorruptionError | None = None

    async def run(self) -> None:
        try:
            await self._advance_forever()
        except HistoryConflictError as error:
            await self._report_history_conflict(error)
        except RollbackError:
            self._counter.clear()
            if write := self.core.node.create_rollback_write():
                self._log.write(write)
            raise
        finally:
            # Requests that are still queued must not read state that is stale or being closed.
            self.core.is_serving = False

    async def _report_history_conflict(self, error: HistoryConflictError) -> None:
        """Keep the disk and the status route until the operator has selected one history."""
        node = self.core.node
        self.history_conflict = (
            f"This log, which ends at index {node.last_index}, and that of replica "
            f"{node.leader_id} are different histories, as after a disaster recovery: {error}. "
            "To keep that replica's history, stop this one, move its data directory aside, and "
            "start it. To "
            "keep this history, which loses their later entries, stop all replicas, copy it with "
            "`mirelay backup create --offline`, and move every data directory aside. Then follow "
            "the disaster recovery, from `mirelay network reissue-keys` on."
        )
        _logger.error("%s", self.history_conflict)
        self.core.is_serving, self.core.proposer = False, None
        self.announce_change()
        await asyncio.Event().wait()

    async def hand_over_on_cancellation(self, serving: Coroutine[None, None, None]) -> None:
        """Run `serving`, which calls `run`. A cancellation reaches it only after a handover."""
        task = asyncio.create_task(serving)
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._hand_over_leadership(), _STOP_TIMEOUT_S)
            raise
        finally:
            task.cancel()
            await task

    async def _hand_over_leadership(self) -> None:
        """Wait for the successor, which may need this vote, and to which clients are redirected."""
        node = self.core.node
        _log_handover(self.core.prepare_stop(get_monotonic_ms()))
        if node.is_transferring:
            self.schedule_advance()
            while node.is_transferring or node.leader_id is None:  # noqa: ASYNC110
                await asyncio.sleep(_TICK_INTERVAL_S)

    async def _advance_forever(self) -> None:
        # A thread of its own, so that blob writes and hashing never delay the log.
        with ThreadPoolExecutor(1, "log") as log_thread:
            while True:
                self._is_advance_due.clear()
                start_time = time.monotonic()
                self._deliver_inputs(log_thread)
                self._execute_effects(self.core.advance_time(get_monotonic_ms()), log_thread)
                timer = asyncio.get_running_loop().call_later(
                    _TICK_INTERVAL_S, self.schedule_advance
                )
                is_long_step = time.monotonic() - start_time > _LONG_STEP_S
                for _ in range(_ITERATIONS_PER_REQUEST if is_long_step else 1):
                    await asyncio.sleep(0)  # `wait` does not yield if the event is already set.
                await self._is_advance_due.wait()
                timer.cancel()

    def schedule_advance(self) -> None:
        """Advance the core without waiting for the next tick."""
        self._is_advance_due.set()

    async def wait_for_change(self) -> None:
        """Return after the next applied entry or change of role."""
        await self._changed.wait()

    def announce_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()
        self._wake_scheduler_waiters()

    def enqueue_request(self, message: SignedMessage) -> asyncio.Future[Receipt | RequestError]:
        """Queue a request whose signature is verified. Its retries share the returned future."""
        for member in self.core.get_ledger().state.members.values():
            if (
                member.generation < self.core.peers.key_epoch
                and member.public_key == message.signer
            ):
                raise RequestError(
                    ErrorCode.UNAUTHORIZED,
                    f"The keys of {member.role} {member.index} were reissued.",
                )
        self.core.get_proposer().enqueue_request(message)
        self.schedule_advance()
        return self._outcomes.setdefault(message.compute_id(), asyncio.Future())

    def is_request_pending(self, message: SignedMessage) -> bool:
        return message.compute_id() in self._outcomes

    def read_entries(self, start_index: int, count: int) -> bytes:
        """Damage that a request finds in the log ends the process at the next step."""
        try:
            return self.core.read_entries(start_index, count)
        except LogCorruptionError as error:
            self._log_error = error
            raise create_storage_error(error, "read its log") from error

    def record_stored_blob(self, blob: BlobReference) -> None:
        self.core.record_stored_blob(blob, get_monotonic_ms())
        self.schedule_advance()

    def record_lost_blob(self, blob_hash: str) -> None:
        self.core.record_lost_blob(blob_hash)
        self.schedule_advance()

    def _enqueue_message(self, identity: NodeIdentity, message: Message) -> None:
        if self.history_conflict is None:
            self._inbox.append((identity, message))
            self.schedule_advance()

    def _deliver_inputs(self, log_thread: ThreadPoolExecutor) -> None:
        if self._log_error is not None:
            raise self._log_error
        if self._write is not None and self._write[1].done():
            self._finish_write(*self._write, log_thread)
        self.core.health.is_rejected = bool(self.transport.rejecting_ids)
        self.core.health.record_cpu_time(1000 * time.thread_time(), get_monotonic_ms())
        while self._inbox:
            identity, message = self._inbox.popleft()
            if self.core.peers.is_current(identity):
                self.core.receive_message(message, get_monotonic_ms())
                self.lag_monitor.record_message(message, get_monotonic_ms())

    def _start_write(self, write: LogWrite, log_thread: ThreadPoolExecutor) -> None:
        if self._is_disk_full:
            log_thread.submit(time.sleep, _WRITE_RETRY_DELAY_S)
        future = asyncio.wrap_future(log_thread.submit(self._log.write, write))
        future.add_done_callback(lambda _: self.schedule_advance())
        self._write = write, future

    def _finish_write(
        self, write: LogWrite, future: asyncio.Future[None], log_thread: ThreadPoolExecutor
    ) -> None:
        try:
            future.result()
            if self.core.node.is_active:  # A single replica's counter is on the same disk.
                self._counter.record_state(write.hard_state)
        except (LogSpaceError, OSError) as error:
            if isinstance(error, OSError) and error.errno not in FULL_DISK_ERRNOS:
                raise
            if not self._is_disk_full:
                _logger.error(
                    "This replica stores no entry until its disk accepts writes. The disk is full, "
                    "over a quota, or failing: %s",
                    error,
                )
            self._is_disk_full = True
            self._start_write(write, log_thread)
            return
        if self._is_disk_full:
            _logger.warning("The disk accepts writes again.")
        self._write, self._is_disk_full = None, False
        self.core.node.complete_write()

    def _execute_effects(self, effects: Effects, log_thread: ThreadPoolExecutor) -> None:
        core = self.core
        if core.node.is_active:
            self._counter.record_state(core.node.durable_hard_state)
        elif self._was_active:
            _logger.warning("This replica has run with another disk since this one was written.")
            self._counter.clear()
        self._was_active = core.node.is_active
        if core.node.is_active and (
            samples := core.node.peer_clocks.take_samples(get_monotonic_ms())
        ):
            self._counter.record_peer_clocks(samples)
        if effects.write is not None:
            self._start_write(effects.write, log_thread)
        for message in effects.messages:
            self.transport.send_message(message)
        self.snapshots.record_entries(core, effects.entries)
        if effects.entries and self._role in ("leader", "follower"):
            for observer in self.entry_observers:
                observer(effects.entries)
        for request_id, outcome in effects.outcomes:
            if future := self._outcomes.pop(request_id, None):
                future.set_result(outcome)
        if core.has_needed_blobs:
            self.are_blobs_needed.set()
        _log_handover(effects.handover)
        self._update_leadership()
        self.lag_monitor.record_state(core.applied_index, get_monotonic_ms())
        if self._update_role() or effects.entries:
            self.announce_change()
            self.schedule_advance()  # More entries may be committed than one step applies.
        self.announce_scheduler_changes()

    def announce_scheduler_changes(self) -> None:
        proposer = self.core.proposer
        fingerprint = proposer.scheduler.fingerprint if proposer else None
        if fingerprint != self._scheduler_fingerprint:
            self._scheduler_fingerprint = fingerprint
            self._wake_scheduler_waiters()

    def _wake_scheduler_waiters(self) -> None:
        self.next_scheduler_change.set()
        self.next_scheduler_change = asyncio.Event()

    def _update_leadership(self) -> None:
        core, now_ms = self.core, get_monotonic_ms()
        self.leadership.record_state(
            now_ms,
            core.proposer.scheduler.clock if core.proposer else None,
            is_following=core.node.leader_id is not None and not core.node.is_leader,
        )
        if core.is_serving:
            self.leadership.record_turns(now_ms, len(core.get_ledger().state.pending_turns))

    def _update_role(self) -> bool:
        core = self.core
        role = "leader" if core.proposer else "follower" if core.is_serving else "recovering"
        if role == self._role:
            return False
        self._role = role
        _logger.info("Role %s in term %d at index %d", role, core.node.term, core.applied_index)
        return True


def _log_handover(handover: Handover | None) -> None:
    if handover is not None:
        _logger.info("Handing leadership over to replica %d, because %s", *handover)
