"""`ledger verify` decides no retired entry again, but checks the invariants of its events."""

import json

import msgspec
import pytest

from mirelay.ledger.machine import Ledger
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.entries import HeadStatement
from mirelay.protocol.events import MemberReplaced, Transfer
from mirelay.protocol.network import Member, Role
from mirelay.protocol.records import Outcome
from mirelay.protocol.signing import Purpose
from mirelay.storage.keys import load_key
from tests.ledger.driver import forge_entry
from tests.releases.test_stored_data import extract_archive, load_entries, load_replica_config
from tests.releases.test_turn_states import ARCHIVE_PATH

LATE_TIME_MS = 10**6  # After every window.


class Forger:
    """Appends an entry to a ledger of 0.3.0, with a valid hash and a replica's signature."""

    def __init__(self, directory):
        self._entries = load_entries(directory / "ledger.jsonl")
        config = load_replica_config(NetworkLayout(directory / "network"), 0)
        self._key, ledger = load_key(config.signing_key_file), Ledger(self._entries[0])
        for entry in self._entries[1:]:
            ledger.apply_entry(entry)
        self._state = ledger.state
        turn_ids = json.loads((directory / "expected.json").read_text())["turn_ids"]
        self.turns = {name: ledger.state.turns[turn_id] for name, turn_id in turn_ids.items()}

    def create_payment(self, name):
        return close_turn(
            self._state, self.turns[name], Outcome.PAID, "checks_passed", (), reward=100
        )

    def verify_entry(self, time_ms, events):
        last, head = self._entries[-1], self._state.head
        entry = forge_entry(
            last,
            index=last.index + 1,
            previous_hash=last.hash,
            time_ms=time_ms,
            commands=[],
            events=msgspec.to_builtins(events),
        )
        statement = HeadStatement(entry.index, entry.hash, time_ms, head.version, head.weights_hash)
        signed_head = self._key.sign(self._state.network_id, Purpose.HEAD, statement)
        line = msgspec.json.encode({**entry.to_stored_entry(), "signed_head": signed_head})
        return verify_ledger([*(item.encode_json() for item in self._entries), line])


@pytest.fixture(scope="module")
def forger(tmp_path_factory):
    return Forger(
        extract_archive(ARCHIVE_PATH, tmp_path_factory.mktemp("stored")) / "holder_submitted"
    )


def test_payment_verifies_only_from_the_end_of_its_window(forger):
    end_ms, events = forger.turns["audited"].window_end_ms, forger.create_payment("audited")
    summary = forger.verify_entry(end_ms, events)
    assert summary.retired_entry_count == summary.entry_count - 1
    with pytest.raises(LedgerVerificationError, match="precedes the end of a window"):
        forger.verify_entry(end_ms - 1, events)


@pytest.mark.parametrize(
    ("name", "message"),
    [
        ("awaiting_audit", "precedes the end"),
        ("challenged", "precedes the end"),
        ("successor", "cannot follow the state training"),
        ("holder_submitted", "cannot follow the state submitted"),
        ("refused", "cannot follow the state refused"),
        ("paid", "not open"),
    ],
)
def test_payment_of_an_unchecked_or_closed_turn_fails(forger, name, message):
    with pytest.raises(LedgerVerificationError, match=message):
        forger.verify_entry(LATE_TIME_MS, forger.create_payment(name))


def test_second_payment_of_one_reward_fails(forger):
    turn = forger.turns["audited"]
    transfer = Transfer(f"reserved:{turn.turn_id}", turn.account_id, 100)
    with pytest.raises(LedgerVerificationError, match="the source holds 0"):
        forger.verify_entry(LATE_TIME_MS, [*forger.create_payment("audited"), transfer])


def test_key_that_the_operator_did_not_request_fails(forger):
    member = Member(Role.REPLICA, 1, 1, "a" * 64, "https://127.0.0.1:1", "https://127.0.0.1:2")
    with pytest.raises(LedgerVerificationError, match="without a request of the operator"):
        forger.verify_entry(LATE_TIME_MS, [MemberReplaced(member)])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="F1721: retired rules are gone"
)
def test_transfer_that_a_replica_forged_fails(forger):
    with pytest.raises(LedgerVerificationError):
        transfer = Transfer("reward_pool", forger.turns["audited"].account_id, 1)
        forger.verify_entry(LATE_TIME_MS, [transfer])
