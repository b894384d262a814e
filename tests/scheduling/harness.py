"""A scheduler on a real ledger, in which every proposal commits at once."""

import itertools
import random
from collections import Counter

from msgspec.structs import replace

from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.protocol import commands, events
from mirelay.protocol.api import Presence
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.scheduler import Scheduler
from tests.deterministic.network_definition import (
    OPERATOR_KEY,
    PARAMETERS,
    compute_hash,
    create_blob,
    create_genesis,
    create_member,
    create_message,
)
from tests.support.findings import FULL_SCORE, GATE_FINDINGS

STEP_MS = 100


class Harness:
    """Lease 1,600 ms, turn timeout 5,000 ms and gate timeout 2,000 ms."""

    def __init__(self, account_count=2, seed=0, **parameters):
        self.ledger = Ledger(
            create_genesis_entry(create_genesis(1, replace(PARAMETERS, **parameters)))
        )
        self.state = self.ledger.state
        self._random = random.Random(seed)
        self._sequences = itertools.count()
        self.issued_commands = Counter()
        self.presence_fields = {}  # Overrides of each account's polls.
        self.change_leader()
        self.apply_request(OPERATOR_KEY, commands.FundPool(100_000))
        self.accounts = []
        for _ in range(account_count):
            self.add_account()

    def add_account(self, balance=10_000, *, is_sponsored=False):
        account_id = compute_hash(f"account-{len(self.accounts)}")
        self.accounts.append(account_id)
        self.state.apply_event(events.VoucherRedeemed(account_id, account_id, is_sponsored))
        destination = f"sponsored:{account_id}" if is_sponsored else account_id
        self.state.apply_event(events.Transfer("external", destination, balance))
        self.apply_request(account_id, commands.JoinQueue())
        return account_id

    def change_leader(self):
        self._contact_ms = 0
        self.clock = LedgerClock(self.state.time_ms, self._contact_ms)
        self.scheduler = Scheduler(self.state, self.clock, self._random)

    def apply_request(self, signer, request):
        message = create_message(signer, request)
        self.ledger.apply_proposal(Proposal(self.clock.time_ms, (message,)))
        assert self.state.receipts[message.compute_id()].refusal is None

    def poll_presence(self, account_id, *, has_head=True, device_id="laptop"):
        self.scheduler.create_presence_reply(account_id)  # It ends the previous, held poll.
        turn = self.state.find_pending_turn(account_id)
        presence = Presence(
            device_id,
            next(self._sequences),
            self.state.head.weights_hash if has_head else None,
            turn and turn.turn_id,
        )
        presence = replace(presence, **self.presence_fields.get(account_id, {}))
        self.scheduler.record_presence(account_id, presence)
        return self.scheduler.create_presence_reply(account_id)

    def advance_clock(self, duration_ms):
        for _ in range(duration_ms // STEP_MS):
            self._contact_ms += STEP_MS
            self.clock.advance_time(self._contact_ms, can_commit=True)

    def run_for(self, duration_ms, ready=(), unready=(), *, has_validator=True):
        """Each step, the `ready` accounts poll with the head and the `unready` ones without."""
        for _ in range(duration_ms // STEP_MS):
            self.advance_clock(STEP_MS)
            for account_id in (*ready, *unready):
                self.poll_presence(account_id, has_head=account_id in ready)
            if has_validator:
                self.scheduler.jobs.record_poll(0, None, self.clock.time_ms)
            self.apply_planned_commands()
            self.ledger.apply_proposal(Proposal(self.clock.time_ms, ()))

    def apply_planned_commands(self):
        planned = tuple(self.scheduler.plan_commands())
        self.issued_commands.update(type(command) for command in planned)
        if planned:
            self.ledger.apply_proposal(Proposal(self.clock.time_ms, planned))

    def assign_turn(self, account_id):
        self.run_for(STEP_MS, [account_id])
        return self.state.find_pending_turn(account_id)

    def submit_turn(self, turn):
        segment = create_blob(f"turn-{turn.turn_id}")
        head = self.state.head
        request = commands.SubmitTurn(
            turn.turn_id, head.version, head.weights_hash, (segment,), segment.hash
        )
        self.apply_request(turn.account_id, request)

    def accept_turn(self, turn, validator_index=0):
        self.submit_turn(turn)
        self.report_gate(turn, commands.GateDecision.ACCEPT, validator_index)

    def report_audit(self, turn):
        subject_hash = compute_subject_hash(self.state.turns[turn.turn_id])
        report = commands.ReportAudit(turn.turn_id, subject_hash, FULL_SCORE)
        self.apply_request(create_member(Role.VALIDATOR, 1).public_key, report)

    def report_gate(self, turn, decision, validator_index=0):
        subject_hash = compute_subject_hash(self.state.turns[turn.turn_id])
        report = commands.ReportGate(turn.turn_id, subject_hash, GATE_FINDINGS[decision])
        self.apply_request(create_member(Role.VALIDATOR, validator_index).public_key, report)

    def get_outcome(self, turn):
        """Return the outcome and the forfeited credits, or None while the turn is open."""
        settlement = self.state.turns[turn.turn_id].settlement
        return settlement and (settlement.outcome, settlement.forfeited)
