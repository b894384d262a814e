"""The leader's path from requests and scheduling decisions to proposals."""

import random

from mirelay.consensus.messages import MAX_PAYLOAD_BYTES
from mirelay.consensus.node import RaftNode
from mirelay.ledger.decisions import decide_command
from mirelay.ledger.machine import Ledger
from mirelay.ledger.rules.settlement import pay_due_turns
from mirelay.protocol.commands import Command
from mirelay.protocol.entries import Proposal
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.events import RulesActivated
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import encode_canonical_json
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.entry_reader import EntryReader
from mirelay.replica.log_entries import decode_operation
from mirelay.replica.rules_support import RulesSupport
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.scheduler import Scheduler

MAX_QUEUE_LENGTH = 2048
_MAX_URGENT_REQUESTS_PER_SIGNER = 16
_MAX_BATCH_LENGTH = 512  # One batch is committed per round trip (journal/write-throughput.md).
# Upper bounds of a request's share of its entry, as multiples of its size. Events can quote a
# request or close many turns, but those of registrations and tickets have a small, fixed size.
_ENTRY_SIZE_FACTOR = 6
_ENTRY_SIZE_FACTORS = {"redeem_voucher": 2, "join_queue": 3, "leave_queue": 3}
# Ledger time stops while a proposal has been uncommitted for longer than this.
_COMMIT_STALL_MS = 1000
# While turns are open, ledger time is recorded this many times per window. A new leader resumes
# from the last record, so frequent elections cannot keep a window open for ever.
_TICKS_PER_WINDOW = 8

RequestOutcome = tuple[str, Receipt | RequestError]


class Proposer:
    """Lives for one term of leadership, and keeps at most one proposal uncommitted.

    Every command is therefore checked against the complete state, and the requests that arrive
    during one commit form the next batch.
    """

    def __init__(
        self,
        node: RaftNode,
        ledger: Ledger,
        inventory: BlobInventory,
        entry_reader: EntryReader,
        random: random.Random,
    ) -> None:
        self.term = node.term
        self._node = node
        self._ledger = ledger
        self._state = state = ledger.state
        self.rules_support = RulesSupport(state)
        self._inventory = inventory
        self._entry_reader = entry_reader
        self._clock = LedgerClock(state.time_ms, node.quorum_contact_ms)
        self.scheduler = Scheduler(state, self._clock, random)
        self._queue: dict[str, SignedMessage] = {}
        self._proposed_ids: list[str] = []
        self._progress_ms: int | None = None
        self._is_replicating = False  # Whether the last proposal names segments.
        # Whether the last proposal can open a challenge window. So can those of an earlier leader.
        self._can_open_window = True

    @property
    def unresolved_ids(self) -> list[str]:
        request_ids = [*self._proposed_ids, *self._queue]
        return [request_id for request_id in request_ids if request_id not in self._state.receipts]

    def enqueue_request(self, message: SignedMessage) -> None:
        """Queue a request whose signature is verified, or raise `RequestError`."""
        self._check_request(message)
        if self._is_urgent(message.signer):
            self._queue = {message.compute_id(): message, **self._queue}
        elif len(self._queue) < MAX_QUEUE_LENGTH:
            self._queue[message.compute_id()] = message
        else:
            raise RequestError(
                ErrorCode.OVERLOADED, f"{len(self._queue)} requests are waiting for the ledger."
            )

    def advance(self, now_ms: int) -> list[RequestOutcome]:
        """Advance ledger time and propose what is due. Return the requests that were refused."""
        is_idle = self._state.index == self._node.last_index
        if is_idle or self._progress_ms is None:
            self._progress_ms = now_ms
        can_commit = now_ms - self._progress_ms <= _COMMIT_STALL_MS
        if self._can_open_window:
            self._clock.skip_until(now_ms)  # A window starts at the commit, not at the proposal.
        self._clock.advance(
            self._node.quorum_contact_ms, can_commit=can_commit, is_replicating=self._is_replicating
        )
        if not is_idle:
            return []
        if (last := self._ledger.last_entry).format_version == 1:
            self._node.propose(self._entry_reader.create_upgrade_body(last.index + 1))
            return []
        batch, refusals = self._take_batch()
        self._proposed_ids = list(batch)
        operations = [decode_operation(message.payload) for message in batch.values()]
        self._is_replicating = any(item.named_blobs for item in operations)
        self._can_open_window = any(item.type == "report_gate" for item in operations)
        commands: tuple[Command, ...] = (
            # First, because a disruption lowers the fee of a withdrawal in the batch.
            *self.scheduler.leases.find_disrupted_turns(),
            *batch.values(),
            *self.scheduler.plan_commands(),
        )
        if commands or self._is_tick_due():
            entry = self._ledger.decide_entry(Proposal(self._clock.time_ms, commands))
            self._node.propose(entry.body)
        return refusals

    def _is_urgent(self, signer: str) -> bool:
        """The chain waits for these signers, so a flood of registrations must not delay them.

        Their allowance is bounded, because a holder can flood the queue too.
        """
        is_awaited = (
            self._state.is_operator_or_validator(signer)
            or self._state.find_pending_turn(signer) is not None
        )
        return is_awaited and (
            sum(message.signer == signer for message in self._queue.values())
            < _MAX_URGENT_REQUESTS_PER_SIGNER
        )

    def _check_request(self, message: SignedMessage) -> None:
        for event in decide_command(self._state, message):
            if isinstance(event, RulesActivated):
                self.rules_support.require_support(event.rules_version)
        for blob in decode_operation(message.payload).named_blobs:
            if not self._inventory.is_stored(blob):
                raise RequestError(
                    ErrorCode.SEGMENT_MISSING,
                    f"The leader has no segment {blob.hash} of {blob.size_bytes} bytes. Upload it.",
                )

    def _take_batch(self) -> tuple[dict[str, SignedMessage], list[RequestOutcome]]:
        """Take one request per signer, so that an account cannot fill entries with conflicts."""
        batch: dict[str, SignedMessage] = {}
        refusals: list[RequestOutcome] = []
        signers: set[str] = set()
        size_bytes = 0
        for request_id, message in list(self._queue.items()):
            if message.signer in signers:
                continue
            request_type = decode_operation(message.payload).type
            factor = _ENTRY_SIZE_FACTORS.get(request_type, _ENTRY_SIZE_FACTOR)
            request_bytes = factor * len(encode_canonical_json(message))
            if len(batch) == _MAX_BATCH_LENGTH or size_bytes + request_bytes > MAX_PAYLOAD_BYTES:
                break
            del self._queue[request_id]
            try:
                self._check_request(message)
            except RequestError as error:
                refusals.append((request_id, error))
                continue
            batch[request_id] = message
            signers.add(message.signer)
            size_bytes += request_bytes
        return batch, refusals

    def _is_tick_due(self) -> bool:
        state, time_ms = self._state, self._clock.time_ms
        is_stale = time_ms - state.time_ms > state.parameters.window_ms // _TICKS_PER_WINDOW
        return bool(state.open_turns) and (is_stale or bool(pay_due_turns(state, time_ms)))
