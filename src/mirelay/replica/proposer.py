"""The leader's path from requests and scheduling decisions to proposals."""

import random
from collections import deque
from typing import NamedTuple, cast

from mirelay.consensus.messages import MAX_PAYLOAD_BYTES, Entry
from mirelay.consensus.node import RaftNode
from mirelay.ledger.decisions import decide_command
from mirelay.ledger.machine import Ledger
from mirelay.ledger.rules.deadlines import has_expired_deadline
from mirelay.ledger.rules.sponsorship import compute_next_redemption_ms
from mirelay.protocol import events, rules_versions
from mirelay.protocol.commands import (
    REQUEST_DECODER,
    ActivateRules,
    LeaderCommand,
    OpenChallenge,
    UpgradeRules,
    VoidTurn,
)
from mirelay.protocol.entries import LedgerEntry, Proposal
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Receipt
from mirelay.protocol.signing import SignedMessage
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.disk.commit_index import is_strict_barrier
from mirelay.replica.entry_reader import EntryReader
from mirelay.replica.log_entries import decode_operation
from mirelay.replica.member_changes import plan_promotion, require_safe_removal
from mirelay.replica.refused_requests import RefusedRequests
from mirelay.replica.rules_support import RulesSupport, refuse_retired_rules
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.scheduler import Scheduler

MAX_QUEUE_LENGTH = 2048
_MAX_PRIORITY_REQUESTS_PER_SIGNER = 16
# The next three bound what a crowd adds to the chain's commits (journal/write-throughput.md).
_MAX_UNCOMMITTED_REQUESTS = 512
_MAX_BATCH_LENGTH = 64
_BATCH_INTERVAL_MS = 40  # Before a shorter batch, unless the log is committed or the chain waits.
_MAX_FORK_ENTRY_COUNT = 128  # A fork keeps all its changes in memory, so it is replaced.
# Ledger time stops while a proposal has been uncommitted for longer than this.
_COMMIT_STALL_MS = 1000
# A new leader resumes from the last entry. While turns are open, the unrecorded ledger time stays
# below the window, and below the duration of this term, each divided by this.
_TICKS_PER_WINDOW = 8
_MIN_TERM_DURATION_MS = 8000  # A shorter term has the tick interval of this duration.

# The scheduler can plan while these are uncommitted: they change no turn, version or setting.
_ACCOUNT_EVENTS = {
    events.RequestApplied,
    events.VoucherRedeemed,
    events.Transfer,
    events.DepositAgreed,
    events.TicketIssued,
    events.TicketCancelled,
    events.CreditsWithdrawn,
}

# The next version waits for these.
_HANDOFF_REQUEST_TYPES = ("submit_turn", "report_gate")

RequestOutcome = tuple[str, Receipt | RequestError]


class _ProposedEntry(NamedTuple):
    entry: LedgerEntry
    requests: list[SignedMessage]
    proposed_ms: int


