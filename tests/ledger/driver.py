"""Applies commands to a `Ledger` in memory, with deterministic keys and nonces."""

import contextlib
import itertools
from unittest import mock

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.protocol import commands, events, rules_versions
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.entries import Proposal, decode_body
from mirelay.protocol.network import (
    Genesis,
    Member,
    Parameters,
    RecipeRecord,
    Role,
    TaskSpecification,
)
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Evaluation
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import BlobReference, encode_canonical_json
from mirelay.protocol.vouchers import VoucherToken
from tests.support.findings import FULL_SCORE, GATE_FINDINGS, HARM

DEPOSIT = 400
MAX_REWARD = 100
BOND = 100
WINDOW_MS = 5000
TURN_TIMEOUT_MS = 2000
MAX_UPLOAD_BYTES = 1000
INITIAL_BALANCE = 1000
INITIAL_POOL = 10_000


def compute_hash(label):
    return blake3(label.encode()).hexdigest()


def create_key(label):
    return SigningKey(bytes.fromhex(compute_hash(label)))


OPERATOR, REPLICA = create_key("operator"), create_key("replica")
VALIDATORS = [create_key(f"validator {index}") for index in range(2)]
HOLDER, SUCCESSOR, CHALLENGER = CONTRIBUTORS = [
    create_key(f"account {index}") for index in range(3)
]
UNREGISTERED = create_key("unregistered")


def create_genesis(**overrides):
    parameters = Parameters(
        turn_duration_ms=1000,
        turn_timeout_ms=TURN_TIMEOUT_MS,
        lease_ms=500,
        gate_timeout_ms=1000,
        window_ms=WINDOW_MS,
        max_upload_bytes=MAX_UPLOAD_BYTES,
        deposit=DEPOSIT,
        max_reward=MAX_REWARD,
        challenge_bond=BOND,
        pipeline_depth=1,
    )
    members = (
        Member(
            Role.REPLICA, 0, 0, REPLICA.public_key, "https://127.0.0.1:1", "https://127.0.0.1:2"
        ),
        *(Member(Role.VALIDATOR, index, 0, key.public_key) for index, key in enumerate(VALIDATORS)),
    )
    blob = BlobReference(compute_hash("blob"), 1)
    task = TaskSpecification("test", "{}", "{}", compute_hash("secret"), blob)
    parameters = replace(parameters, **overrides)
    return Genesis("test", OPERATOR.public_key, members, parameters, task, compute_hash("0"), blob)


def get_events(entry, event_type):
    return [event for event in entry.events if isinstance(event, event_type)]


def get_refusal_code(entry):
    """Return the code of an entry that consists of one refusal, and so changes nothing."""
    (event,) = entry.events
    assert isinstance(event, events.CommandRefused), event
    return event.code


def forge_entry(entry, **changes):
    """Return `entry` with other fields in its body, and the hash of that body."""
    return decode_body(encode_canonical_json({**msgspec.json.decode(entry.body), **changes}))


