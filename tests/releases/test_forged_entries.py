"""`ledger verify` decides no retired entry again, but recomputes its transfers."""

import json
import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.machine import Ledger
from mirelay.ledger.rules.abandonment import defer_turn
from mirelay.ledger.rules.review import close_challenge
from mirelay.ledger.rules.settlement import close_turn
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.operator.configuration.layout import SIGNING_KEY_FILE, NetworkLayout
from mirelay.protocol.commands import (
    ChangeParameters,
    ChangeRecipe,
    ReportAudit,
    ReportChallenge,
    ReportGate,
)
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.entries import HeadStatement
from mirelay.protocol.events import (
    ChallengeOpened,
    CreditsWithdrawn,
    EnrollmentChanged,
    MemberReplaced,
    ParametersChanged,
    RecipeChanged,
    RequestApplied,
    RulesActivated,
    Transfer,
    TurnAudited,
    TurnDeferred,
)
from mirelay.protocol.network import Member, RecipeRecord, Role
from mirelay.protocol.pay import Cohort
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Audit, Challenge, Deferral, Outcome
from mirelay.protocol.signing import Purpose
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.storage.keys import load_key
from tests.ledger.driver import forge_entry
from tests.support.releases.stored_data import extract_archive, load_entries, load_replica_config
from tests.support.releases.turn_states import ARCHIVE_PATH, RULES_5_ARCHIVE_PATH

LATE_TIME_MS = 10**6  # After every window.


class Forger:
    """Appends an entry to a stored ledger, with a valid hash and a replica's signature."""

    def __init__(self, directory):
        self._entries = load_entries(directory / "ledger.jsonl")
        self._layout = NetworkLayout(directory / "network")
        config = load_replica_config(self._layout, 0)
        self._key, ledger = load_key(config.signing_key_file), Ledger(self._entries[0])
        for entry in self._entries[1:]:
            ledger.apply_entry(entry)
        self.ledger, self.state = ledger, ledger.state
        self.challenge = next(iter(ledger.state.open_challenges.values()))
        turn_ids = json.loads((directory / "expected.json").read_text())["turn_ids"]
        self.turns = {name: ledger.state.turns[turn_id] for name, turn_id in turn_ids.items()}

    def create_payment(self, name):
        return self.create_closure(name, Outcome.PAID, reward=self.turns[name].reward or 100)

    def create_closure(self, name, outcome, **amounts):
        return close_turn(self.state, self.turns[name], outcome, "checks_passed", (), **amounts)

    def find_applied_request(self, request_type):
        """Return the events from its `RequestApplied` on, and the commands."""
        for entry in self._entries:
            if len(entry.commands) == 1 and request_type in getattr(
                entry.commands[0], "payload", ""
            ):
                return entry.events, entry.commands
        raise LookupError(request_type)

    def sign_as_validator(self, request):
        path = self._layout.get_node_directory(Role.VALIDATOR, 0) / SIGNING_KEY_FILE
        return load_key(path).sign(self.state.network_id, Purpose.REQUEST, request)

    def sign_as_operator(self, request):
        key = load_key(self._layout.operator_directory / SIGNING_KEY_FILE)
        return key.sign(self.state.network_id, Purpose.REQUEST, request)

    def verify_entry(self, time_ms, events, commands=()):
        last, head = self._entries[-1], self.state.head
        entry = forge_entry(
            last,
            index=last.index + 1,
            previous_hash=last.hash,
            time_ms=time_ms,
            commands=msgspec.to_builtins(commands),
            events=msgspec.to_builtins(events),
        )
        statement = HeadStatement(entry.index, entry.hash, time_ms, head.version, head.weights_hash)
        signed_head = self._key.sign(self.state.network_id, Purpose.HEAD, statement)
        line = msgspec.json.encode({**entry.to_stored_entry(), "signed_head": signed_head})
        return verify_ledger([*(item.encode_json() for item in self._entries), line])


