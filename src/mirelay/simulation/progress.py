"""The harness's live view of the ledger, with the time at which it saw each step of a turn."""

import time
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field

from mirelay.client.network_client import NetworkClient
from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.events import Event
from mirelay.protocol.records import Outcome

LedgerFeed = AsyncGenerator[tuple[list[LedgerEntry], float], None]


@dataclass
class TurnProgress:
    """`behavior` and the times come from the harness, and the events from the ledger."""

    assignment: events.TurnAssigned
    behavior: str
    assigned_s: float
    submitted_s: float | None = None
    decided_s: float | None = None  # Accepted, or closed without acceptance.
    audited_s: float | None = None
    acceptance: events.VersionAccepted | None = None
    settlement: events.TurnClosed | None = None

    @property
    def outcome(self) -> Outcome | None:
        return self.settlement.outcome if self.settlement else None


@dataclass
class RunProgress:
    behaviors: dict[str, str]  # By account id.
    turns: dict[int, TurnProgress] = field(default_factory=dict)
    lineage: list[int] = field(default_factory=lambda: [0])  # Surviving versions, oldest first.
    head_version: int = 0
    accepted_count: int = 0
    max_audit_backlog: int = 0
    is_paused: bool = False
    queued_ids: set[str] = field(default_factory=set)  # Accounts that ever had a ticket.
    open_ids: set[int] = field(default_factory=set)
    pending_ids: set[int] = field(default_factory=set)  # Turns that await the gate's verdict.
    _unaudited_ids: set[int] = field(default_factory=set)

    def apply_event(self, event: Event, now_s: float) -> None:
        match event:
            case events.PauseChanged():
                self.is_paused = event.is_paused
            case events.TicketIssued():
                self.queued_ids.add(event.account_id)
            case events.TurnAssigned():
                behavior = self.behaviors[event.account_id]
                self.turns[event.turn_id] = TurnProgress(event, behavior, now_s)
                self.open_ids.add(event.turn_id)
                self.pending_ids.add(event.turn_id)
            case events.TurnSubmitted():
                self.turns[event.turn_id].submitted_s = now_s
            case events.VersionAccepted():
                self._apply_acceptance(event, now_s)
            case events.TurnAudited():
                self.turns[event.turn_id].audited_s = now_s
                self._unaudited_ids.discard(event.turn_id)
            case events.TurnClosed():
                turn = self.turns[event.turn_id]
                turn.settlement, turn.decided_s = event, turn.decided_s or now_s
                for turn_ids in (self.open_ids, self.pending_ids, self._unaudited_ids):
                    turn_ids.discard(event.turn_id)

    def _apply_acceptance(self, event: events.VersionAccepted, now_s: float) -> None:
        self.head_version = event.version
        if event.restored_version is not None:
            self.lineage = [number for number in self.lineage if number <= event.restored_version]
        if event.turn_id is None:
            return
        turn = self.turns[event.turn_id]
        turn.acceptance, turn.decided_s = event, now_s
        self.lineage.append(event.version)
        self.accepted_count += 1
        self.pending_ids.discard(event.turn_id)
        self._unaudited_ids.add(event.turn_id)
        self.max_audit_backlog = max(self.max_audit_backlog, len(self._unaudited_ids))


async def follow_ledger(client: NetworkClient) -> LedgerFeed:
    """Yield new entries with the time of their arrival."""
    next_index = 1
    while True:
        await client.get_head(min_index=next_index)
        entries = await client.get_ledger(next_index)
        next_index += len(entries)
        yield entries, time.monotonic()
