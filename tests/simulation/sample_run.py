"""A small correct run, produced by the real state machine, that tests then mutate."""

from dataclasses import dataclass

import msgspec

from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.protocol import commands
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Genesis, Member, Parameters, Role, TaskSpecification
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import BlobReference
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import Exchange, History, ReplicaObservation
from tests.support.findings import FULL_SCORE, GATE_FINDINGS, HARM

OPERATOR, VALIDATOR, HOLDER, CHALLENGER, *REPLICAS = (SigningKey(bytes([n]) * 32) for n in range(7))
BLOB = BlobReference("b" * 64, 10)
WINDOW_MS = 20_000
GENESIS = Genesis(
    name="sample",
    operator_key=OPERATOR.public_key,
    members=(
        *(Member(Role.REPLICA, index, 0, key.public_key) for index, key in enumerate(REPLICAS)),
        Member(Role.VALIDATOR, 0, 0, VALIDATOR.public_key),
    ),
    parameters=Parameters(
        turn_duration_ms=1000,
        turn_timeout_ms=5000,
        lease_ms=3000,
        gate_timeout_ms=5000,
        window_ms=WINDOW_MS,
        max_upload_bytes=100,
    ),
    task=TaskSpecification("task", "{}", "{}", "5" * 64, BLOB),
    weights_hash="0" * 64,
    weights=BLOB,
)


@dataclass
class SampleRun:
    entries: list
    records: list

    def find_events(self, event_type, **fields):
        return [
            event
            for entry in self.entries
            for event in entry["events"]
            if event["type"] == event_type and fields.items() <= event.items()
        ]

    def find_entry(self, event):
        return next(entry for entry in self.entries if any(e is event for e in entry["events"]))

    def find_exchanges(self, path):
        return [r for r in self.records if isinstance(r, Exchange) and r.path.startswith(path)]

    def replace_record(self, record, **changes):
        self.records[self.records.index(record)] = msgspec.structs.replace(record, **changes)

    def create_views(self):
        return LedgerView(self.entries), History(self.records)


def to_json(value):
    return msgspec.json.decode(msgspec.json.encode(value))


class _Builder:
    """Ledger time equals the recorder's clock, and one client reads after every entry."""

    def __init__(self):
        self.ledger = Ledger(create_genesis_entry(GENESIS))
        self.state = self.ledger.state
        self.run = SampleRun([self.ledger.genesis_entry.to_stored_entry()], [])

    def commit_commands(self, *entry_commands, step_ms=1000):
        entry = self.ledger.apply_proposal(Proposal(self.state.time_ms + step_ms, entry_commands))
        self.run.entries.append(entry.to_stored_entry())
        head = self.ledger.create_head_statement()
        self.record_exchange("/v1/head", head)
        self.record_exchange("/v1/ledger", [entry.to_stored_entry()])
        books = self.state.balances.compute_books()
        self.record_exchange("/v1/status", {"version": head.version, "books": books})
        balance = self.state.balances.get_amount(HOLDER.public_key)
        account = {"balance": balance, "sponsored_balance": 0}
        self.record_exchange(f"/v1/accounts/{HOLDER.public_key}", account)
        for turn_id in range(1, len(self.state.turns) + 1):
            self.record_exchange(f"/v1/turns/{turn_id}", self.state.get_turn(turn_id))

    def send_request(self, key, request):
        signed = key.sign(self.state.network_id, Purpose.REQUEST, request)
        self.commit_commands(signed)
        receipt = {"request_id": signed.compute_id(), "ledger_index": self.state.index}
        self.record_exchange("/v1/requests", receipt, to_json(signed))

    def record_exchange(self, path, response, request=None):
        now_s = self.state.time_ms / 1000
        exchange = Exchange(
            client_id="client",
            method="POST" if request else "GET",
            path=path,
            sent_s=now_s - 0.01,
            received_s=now_s + 0.01,
            request=request,
            status=200,
            ledger_index=self.state.index,
            response=to_json(response),
        )
        self.run.records.append(exchange)

    def run_turn(self, decision):
        self.send_request(HOLDER, commands.JoinQueue())
        self.commit_commands(commands.AssignTurn(HOLDER.public_key, self.state.head.version))
        turn_id = len(self.state.turns)
        if decision is None:
            self.commit_commands(commands.ExpireTurn(turn_id, ()))
            return
        parent = self.state.head.version, self.state.head.weights_hash
        self.send_request(HOLDER, commands.SubmitTurn(turn_id, *parent, (BLOB,), str(turn_id) * 64))
        subject_hash = compute_subject_hash(self.state.turns[turn_id])
        self.send_request(
            VALIDATOR, commands.ReportGate(turn_id, subject_hash, GATE_FINDINGS[decision])
        )
        if decision is commands.GateDecision.ACCEPT:
            self.send_request(VALIDATOR, commands.ReportAudit(turn_id, subject_hash, FULL_SCORE))


def create_sample_run():
    """Turn 1 is challenged and paid, 2 is rejected, 3 expires and is deferred, and 4 is paid."""
    builder = _Builder()
    builder.send_request(OPERATOR, commands.FundPool(1000))
    for key in (HOLDER, CHALLENGER):
        voucher = OPERATOR.sign(builder.state.network_id, Purpose.VOUCHER, commands.Voucher(5000))
        builder.send_request(key, commands.RedeemVoucher(voucher))
    builder.run_turn(commands.GateDecision.ACCEPT)
    builder.send_request(CHALLENGER, commands.OpenChallenge(1, 100))
    subject_hash = compute_subject_hash(builder.state.turns[1], builder.state.open_challenges[1])
    builder.send_request(VALIDATOR, commands.ReportChallenge(1, subject_hash, False, HARM))
    for decision in (commands.GateDecision.REJECT, None, commands.GateDecision.ACCEPT):
        builder.run_turn(decision)
    builder.commit_commands(step_ms=WINDOW_MS)
    builder.send_request(HOLDER, commands.WithdrawCredits(50, "reference"))
    entry_hashes = tuple(entry["hash"] for entry in builder.run.entries)
    builder.run.records += [
        ReplicaObservation(index, entry_hashes, ("0" * 64, "1" * 64, "4" * 64)) for index in (0, 1)
    ]
    return builder.run