@pytest.fixture(scope="module", params=[3, 5], ids="rules {}".format)
def forger(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored")
    if request.param == 3:
        return Forger(extract_archive(ARCHIVE_PATH, directory) / "holder_submitted")
    forger = Forger(extract_archive(RULES_5_ARCHIVE_PATH, directory))
    forger.turns["successor"] = forger.turns["training"]
    forger.turns["holder_submitted"] = forger.turns["submitted"]
    return forger


only_rules_3 = pytest.mark.parametrize("forger", [3], indirect=True)
only_rules_5 = pytest.mark.parametrize("forger", [5], indirect=True)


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
        ("refused", "cannot follow the state refused|not open"),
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


def test_transfer_that_a_replica_forged_fails(forger):
    transfer = Transfer("reward_pool", forger.turns["audited"].account_id, 1)
    with pytest.raises(LedgerVerificationError, match=r"has Transfer.* against its other events"):
        forger.verify_entry(LATE_TIME_MS, [transfer])


@pytest.mark.parametrize(
    "name", ["withdrawal", "reward", "omitted refund", "forfeit", "audit", "bond", "dismissal"]
)
def test_consistent_events_that_a_replica_forged_fail(forger, name):
    turn, challenge = forger.turns["audited"], forger.challenge
    account_id = forger.turns["paid"].account_id
    events = {
        "withdrawal": [CreditsWithdrawn(account_id, 1, ""), Transfer(account_id, "withdrawn", 1)],
        "reward": forger.create_closure("audited", Outcome.PAID, reward=abs(turn.reward - 1)),
        "omitted refund": forger.create_payment("audited")[:1],
        "forfeit": forger.create_closure("audited", Outcome.OVERTURNED, forfeited=turn.deposit),
        "audit": [TurnAudited(forger.turns["awaiting_audit"].turn_id, Audit(0, 100, 10**6))],
        "bond": [
            ChallengeOpened(Challenge(9, turn.turn_id, account_id, 1, "")),
            Transfer(account_id, "bond:9", 1),
        ],
        "dismissal": close_challenge(challenge, False, ()),
    }[name]
    with pytest.raises(LedgerVerificationError, match=r"its other events|a new signed request"):
        forger.verify_entry(LATE_TIME_MS, events)


@pytest.mark.parametrize("request_type", ["fund_pool", "redeem_voucher"])
def test_request_that_a_replica_applies_again_fails(forger, request_type):
    with pytest.raises(LedgerVerificationError, match="without a new signed request"):
        forger.verify_entry(LATE_TIME_MS, *forger.find_applied_request(request_type))


def test_audit_with_another_reward_or_with_a_cohort_fails(forger):
    turn_id = forger.turns["awaiting_audit"].turn_id
    message = forger.sign_as_validator(ReportAudit(turn_id, "0" * 64, 0))
    audit = Audit(0, 100, 0, example_count=0, size_percent=100)
    events = [RequestApplied(message.compute_id()), TurnAudited(turn_id, audit)]
    with pytest.raises(LedgerVerificationError, match="expected reward=0"):
        forger.verify_entry(LATE_TIME_MS, events, [message])
    events[1] = TurnAudited(turn_id, replace(audit, reward=0))
    forger.verify_entry(LATE_TIME_MS, events, [message])
    events[1] = TurnAudited(turn_id, replace(audit, reward=0, cohort=Cohort(1000, -1)))
    with pytest.raises(LedgerVerificationError, match="without a new signed request"):
        forger.verify_entry(LATE_TIME_MS, events, [message])


@pytest.mark.parametrize(("name", "rules_version"), [("scored-ledger", 3), ("scored-ledger-5", 5)])
def test_rewards_that_the_retired_rules_decided_verify(name, rules_version):
    path = Path(__file__).parent / "archives" / f"{name}.jsonl.xz"
    summary = verify_ledger(lzma.decompress(path.read_bytes()).splitlines())
    assert (summary.rules_version, summary.version >= 96) == (rules_version, True)


@pytest.mark.parametrize("name", ["parameters", "calibration"])
def test_terms_that_differ_from_the_signed_ones_fail(forger, name):
    """A higher `max_reward` raises every reward, and another calibration resets their scale."""
    state = forger.state
    if name == "parameters":
        revision, signed = state.parameters_revision + 1, state.parameters
        request_type, event_type = ChangeParameters, ParametersChanged
        forged = replace(signed, max_reward=signed.max_reward + 1)
    else:
        revision, signed = state.recipe_revision + 1, RecipeRecord("{}", "{}")
        request_type, event_type = ChangeRecipe, RecipeChanged
        forged = RecipeRecord("{}", "[]")
    message = forger.sign_as_operator(request_type(revision, signed, ""))
    applied = RequestApplied(message.compute_id())
    forger.verify_entry(LATE_TIME_MS, [applied, event_type(revision, signed, "")], [message])
    with pytest.raises(LedgerVerificationError, match="without a new signed request"):
        forger.verify_entry(LATE_TIME_MS, [applied, event_type(revision, forged, "")], [message])


@only_rules_5
@pytest.mark.parametrize(
    "name",
    [
        "fee",
        "kept reserve",
        "withheld reward",
        "deferred reward",
        "rules",
        "enrollment",
        "waived bond",
    ],
)
def test_forged_event_of_rules_5_fails(forger, name):
    turn_id, challenge, messages = forger.turns["training"].turn_id, forger.challenge, []
    events = {
        "fee": forger.create_closure("training", Outcome.ABANDONED, forfeited=1),
        "kept reserve": [TurnDeferred(turn_id, Deferral("withdrawn", (), LATE_TIME_MS, 0))],
        "withheld reward": forger.create_closure("audited", Outcome.VOIDED),
        "deferred reward": defer_turn(
            forger.state, forger.turns["audited"], Deferral("challenge_upheld", (), LATE_TIME_MS, 0)
        ),
        "rules": [RulesActivated(3), RulesActivated(5)],
        "enrollment": [EnrollmentChanged(Enrollment())],
        "waived bond": close_challenge(challenge, False, ()),
    }[name]
    if name == "waived bond":
        finding = Reason("dormant_attack", {"has_reference_turns": 1})
        messages = [
            forger.sign_as_validator(
                ReportChallenge(challenge.challenge_id, "0" * 64, True, finding)
            )
        ]
        events.insert(0, RequestApplied(messages[0].compute_id()))
    with pytest.raises(LedgerVerificationError, match=r"its other events|a new signed request"):
        forger.verify_entry(LATE_TIME_MS, events, messages)


@only_rules_5
@pytest.mark.parametrize(
    "change", [{"window_end_ms": LATE_TIME_MS}, {"weights_hash": "0" * 64}, {"scale_percent": 1}]
)
def test_version_that_differs_from_its_verdict_fails(forger, change):
    turn = forger.turns["submitted"]
    report = ReportGate(turn.turn_id, compute_subject_hash(turn))
    state = forger.ledger.fork().state
    state.time_ms = LATE_TIME_MS
    applied, event = decide_command(state, message := forger.sign_as_validator(report))
    with pytest.raises(LedgerVerificationError, match="signed_head does not describe"):
        forger.verify_entry(LATE_TIME_MS, [applied, event], [message])  # Only the head is stale.
    with pytest.raises(LedgerVerificationError, match="without a new signed request"):
        forger.verify_entry(LATE_TIME_MS, [applied, replace(event, **change)], [message])


@only_rules_3
@pytest.mark.parametrize(
    "fee",
    [
        101,  # `expiry_fee` is 100.
        pytest.param(
            100,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="F1721: only its limit is checked"
            ),
        ),
    ],
)
def test_forged_fee_of_a_successor_fails(forger, fee):
    """Its own release charges a successor only `withdrawal_fee`, which is 10."""
    forger.verify_entry(
        LATE_TIME_MS, forger.create_closure("successor", Outcome.ABANDONED, forfeited=10)
    )
    events = forger.create_closure("successor", Outcome.ABANDONED, forfeited=fee)
    with pytest.raises(LedgerVerificationError, match="against its other events"):
        forger.verify_entry(LATE_TIME_MS, events)
