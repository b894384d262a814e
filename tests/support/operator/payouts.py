import pytest

from mirelay.ledger.machine import Ledger
from mirelay.operator.payments.payout_files import (
    load_payments,
)
from mirelay.operator.payments.payouts import WithdrawalTotals, compute_batch
from mirelay.protocol import commands
from mirelay.protocol.commands import GateDecision
from tests.ledger.driver import (
    BOND,
    CONTRIBUTORS,
    DEPOSIT,
    MAX_REWARD,
    OPERATOR,
    LedgerDriver,
)
from tests.support.payouts import PaymentSystem, sum_by_account

FIRST, SECOND, THIRD = CONTRIBUTORS


class PayoutDriver(LedgerDriver):
    def __init__(self, directory):
        super().__init__()
        self.payment_system = PaymentSystem(self.state.network_id, directory / "paid")

    def roll_back_ledger(self, entry_count=1):
        """Without a cold start, so nothing in the ledger reveals the loss."""
        del self.entries[entry_count:]
        self.ledger = Ledger(self.entries[0])
        self.state = self.ledger.state
        for entry in self.entries[1:]:
            self.ledger.apply_entry(entry)

    def restore_backup(self, entries):
        self.entries[:] = entries
        self.roll_back_ledger(len(entries))
        self.apply(commands.RecordColdStart(next(self._nonces)))

    @property
    def paid_totals(self):
        return self.payment_system.paid_totals

    def pay_due_rows(self, select_rows=list):
        self.payment_system.pay_rows(select_rows(self.export_batch().payments))

    def redeem_token(self, key, token):
        self.send(key, token.create_request(key.public_key))

    def withdraw_credits(self, key, amount, reference="payee"):
        self.send(key, commands.WithdrawCredits(amount, reference))

    def lose_bond(self, key):
        """Like the next one, it changes nothing if the account lacks the credits."""
        if self.get_balance(key) >= BOND:
            self.report_challenge(self.start_challenge(self._start_window(), key), is_upheld=False)

    def forfeit_deposit(self, key, challenger=None):
        if self.get_balance(key) >= DEPOSIT and (
            not challenger or self.get_balance(challenger) >= BOND
        ):
            self.send(OPERATOR, commands.FundPool(MAX_REWARD))
            self.submit_turn(key, turn_id := self.start_turn(key))
            self.report_gate(turn_id, GateDecision.ACCEPT if challenger else GateDecision.REJECT)
            if challenger:
                self.report_challenge(self.start_challenge(turn_id, challenger), is_upheld=True)

    def _start_window(self):
        self.send(OPERATOR, commands.FundPool(MAX_REWARD))
        self.report_audit(turn_id := self.complete_turn(self.add_account()))
        return turn_id

    def export_batch(self, number=None, paid_payments=None):
        totals, network_id = WithdrawalTotals(OPERATOR), self.state.network_id
        system = self.payment_system
        for entry in self.entries:
            totals.add_entry(entry)
        paid_payments = paid_payments or load_payments(network_id, [system.directory])
        return compute_batch(network_id, number or system.next_number, totals, paid_payments)

    def pay_batch(self):
        """Return the amounts of `CONTRIBUTORS`."""
        self.payment_system.pay_rows(payments := self.export_batch().payments)
        return [sum_by_account(payments)[key.public_key] for key in CONTRIBUTORS]


@pytest.fixture
def driver(tmp_path):
    return PayoutDriver(tmp_path)
