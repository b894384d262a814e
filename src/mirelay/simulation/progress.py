"""The harness's live view of the ledger, with the time at which it saw each step of a turn."""

import time
from collections import Counter, defaultdict
from collections.abc import AsyncGenerator, Set
from dataclasses import dataclass, field

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.ledger.rules.pay_formula import has_measurable_gain
from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.events import Event
from mirelay.protocol.records import Challenge, Outcome
from mirelay.simulation.history import AccountCreated, EventsObserved, History

VISITOR = "visitor"  # The behavior of an account that the harness did not create.

LedgerFeed = AsyncGenerator[tuple[list[LedgerEntry], float], None]


@dataclass
class TurnProgress:
    """`behavior` and the times come from the harness, and the events from the ledger."""

    assignment: events.TurnAssigned
    behavior: str
    assigned_s: float
    submitted_s: float | None = None
    decided_s: float | None = None  # Accepted, refused, deferred, or closed without acceptance.
    audited_s: float | None = None
    settled_s: float | None = None
    acceptance: events.VersionAccepted | None = None
    settlement: events.TurnClosed | None = None
    is_refused: bool = False
    is_deferred: bool = False

    @property
    def outcome(self) -> Outcome | None:
        return self.settlement.outcome if self.settlement else None


@dataclass
class ChallengeProgress:
    challenge: Challenge
    behavior: str
    outcome: str = "open"
    net_credits: int = 0


@dataclass
class RunProgress:
    behaviors: dict[str, str]  # By account id.
    turns: dict[int, TurnProgress] = field(default_factory=dict)
    challenges: dict[int, ChallengeProgress] = field(default_factory=dict)
    # By behavior: its share of the tickets, summed over all assignments.
    expected_turn_counts: dict[str, float] = field(default_factory=lambda: defaultdict(float))
    lineage: list[int] = field(default_factory=lambda: [0])  # Surviving versions, oldest first.
    head_version: int = 0
    accepted_count: int = 0
    max_audit_backlog: int = 0
    max_challenge_backlog: int = 0
    is_paused: bool = False
    has_gain: bool = True  # Otherwise the ledger assigns no turn.
    ticket_times_s: dict[str, float] = field(default_factory=dict)  # Of each account's first.
    open_ids: set[int] = field(default_factory=set)
    pending_ids: set[int] = field(default_factory=set)  # The members of the pipeline.
    _unaudited_ids: set[int] = field(default_factory=set)
    _ticket_ids: set[str] = field(default_factory=set)

    @property
    def queued_ids(self) -> Set[str]:
        """The accounts that ever had a ticket."""
        return self.ticket_times_s.keys()

    def apply_event(self, event: Event, now_s: float) -> None:
        match event:
            case events.PauseChanged():
                self.is_paused = event.is_paused
            case events.TicketIssued():
                self.ticket_times_s.setdefault(event.account_id, now_s)
                self._ticket_ids.add(event.account_id)
            case events.TicketCancelled():
                self._ticket_ids.discard(event.account_id)
            case events.ChallengeOpened(challenge=challenge):
                self._open_challenge(challenge)
            case events.ChallengeClosed():
                self._close_challenge(event)
            case events.TurnAssigned():
                self._consume_ticket(event.account_id)
                behavior = self.behaviors.get(event.account_id, VISITOR)
                self.turns[event.turn_id] = TurnProgress(event, behavior, now_s)
                self.open_ids.add(event.turn_id)
                self.pending_ids.add(event.turn_id)
            case events.TurnRefused() | events.TurnDeferred():
                turn = self.turns[event.turn_id]
                turn.is_refused |= isinstance(event, events.TurnRefused)
                turn.is_deferred = isinstance(event, events.TurnDeferred)
                turn.decided_s = turn.decided_s or now_s
                self.pending_ids.discard(event.turn_id)
                self._unaudited_ids.discard(event.turn_id)
            case events.TurnSubmitted():
                self.turns[event.turn_id].submitted_s = now_s
            case events.VersionAccepted():
                self._apply_acceptance(event, now_s)
            case events.TurnAudited():
                self.turns[event.turn_id].audited_s = now_s
                self._unaudited_ids.discard(event.turn_id)
                self.has_gain = not (cohort := event.audit.cohort) or has_measurable_gain(cohort)
            case events.TurnClosed():
                turn = self.turns[event.turn_id]
                turn.settlement, turn.decided_s = event, turn.decided_s or now_s
                turn.settled_s = now_s
                for turn_ids in (self.open_ids, self.pending_ids, self._unaudited_ids):
                    turn_ids.discard(event.turn_id)

    def _consume_ticket(self, account_id: str) -> None:
        counts = Counter(
            self.behaviors[item] for item in self._ticket_ids if item in self.behaviors
        )
        for behavior, count in counts.items():
            self.expected_turn_counts[behavior] += count / counts.total()
        self._ticket_ids.discard(account_id)

    def _open_challenge(self, challenge: Challenge) -> None:
        behavior = self.behaviors.get(challenge.account_id, VISITOR)
        self.challenges[challenge.challenge_id] = ChallengeProgress(challenge, behavior)
        open_count = sum(item.outcome == "open" for item in self.challenges.values())
        self.max_challenge_backlog = max(self.max_challenge_backlog, open_count)

    def _close_challenge(self, event: events.ChallengeClosed) -> None:
        item = self.challenges[event.challenge_id]
        award = 0 if item.challenge.evidence else self.turns[event.turn_id].assignment.deposit // 2
        item.outcome, item.net_credits = {
            True: ("upheld", award),
            False: ("dismissed", -item.challenge.bond),
            None: ("returned", 0),
        }[event.is_upheld]

    def _apply_acceptance(self, event: events.VersionAccepted, now_s: float) -> None:
        self.head_version = event.version
        if event.restored_version is not None:
            self.lineage = [number for number in self.lineage if number <= event.restored_version]
        if inverse := event.inverse:
            self.lineage = [number for number in self.lineage if number != inverse.version]
        if event.turn_id is None:
            return
        turn = self.turns[event.turn_id]
        turn.acceptance, turn.decided_s = event, now_s
        self.lineage.append(event.version)
        self.accepted_count += 1
        self.pending_ids.discard(event.turn_id)
        self._unaudited_ids.add(event.turn_id)
        self.max_audit_backlog = max(self.max_audit_backlog, len(self._unaudited_ids))


def select_events(entries: list[LedgerEntry]) -> list[Event]:
    """Omit the bookkeeping, of which the light clients cause hundreds of thousands of events."""
    omitted = (events.Transfer, events.VoucherRedeemed, events.RequestApplied)
    return [event for entry in entries for event in entry.events if not isinstance(event, omitted)]


def replay_progress(history: History) -> RunProgress:
    """Return the harness's view at the end of its records."""
    accounts = history.select_records(AccountCreated)
    progress = RunProgress({account.account_id: account.behavior for account in accounts})
    for record in history.select_records(EventsObserved):
        for event in msgspec.convert(record.events, list[Event]):
            progress.apply_event(event, record.time_s)
    return progress


async def follow_ledger(client: NetworkClient) -> LedgerFeed:
    """Yield new entries with the time of their arrival."""
    next_index = 1
    while True:
        await client.get_head(min_index=next_index)
        entries = await client.get_ledger(next_index)
        next_index += len(entries)
        yield entries, time.monotonic()


async def wait_for_version(client: NetworkClient, version: int) -> None:
    head = await client.get_head()
    while head.version < version:
        head = await client.get_head(min_index=head.ledger_index + 1)
