"""Decides new ledger entries, and applies stored ones."""

from functools import partial
from typing import Self

from mirelay.ledger.books import LedgerInvariantError
from mirelay.ledger.decisions import decide_command
from mirelay.ledger.rules.abandonment import abandon_refused_turns
from mirelay.ledger.rules.settlement import close_due_turns
from mirelay.ledger.state import LedgerState
from mirelay.ledger.tables import fork_value
from mirelay.protocol import rules_versions
from mirelay.protocol.commands import Command, CreateNetwork, RecordColdStart, UpgradeRules
from mirelay.protocol.entries import (
    GENESIS_INDEX,
    GENESIS_PREVIOUS_HASH,
    LEDGER_FORMAT_VERSION,
    EntryBody,
    HeadStatement,
    LedgerEntry,
    Proposal,
    create_entry,
    decode_body,
)
from mirelay.protocol.errors import RequestError
from mirelay.protocol.events import (
    CommandRefused,
    Event,
    NetworkCreated,
    TurnClosed,
    TurnDeferred,
)
from mirelay.protocol.network import Genesis
from mirelay.protocol.signing import SignedMessage

# That time alone closes in one entry, each in about 1 kB. The rest follow in the next entries.
MAX_SETTLED_TURN_COUNT = 128


def create_genesis_entry(genesis: Genesis) -> LedgerEntry:
    """Return entry 1 of a new network. Its hash is the network id."""
    return create_entry(
        EntryBody(
            format_version=LEDGER_FORMAT_VERSION,
            rules_version=rules_versions.MAX_RULES_VERSION,
            index=GENESIS_INDEX,
            previous_hash=GENESIS_PREVIOUS_HASH,
            time_ms=0,
            commands=(CreateNetwork(genesis),),
            events=(NetworkCreated(genesis),),
        )
    )