class LedgerDriver:
    """Each method appends one entry. The `complete_` and `start_` methods require success."""

    def __init__(self, rules_version=None, **overrides):
        entry = create_genesis_entry(create_genesis(**overrides))
        self.ledger = Ledger(forge_entry(entry, rules_version=rules_version or entry.rules_version))
        self.state = self.ledger.state
        self.entries = [self.ledger.genesis_entry]
        self._nonces = map(str, itertools.count())

    @classmethod
    def create_funded(cls, **overrides):
        driver = cls(**overrides)
        driver.send(OPERATOR, commands.FundPool(INITIAL_POOL))
        for key in CONTRIBUTORS:
            driver.redeem_voucher(key, INITIAL_BALANCE)
        return driver

    @classmethod
    @contextlib.contextmanager
    def create_retired(cls, **overrides):
        """Yield a ledger that this code decides as rules 5, and upgrade it after the block."""
        with mock.patch.object(rules_versions, "MIN_RULES_VERSION", 5):
            yield (driver := cls.create_funded(rules_version=5, **overrides))
        driver.apply(commands.UpgradeRules(rules_versions.MIN_RULES_VERSION, "0"))

    def apply(self, *command_list, elapsed_ms=0):
        entry = self.ledger.fork().apply_proposal(
            Proposal(self.state.time_ms + elapsed_ms, command_list)
        )
        self.ledger.apply_entry(entry)
        self.entries.append(entry)
        return entry

    def advance_time(self, elapsed_ms):
        return self.apply(elapsed_ms=elapsed_ms)

    def sign(self, key, request):
        request = replace(request, nonce=next(self._nonces))
        return key.sign(self.state.network_id, Purpose.REQUEST, request)

    def send(self, key, request):
        return self.apply(self.sign(key, request))

    def create_voucher(self, amount, *, is_sponsored=False, signer=OPERATOR):
        voucher = commands.Voucher(amount, is_sponsored, next(self._nonces))
        return VoucherToken.create(signer, self.state.network_id, voucher)

    def redeem_voucher(self, key, amount, *, is_sponsored=False):
        voucher = self.create_voucher(amount, is_sponsored=is_sponsored)
        return self.send(key, voucher.create_request(key.public_key))

    def assign_turn(self, key):
        if key.public_key not in self.state.tickets:
            self.send(key, commands.JoinQueue())
        return self.apply(commands.AssignTurn(key.public_key, self.state.head.version))

    def submit_turn(self, key, turn_id, size_bytes=100):
        return self.send(key, create_submission(turn_id, self.state.head, size_bytes))

    def withdraw_turn(self, key=HOLDER):
        """Return a new turn that is withdrawn."""
        turn_id = self.start_turn(key)
        self.send(key, commands.WithdrawTurn(turn_id))
        return self.state.turns[turn_id]

    def void_turn(self, turn_id, key=HOLDER):
        self.submit_turn(key, turn_id)
        return self.apply(commands.VoidTurn(turn_id, (Reason("outage"),)))

    def add_account(self, balance=INITIAL_BALANCE):
        key = create_key(f"added account {next(self._nonces)}")
        self.redeem_voucher(key, balance)
        return key

    def hash_turn(self, turn_id, challenge=None):
        """Return the `subject_hash` of a verdict, or a placeholder if there is no such turn."""
        turn = self.state.turns.get(turn_id)
        return compute_subject_hash(turn, challenge) if turn else "0" * 64

    def hash_challenge(self, challenge_id):
        challenge = self.state.open_challenges.get(challenge_id)
        return self.hash_turn(challenge.turn_id if challenge else 0, challenge)

    def report_gate(self, turn_id, decision=GateDecision.ACCEPT, scale_percent=100):
        scaled_hash = f"{turn_id:061x}{scale_percent:03}" if scale_percent < 100 else None
        report = commands.ReportGate(
            turn_id, self.hash_turn(turn_id), GATE_FINDINGS[decision], scale_percent, scaled_hash
        )
        return self.send(VALIDATORS[0], report)

    def report_audit(self, turn_id, score_micros=FULL_SCORE, example_count=1024):
        report = commands.ReportAudit(turn_id, self.hash_turn(turn_id), score_micros, example_count)
        return self.send(VALIDATORS[1], report)

    def report_confirmation(self, turn_id, finding=HARM, validator_index=1, challenge_id=None):
        subject_hash = self.hash_turn(turn_id, self.state.open_challenges.get(challenge_id))
        report = commands.ReportConfirmation(turn_id, subject_hash, finding, challenge_id)
        return self.send(VALIDATORS[validator_index], report)

    def report_first_test(self, challenge_id, *, is_supported):
        subject_hash = self.hash_challenge(challenge_id)
        report = commands.ReportChallenge(challenge_id, subject_hash, is_supported, HARM)
        return self.send(VALIDATORS[0], report)

    def report_challenge(self, challenge_id, *, is_upheld):
        """An upheld challenge takes a second entry, for its confirmation."""
        entry = self.report_first_test(challenge_id, is_supported=is_upheld)
        for event in get_events(entry, events.ChallengeSupported):
            entry = self.report_confirmation(event.turn_id, challenge_id=challenge_id)
        return entry

    def overturn_turn(self, turn_id):
        challenge_id = self.start_challenge(turn_id, self.add_account())
        return self.report_challenge(challenge_id, is_upheld=True)

    def undo_version(self, version, *, is_whole=True):
        return self.send(OPERATOR, commands.UndoVersion(version, "", is_whole))

    def create_undo_report(self, **fields):
        """By default, it subtracts all that remains of the next undo's delta."""
        head, (turn, terms) = self.state.head, find_due_undo(self.state)
        report = commands.ReportUndo(
            turn.turn_id,
            compute_subject_hash(turn, terms),
            head.version,
            head.weights_hash,
            percent=terms.max_percent,
            segments=(BlobReference(compute_hash(f"inverse on {head.version}"), 100),),
            weights_hash=compute_hash(f"version {head.version + 1}"),
        )
        return replace(report, **fields)

    def report_undo(self, **fields):
        return self.send(VALIDATORS[0], self.create_undo_report(**fields))

    def report_evaluation(self, version):
        turn_id = self.state.versions[version].turn_id or 0
        evaluation = Evaluation(version, 1, loss_micros=turn_id)
        report = commands.ReportEvaluation(turn_id, self.hash_turn(turn_id), evaluation)
        return self.send(VALIDATORS[1], report)

    def create_steering_report(self, version=None, **fields):
        """By default, it is measured at the head and changes nothing."""
        state = self.state
        record = state.head if version is None else state.versions[version]
        steering = replace(state.steering, version=record.version, **fields)
        turn_id, revisions = (
            record.turn_id or 0,
            (state.steering_revision + 1, state.recipe_revision),
        )
        return commands.ReportSteering(turn_id, self.hash_turn(turn_id), *revisions, steering)

    def report_steering(self, version=None, **fields):
        return self.send(VALIDATORS[1], self.create_steering_report(version, **fields))

    def change_recipe(self, recipe_json="{}", calibration_json="{}", steering=msgspec.UNSET):
        revision, record = (
            self.state.recipe_revision + 1,
            RecipeRecord(recipe_json, calibration_json),
        )
        return self.send(OPERATOR, commands.ChangeRecipe(revision, record, "", steering))

    def change_parameters(self, **changes):
        parameters = replace(self.state.parameters, **changes)
        revision = self.state.parameters_revision + 1
        return self.send(OPERATOR, commands.ChangeParameters(revision, parameters, ""))

    def set_excluded(self, key, is_excluded=True):
        return self.send(OPERATOR, commands.SetExcluded(key.public_key, is_excluded, "Spam."))

    def start_turn(self, key=HOLDER):
        (event,) = get_events(self.assign_turn(key), events.TurnAssigned)
        return event.turn_id

    def complete_turn(self, key=HOLDER):
        """Return the id of a new turn that is accepted and awaits its audit."""
        turn_id = self.start_turn(key)
        self.submit_turn(key, turn_id)
        assert get_events(self.report_gate(turn_id), events.VersionAccepted)
        return turn_id

    def start_challenge(self, turn_id, key=CHALLENGER, evidence=""):
        entry = self.send(key, commands.OpenChallenge(turn_id, 10 * BOND, evidence))
        (event,) = get_events(entry, events.ChallengeOpened)
        return event.challenge.challenge_id

    def get_balance(self, key):
        return self.state.balances.get_amount(key.public_key)

    def get_sponsored_balance(self, key):
        return self.state.balances.get_amount(f"sponsored:{key.public_key}")

    def get_books(self):
        return self.state.balances.compute_books()

    def get_settlement(self, turn_id):
        """Return (outcome, reward, refunded, forfeited), or None for an open turn."""
        item = self.state.turns[turn_id].settlement
        return item and (item.outcome, item.reward, item.refunded, item.forfeited)

    def export_lines(self, signer=REPLICA):
        head = signer.sign(self.state.network_id, Purpose.HEAD, self.ledger.create_head_statement())
        last_line = msgspec.json.encode({**self.entries[-1].to_stored_entry(), "signed_head": head})
        return [*(entry.encode_json() for entry in self.entries[:-1]), last_line]


def create_submission(turn_id, parent, size_bytes=100):
    segment = BlobReference(compute_hash(f"segment {turn_id}"), size_bytes)
    return commands.SubmitTurn(
        turn_id, parent.version, parent.weights_hash, (segment,), compute_hash(f"weights {turn_id}")
    )
