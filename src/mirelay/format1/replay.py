"""Frozen. Computes the hashed bytes of format 1 entries from the proposals that the log stores."""

import json

from blake3 import blake3

from mirelay.format1 import rules, settlement, upgrade
from mirelay.format1.state import Json, State


class Replay:
    def __init__(self) -> None:
        self.index = 0
        self._hash = "0" * 64
        self._time_ms = 0
        self._state: State | None = None

    def append_proposal(self, payload: bytes, *, verify_signatures: bool = False) -> bytes:
        """Return the next entry's body. `payload` may be a body, whose events are ignored."""
        try:
            proposal = json.loads(payload)
            if verify_signatures:
                self._verify_signatures(proposal["commands"])
            return self._append_entry(proposal["time_ms"], proposal["commands"])
        except (LookupError, TypeError, AttributeError, ArithmeticError) as error:
            raise ValueError(f"Entry {self.index + 1} is malformed: {error!r}") from error

    def append_rejoin(self, is_cold_start: bool) -> bytes:
        commands = [{"type": "record_cold_start"}] if is_cold_start else []
        return self._append_entry(self._time_ms, commands)

    def create_upgrade_body(self, *, is_restored: bool = False) -> bytes:
        if self._state is None:
            raise ValueError("The ledger has no entry of format 1 to upgrade from.")
        return upgrade.create_upgrade_body(
            self._state, self.index + 1, self._hash, is_restored=is_restored
        )

    def is_upgrade_body(self, body: bytes) -> bool:
        return any(body == self.create_upgrade_body(is_restored=flag) for flag in (False, True))

    def append_fee_entry(self, body: bytes) -> bytes:
        """Append a result of `create_upgrade_body` that keeps rules version 1, and return it."""
        if self._state is None or not self.is_upgrade_body(body):
            raise ValueError(f"Entry {self.index + 1} is not the next entry of the upgrade.")
        self.index, self._hash = self.index + 1, blake3(body).hexdigest()
        upgrade.apply_fee_entry(self._state, self.index)
        return body

    def _verify_signatures(self, commands: list[Json]) -> None:
        for command in commands:
            if self._state is None or command["type"] != "signed":
                continue
            if not rules.has_valid_signature(command, self._state.network_id, "request"):
                raise ValueError(f"The signature is not valid for signer {command['signer']}.")

    def _append_entry(self, time_ms: int, commands: list[Json]) -> bytes:
        index = self.index + 1
        if time_ms < self._time_ms:
            raise ValueError(f"Entry {index} moves time from {self._time_ms} to {time_ms}.")
        if self._state is None:
            (command,) = commands
            events = settlement.emit_event("network_created", genesis=command["genesis"])
        else:
            self._state.time_ms = time_ms
            events = _apply_commands(self._state, commands, index)
        header = {"format_version": 1, "index": index, "previous_hash": self._hash}
        entry = {**header, "time_ms": time_ms, "commands": commands, "events": events}
        body = json.dumps(entry, sort_keys=True, separators=(",", ":"), ensure_ascii=False).encode()
        self.index, self._hash, self._time_ms = index, blake3(body).hexdigest(), time_ms
        self._state = self._state or State(self._hash, events[0]["genesis"])
        return body


def _apply_commands(state: State, commands: list[Json], index: int) -> list[Json]:
    applied: list[Json] = []

    def apply_events(events: list[Json]) -> None:
        for event in events:
            state.apply_event(event, index)
        applied.extend(events)

    for command in commands:
        apply_events(rules.decide_command(state, command))
        apply_events(settlement.promote_standby(state))
    apply_events(settlement.pay_due_turns(state))
    apply_events(settlement.void_overdue_turns(state))
    return applied