class Ledger:
    """The state after `last_entry`. A `LedgerInvariantError` leaves it unusable."""

    def __init__(self, genesis_entry: LedgerEntry) -> None:
        rules_versions.require_known_rules(genesis_entry.rules_version)
        self.state, self.last_entry = LedgerState.from_genesis_entry(genesis_entry), genesis_entry

    @classmethod
    def restore(cls, state: LedgerState, last_entry: LedgerEntry) -> Self:
        ledger = cls.__new__(cls)
        ledger.state, ledger.last_entry = state, last_entry
        return ledger

    @property
    def genesis_entry(self) -> LedgerEntry:
        return decode_body(self.state.genesis_body)

    @property
    def has_retired_rules(self) -> bool:
        """Whether this release can decide no entry but the upgrade."""
        return self.state.rules_version < rules_versions.MIN_RULES_VERSION

    def fork(self) -> Self:
        """Return a copy, which is valid while this ledger applies only the copy's entries."""
        return self.restore(fork_value(self.state), self.last_entry)

    def apply_proposal(self, proposal: Proposal) -> LedgerEntry:
        """Decide the next entry, and apply it."""
        events = self._run_rules(proposal)
        self.last_entry = create_entry(
            EntryBody(
                format_version=LEDGER_FORMAT_VERSION,
                rules_version=self.state.rules_version,
                index=self.state.index,
                previous_hash=self.last_entry.hash,
                time_ms=proposal.time_ms,
                commands=proposal.commands,
                events=events,
            )
        )
        return self.last_entry

    def apply_entry(self, entry: LedgerEntry) -> None:
        """Apply a stored entry. Unless its rules are retired, they must give the same events."""
        state, previous = self.state, self.last_entry
        rules_versions.require_known_rules(entry.rules_version)
        self._require_successor(entry)
        if self.has_retired_rules and entry.rules_version < rules_versions.MIN_RULES_VERSION:
            self.apply_decided_entry(entry)
        elif (events := self._decide_stored_entry(entry)) != entry.events:
            pairs = zip((*entry.events, None), (*events, None), strict=False)
            stored, decided = next(pair for pair in pairs if pair[0] != pair[1])
            raise LedgerInvariantError(
                f"The events of entry {entry.index} do not follow from its commands under this "
                f"release's rules_version={previous.rules_version}: it has {stored}, "
                f"expected {decided}."
            )
        if entry.rules_version != state.rules_version:
            raise LedgerInvariantError(
                f"Entry {entry.index} has rules_version={entry.rules_version}, "
                f"but {state.rules_version} is active."
            )
        self.last_entry = entry

    def apply_decided_entry(self, entry: LedgerEntry) -> None:
        """Apply the events of `entry` without deciding its commands again."""
        self._require_successor(entry)
        self._advance_time(entry.time_ms)
        self._apply_events(list(entry.events))
        self.last_entry = entry

    def create_head_statement(self) -> HeadStatement:
        entry, head = self.last_entry, self.state.head
        return HeadStatement(
            entry.index, entry.hash, entry.time_ms, head.version, head.weights_hash
        )

    def _require_successor(self, entry: LedgerEntry) -> None:
        previous = self.last_entry
        if (entry.index, entry.previous_hash) != (previous.index + 1, previous.hash):
            raise LedgerInvariantError(
                f"Entry {entry.index} has previous_hash={entry.previous_hash}, but it follows "
                f"entry {previous.index} with hash {previous.hash}."
            )

    def _decide_stored_entry(self, entry: LedgerEntry) -> tuple[Event, ...]:
        """A rejoin has fixed events, even if its predecessor had no room for every due turn."""
        is_rejoin = (
            entry.time_ms == self.state.time_ms
            and all(isinstance(command, RecordColdStart) for command in entry.commands)
            and len(entry.events) == len(entry.commands)
        )
        return self._run_rules(Proposal(entry.time_ms, entry.commands), is_rejoin=is_rejoin)

    def _run_rules(self, proposal: Proposal, *, is_rejoin: bool = False) -> tuple[Event, ...]:
        """Advance time, apply the commands in order, then pay the turns that are due."""
        state = self.state
        if self.has_retired_rules and [*map(type, proposal.commands)] != [UpgradeRules]:
            raise LedgerInvariantError(
                f"Entry {state.index + 1} must upgrade the retired "
                f"rules_version={state.rules_version}."
            )
        self._advance_time(proposal.time_ms)
        events: list[Event] = []
        for command in proposal.commands:
            events += self._apply_events(self._decide_or_refuse(command))
        return tuple(events) if is_rejoin else (*events, *self._settle_due_turns())

    def _settle_due_turns(self) -> list[Event]:
        """Each rule closes whole turns in sequence, so its events can be cut between two turns."""
        state, turn_ids = self.state, set[int]()
        events: list[Event] = []
        for decide_events in (
            partial(abandon_refused_turns, state),
            partial(close_due_turns, state, state.time_ms),
        ):
            for event in decide_events():
                if isinstance(event, TurnClosed | TurnDeferred):
                    turn_ids.add(event.turn_id)
                    if len(turn_ids) > MAX_SETTLED_TURN_COUNT:
                        return events
                events += self._apply_events([event])
        return events

    def _advance_time(self, time_ms: int) -> None:
        state = self.state
        if time_ms < state.time_ms:
            raise LedgerInvariantError(
                f"Entry {state.index + 1} moves time from {state.time_ms} to {time_ms}."
            )
        state.index += 1
        state.time_ms = time_ms

    def _decide_or_refuse(self, command: Command) -> list[Event]:
        try:
            return decide_command(self.state, command)
        except RequestError as error:
            request_id = command.compute_id() if isinstance(command, SignedMessage) else None
            return [CommandRefused(request_id, error.code)]

    def _apply_events(self, events: list[Event]) -> list[Event]:
        for event in events:
            self.state.apply_event(event)
        return events
