"""Derives the configurations of consensus from the ledger's entries, committed or not."""

import msgspec
from msgspec.structs import replace

from mirelay.consensus.configuration import Configuration, ConfigurationHistory
from mirelay.consensus.log import LogReader
from mirelay.consensus.messages import Entry
from mirelay.protocol.entries import GENESIS_INDEX
from mirelay.protocol.network import Role
from mirelay.replica.core import AppliedState
from mirelay.replica.entry_reader import read_genesis_entry

_EVENT_TYPE_PREFIX = b'"type":"member_'  # It spares most entries the decoding.


class _Member(msgspec.Struct):
    role: str
    index: int


class _Event(msgspec.Struct):
    type: str
    member: _Member | None = None
    role: object = Role.REPLICA
    index: int = 0


class _Payload(msgspec.Struct):
    events: tuple[_Event, ...] = ()


_PAYLOAD_DECODER = msgspec.json.Decoder(_Payload)


def load_configurations(log: LogReader, applied: AppliedState | None) -> ConfigurationHistory:
    """Return the history of `log`, of which `applied` covers a prefix."""
    base, state = Configuration(0, ()), applied.ledger_state if applied else None
    if state is not None:
        learner_id = state.learner.index if state.learner else None
        voter_ids = tuple(state.list_indexes(Role.REPLICA))
        base = Configuration(state.configuration_index, voter_ids, learner_id)
    history = ConfigurationHistory(base, _read_configuration)
    history.record_log(log, state.index + 1 if state else GENESIS_INDEX)
    return history


def _read_configuration(previous: Configuration, entry: Entry) -> Configuration:
    if entry.index == GENESIS_INDEX:
        members = read_genesis_entry(entry).get_genesis().members
        return Configuration(entry.index, tuple(m.index for m in members if m.role is Role.REPLICA))
    if not isinstance(entry.payload, bytes) or _EVENT_TYPE_PREFIX not in entry.payload:
        return previous
    result = previous
    for event in _PAYLOAD_DECODER.decode(entry.payload).events:
        if event.type == "member_added" and event.member and event.member.role == Role.REPLICA:
            result = replace(result, index=entry.index, learner_id=event.member.index)
        elif event.type == "member_promoted":
            result = Configuration(entry.index, (*result.voter_ids, event.index))
        elif event.type == "member_removed" and event.role == Role.REPLICA:
            result = Configuration(entry.index, tuple(sorted({*result.voter_ids} - {event.index})))
    return result
