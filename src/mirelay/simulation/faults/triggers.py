"""Detects the moments at which a fault does the most harm, from traffic, slots and the ledger."""

import asyncio
from collections import defaultdict

from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.simulation.faults.links import Chunk
from mirelay.simulation.faults.settings import NodeRole, Trigger

# Encrypted traffic shows only sizes. Handshakes, polls and signed requests are smaller than this.
_BULK_BYTES = 4096
_WINDOW_END_LEAD_S = 0.05
_TRIGGERS_BY_EVENT: dict[type, Trigger] = {
    events.TurnAssigned: Trigger.TRAINING,
    events.TurnRefused: Trigger.REFUSAL,
    events.TurnSubmitted: Trigger.SUBMISSION,
    events.VersionAccepted: Trigger.ACCEPTANCE,
}


class TriggerDetector:
    def __init__(self) -> None:
        self.slot_versions: dict[int, int] = {}  # By honest turn id: the head of its newest slot.
        self._waiters: dict[Trigger, list[asyncio.Future[None]]] = defaultdict(list)
        self._window_ends_ms: list[int] = []
        self._window_timer: asyncio.TimerHandle | None = None

    async def wait_for_trigger(self, trigger: Trigger) -> None:
        if trigger is not Trigger.NONE:
            future: asyncio.Future[None] = asyncio.Future()
            self._waiters[trigger].append(future)
            await future

    def fire_trigger(self, trigger: Trigger) -> bool:
        """Start the faults that wait for `trigger`, and return whether there were any."""
        futures = [future for future in self._waiters.pop(trigger, ()) if not future.cancelled()]
        for future in futures:
            future.set_result(None)
        return bool(futures)

    def observe_slots(self, lines: list[str]) -> None:
        """Each line has the turn id and the head version of a slot that has started."""
        for turn_id, head_version in map(str.split, lines):
            self.slot_versions[int(turn_id)] = int(head_version)
        self.fire_trigger(Trigger.PROMOTION)

    def observe_chunk(self, chunk: Chunk) -> bool:
        if chunk.source.startswith(NodeRole.REPLICA):
            is_blob = chunk.is_reply and chunk.size_bytes >= _BULK_BYTES
            return is_blob and self.fire_trigger(Trigger.REPLICATION)
        if chunk.request_bytes < _BULK_BYTES:
            return False
        return self.fire_trigger(Trigger.STORED if chunk.is_reply else Trigger.UPLOAD)

    def observe_entry(self, entry: LedgerEntry) -> None:
        for event in entry.events:
            if trigger := _TRIGGERS_BY_EVENT.get(type(event)):
                self.fire_trigger(trigger)
            if isinstance(event, events.VersionAccepted):
                self._window_ends_ms.append(event.window_end_ms)
        # Ledger time stops during an outage, so every entry corrects the timer.
        if self._window_timer is not None:
            self._window_timer.cancel()
        self._window_ends_ms = [end_ms for end_ms in self._window_ends_ms if end_ms > entry.time_ms]
        if self._window_ends_ms:
            delay_s = (self._window_ends_ms[0] - entry.time_ms) / 1000 - _WINDOW_END_LEAD_S
            self._window_timer = asyncio.get_running_loop().call_later(
                delay_s, self.fire_trigger, Trigger.WINDOW_END
            )