class Proposer:
    """Lives for one term of leadership.

    Requests are checked against the committed state, so a refusal never reveals an uncommitted one.
    Entries are decided on a fork that includes their uncommitted predecessors. An entry with more
    than `_ACCOUNT_EVENTS` is a barrier: nothing is planned until it is applied, and only a
    submission or a gate's verdict is proposed. After a strict barrier, they wait too
    (journal/pipelined-commits.md).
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
        self.rules_support = RulesSupport(state, node.replica_id, lambda: self._clock.time_ms)
        self._inventory = inventory
        self._entry_reader = entry_reader
        self._random = random
        self._clock = LedgerClock(state.time_ms, node.quorum_contact_ms)
        self._start_ms = state.time_ms
        self.scheduler = Scheduler(state, self._clock, random)
        self._queue: dict[str, SignedMessage] = {}
        self._refused_requests = RefusedRequests(state, node.last_index)
        self._challenge_deadlines_ms: dict[str, int] = {}  # Of timely requests in the queue, by id.
        self._fork: Ledger | None = None
        self._proposed_entries: deque[_ProposedEntry] = deque()  # Those that are not yet applied.
        self._proposed_signers: dict[str, str] = {}  # Of their requests, by request id.
        self._barrier_index = self._strict_barrier_index = 0
        self._progress_ms: int | None = None
        # Whether ledger time stops until the barrier commits: it starts a challenge window, as
        # an earlier leader's entries may, or a submission waits behind it.
        self._is_clock_stopped = True

    @property
    def unresolved_ids(self) -> list[str]:
        request_ids = [*self._proposed_signers, *self._queue]
        return [request_id for request_id in request_ids if request_id not in self._state.receipts]

    def enqueue_request(self, message: SignedMessage) -> None:
        """Queue a request whose signature is verified, or raise `RequestError`."""
        request_id = message.compute_id()
        if request_id in self._proposed_signers and request_id not in self._state.receipts:
            return  # It may commit, so its retry must not be refused.
        operation = decode_operation(message.payload)
        if operation.type == "report_undo" and (
            member := self._state.find_member(Role.VALIDATOR, message.signer)
        ):
            self.scheduler.jobs.record_undo_report(member.index, self._clock.time_ms)
        if not self._is_early_verdict(message):
            self._check_request(message)
        if self._state.index < self._barrier_index:
            self._is_clock_stopped |= operation.type == "submit_turn"
        if operation.type == "open_challenge":
            self._record_challenge(request_id, message)
        if self._has_priority(message.signer):
            self._queue = {request_id: message, **self._queue}
        elif len(self._queue) < MAX_QUEUE_LENGTH:
            self._queue[request_id] = message
        else:
            raise RequestError(
                ErrorCode.OVERLOADED, f"{len(self._queue)} requests are waiting for the ledger."
            )

    def find_proposed_entry(self, entry: Entry) -> LedgerEntry | None:
        """Return the decided form of `entry`, if this leader proposed it."""
        proposed = (item.entry for item in self._proposed_entries)
        return next((item for item in proposed if item.body == entry.payload), None)

    def propose_entries(self, now_ms: int, *, is_restored: bool = False) -> list[RequestOutcome]:
        """Advance ledger time and propose what is due. Return the requests that were refused."""
        state, proposed = self._state, self._proposed_entries
        while proposed and proposed[0].entry.index <= state.index:
            for message in proposed.popleft().requests:
                del self._proposed_signers[message.compute_id()]
        if not self._ledger.has_retired_rules:  # No challenge can be opened under those.
            self._advance_clock(now_ms)
        # Consensus appends each `Rejoin` itself, and the fork lacks it.
        if state.index + len(proposed) < self._node.last_index:
            return []
        refusals: list[RequestOutcome] = []
        if state.index < self._barrier_index:
            self._propose_handoff_request(now_ms, refusals)
            return refusals
        self.scheduler.jobs.proposed_turn = None
        if (last := self._ledger.last_entry).rules_version == 1:
            body = self._entry_reader.create_upgrade_body(last.index + 1, is_restored=is_restored)
            self._node.propose(body)
            return []
        if self._ledger.has_retired_rules:
            self._propose_upgrade(now_ms)
            return []
        if not proposed or self._node.last_index % _MAX_FORK_ENTRY_COUNT == 0:
            self._fork = None
        self._is_clock_stopped = False
        batch, refusals = self._take_batch() if self._is_batch_due(now_ms) else ([], [])
        # First, so that no verdict in the batch accepts one of these turns.
        voids: list[LeaderCommand] = [*self._void_abandoned_turns()]
        planned = [*self.scheduler.plan_commands(), *plan_promotion(self._node)]
        if batch or voids or planned or self._is_tick_due():
            entry = self._decide_entry(voids, batch, planned, refusals)
            self._propose_entry(_ProposedEntry(entry, batch, now_ms))
        return refusals

    def _propose_handoff_request(self, now_ms: int, refusals: list[RequestOutcome]) -> None:
        """Propose one that the fork admits. Every refusal waits until the barrier is applied."""
        is_blocked = self._state.index < self._strict_barrier_index
        if is_blocked or self._ledger.has_retired_rules or self._is_commit_stalled(now_ms):
            return
        for request_id, message in self._queue.items():
            if not self._is_priority_signer(message.signer):
                return  # These signers are at the front of the queue.
            if decode_operation(message.payload).type not in _HANDOFF_REQUEST_TYPES:
                continue
            fork = self._fork = self._fork or self._create_fork()
            try:
                decide_command(fork.state, message)
                if not self._is_early_verdict(message):
                    self._check_request(message)
            except RequestError:
                continue
            del self._queue[request_id]
            entry = self._decide_entry([], batch := [message], [], refusals)
            self._propose_entry(_ProposedEntry(entry, batch, now_ms))
            return

    def _is_early_verdict(self, message: SignedMessage) -> bool:
        """Whether `message` may judge a submission that the committed state still lacks."""
        return (
            self.scheduler.jobs.proposed_turn is not None
            and self._state.submitted_turn is None
            and decode_operation(message.payload).type == "report_gate"
            and self._state.is_operator_or_validator(message.signer)
        )

    def _propose_upgrade(self, now_ms: int) -> None:
        """A replica of an earlier release exits at this entry, so a majority must support it."""
        if self.rules_support.has_majority_support(version := rules_versions.MIN_RULES_VERSION):
            command = UpgradeRules(version, self._random.randbytes(16).hex())
            entry = self._ledger.fork().apply_proposal(Proposal(self._state.time_ms, (command,)))
            self._propose_entry(_ProposedEntry(entry, [], now_ms))

    def _record_challenge(self, request_id: str, message: SignedMessage) -> None:
        """Ledger time stays within the window until a timely challenge has left the queue.

        One that arrives during that stop does not extend it, so the queue's length bounds it.
        """
        request = cast(OpenChallenge, REQUEST_DECODER.decode(message.payload))
        deadline_ms = (self._state.turns[request.turn_id].window_end_ms or 0) - 1
        if self._clock.time_ms < deadline_ms:
            self._challenge_deadlines_ms[request_id] = deadline_ms

    def _void_abandoned_turns(self) -> list[VoidTurn]:
        """A leader lacks the segment of an open turn only after a `BlobAbandonment`."""
        inventory, state = self._inventory, self._state
        return [
            VoidTurn(turn.turn_id, (Reason("outage"),))
            for turn in state.pending_turns
            if turn.submission is not None
            and not all(
                inventory.is_stored(blob) or inventory.is_missing(blob.hash)
                for blob in turn.submission.segments
            )
        ]

    def _advance_clock(self, now_ms: int) -> None:
        if self._proposed_entries:
            self._progress_ms = self._proposed_entries[0].proposed_ms
        elif self._state.index == self._node.last_index or self._progress_ms is None:
            self._progress_ms = now_ms
        if self._is_clock_stopped or self.scheduler.is_unreachable:
            self._clock.skip_until(now_ms)
        deadlines_ms = self._challenge_deadlines_ms
        for request_id in [item for item in deadlines_ms if item not in self._queue]:
            del deadlines_ms[request_id]
        self._clock.advance_time(
            self._node.quorum_contact_ms,
            can_commit=not self._is_commit_stalled(now_ms),
            max_time_ms=min(deadlines_ms.values(), default=None),
        )

    def _is_commit_stalled(self, now_ms: int) -> bool:
        return self._progress_ms is not None and now_ms - self._progress_ms > _COMMIT_STALL_MS

    def _decide_entry(
        self,
        voids: list[LeaderCommand],
        batch: list[SignedMessage],
        planned: list[LeaderCommand],
        refusals: list[RequestOutcome],
    ) -> LedgerEntry:
        """Shorten the lists of commands, in place, until their entry fits `MAX_PAYLOAD_BYTES`.

        The rules bound an entry without commands, and the scheduler plans dropped ones again.
        """
        while True:
            fork, self._fork = self._fork or self._create_fork(), None
            commands = (*voids, *batch, *planned)
            entry = fork.apply_proposal(Proposal(self._clock.time_ms, commands))
            if len(entry.body) <= MAX_PAYLOAD_BYTES:
                self._fork = fork
                return entry
            if kept_count := len(batch) // 2:
                self._queue = {item.compute_id(): item for item in batch[kept_count:]} | self._queue
                del batch[kept_count:]
            elif planned or not batch:
                (planned or voids).pop()
            else:
                message = (
                    f"The request needs a ledger entry of {len(entry.body)} bytes, and the limit "
                    f"is {MAX_PAYLOAD_BYTES}. Send it again when fewer turns are open."
                )
                error = RequestError(ErrorCode.REQUEST_TOO_LARGE, message)
                refusals.append((batch.pop().compute_id(), error))

    def _propose_entry(self, proposed: _ProposedEntry) -> None:
        entry, requests = proposed.entry, proposed.requests
        self._node.propose(entry.body)
        self._proposed_entries.append(proposed)
        self._proposed_signers |= {message.compute_id(): message.signer for message in requests}
        has_only_account_events = _ACCOUNT_EVENTS.issuperset(map(type, entry.events))
        if len(entry.commands) > len(requests) or not has_only_account_events:
            self._barrier_index = entry.index
            operations = [decode_operation(message.payload) for message in requests]
            self._is_clock_stopped = any(item.type == "report_gate" for item in operations)
        if is_strict_barrier(entry.body):
            self._strict_barrier_index = entry.index
        if self._fork is not None and events.TurnSubmitted in map(type, entry.events):
            self.scheduler.jobs.proposed_turn = self._fork.state.submitted_turn

    def _create_fork(self) -> Ledger:
        fork = self._ledger.fork()
        for proposed in self._proposed_entries:
            fork.apply_decided_entry(proposed.entry)
        return fork

    def _is_batch_due(self, now_ms: int) -> bool:
        if not (self._queue and self._proposed_entries):
            return bool(self._queue)
        if self._is_commit_stalled(now_ms):
            return False  # With overlapping slow commits, ledger time would never resume.
        elapsed_ms = now_ms - self._proposed_entries[-1].proposed_ms
        first_request = next(iter(self._queue.values()))
        is_ready = elapsed_ms >= _BATCH_INTERVAL_MS or len(self._queue) >= _MAX_BATCH_LENGTH
        has_capacity = len(self._proposed_signers) + _MAX_BATCH_LENGTH <= _MAX_UNCOMMITTED_REQUESTS
        return (is_ready and has_capacity) or self._is_priority_signer(first_request.signer)

    def _is_priority_signer(self, signer: str) -> bool:
        state = self._state
        return state.is_operator_or_validator(signer) or state.find_pending_turn(signer) is not None

    def _has_priority(self, signer: str) -> bool:
        """The chain waits for these signers, so a flood of registrations must not delay them.

        Their allowance is bounded, because a member can flood the queue too.
        """
        return self._is_priority_signer(signer) and (
            sum(message.signer == signer for message in self._queue.values())
            < _MAX_PRIORITY_REQUESTS_PER_SIGNER
        )

    def _check_request(self, message: SignedMessage) -> None:
        refuse_retired_rules(self._ledger)
        with self._refused_requests.guard_check(message):
            decided_events = decide_command(self._state, message)
        with self._refused_requests.guard_leader_check(message):
            self._check_leader_conditions(message, decided_events)
        require_safe_removal(self._node, decided_events)

    def _check_leader_conditions(
        self, message: SignedMessage, decided_events: list[events.Event]
    ) -> None:
        """These depend on the leader's memory and disk, and not on the ledger's state."""
        for event in decided_events:
            if isinstance(event, events.TurnSubmitted):
                self.scheduler.authorize_submission(event.turn_id)
            elif isinstance(event, events.RulesActivated):
                request = cast(ActivateRules, REQUEST_DECODER.decode(message.payload))
                exempt_members = request.exempt_members or ()
                self.rules_support.require_support(event.rules_version, exempt_members)
        for blob in decode_operation(message.payload).named_blobs:
            if not self._inventory.is_stored(blob):
                raise RequestError(
                    ErrorCode.SEGMENT_MISSING,
                    f"The leader has no segment {blob.hash} of {blob.size_bytes} bytes. Upload it.",
                )

    def _take_batch(self) -> tuple[list[SignedMessage], list[RequestOutcome]]:
        """A signer has one uncommitted request, so that it cannot fill entries with conflicts."""
        batch: list[SignedMessage] = []
        refusals: list[RequestOutcome] = []
        signers = set(self._proposed_signers.values())
        for request_id, message in list(self._queue.items()):
            if message.signer in signers:
                continue
            if len(batch) == _MAX_BATCH_LENGTH or (
                len(signers) >= _MAX_UNCOMMITTED_REQUESTS
                and not self._is_priority_signer(message.signer)
            ):
                break
            del self._queue[request_id]
            try:
                self._check_request(message)
            except RequestError as error:
                refusals.append((request_id, error))
                continue
            batch.append(message)
            signers.add(message.signer)
            if decode_operation(message.payload).named_blobs:
                break  # The ledger would refuse a second submission, after replicating its blobs.
        return batch, refusals

    def _is_tick_due(self) -> bool:
        state, time_ms = (self._fork or self._ledger).state, self._clock.time_ms
        if state.time_ms < compute_next_redemption_ms(state) <= time_ms:
            return True
        term_ms = max(time_ms - self._start_ms, _MIN_TERM_DURATION_MS)
        interval_ms = min(state.parameters.window_ms, term_ms) // _TICKS_PER_WINDOW
        is_stale = time_ms - state.time_ms > interval_ms
        has_open_turn = state.oldest_open_turn is not None
        return has_open_turn and (is_stale or has_expired_deadline(state, time_ms))
