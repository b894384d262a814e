"""Payouts from a payment system's totals: `python -m tests.operator.payout_designs`."""

import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from mirelay.operator.payments.payout_files import take_credits
from mirelay.protocol import events
from tests.ledger.driver import WINDOW_MS
from tests.operator.test_payout_histories import WORKLOADS, measure_history
from tests.support.operator.payouts import PayoutDriver
from tests.support.payouts import sum_by_account


class Row(msgspec.Struct):
    account_id: str
    source: str
    amount: int


class AccountTotals(PayoutDriver):
    """An account is due its withdrawals minus its paid total."""

    def __init__(self, directory):
        super().__init__(directory)
        self.rows = []

    @property
    def paid_totals(self):
        return sum_by_account(self.rows)

    def compute_charges(self):
        return self.paid_totals

    def list_due_rows(self):
        due = sum_by_account(self.state.withdrawals) - self.compute_charges()
        return [Row(account_id, "", amount) for account_id, amount in due.items()]

    def pay_due_rows(self, select_rows=list):
        self.rows += select_rows(self.list_due_rows())


class WrittenOffTotals(AccountTotals):
    """A restore writes off what was paid beyond the credits that the backup owes the account."""

    def __init__(self, directory):
        super().__init__(directory)
        self.write_offs = {}  # By the hash of the entry that would record them.

    def compute_charges(self):
        kept = (self.write_offs[e.hash] for e in self.entries if e.hash in self.write_offs)
        return self.paid_totals - sum(kept, Counter())

    def restore_backup(self, entries):
        super().restore_backup(entries)
        entry_hash = self.entries[-1].hash
        self.advance_time(WINDOW_MS)  # Settles the turns whose rewards were pending.
        owed = sum_by_account(self.state.withdrawals)
        owed.update({key: self.state.balances.get_amount(key) for key in self.paid_totals})
        self.write_offs[entry_hash] = self.compute_charges() - owed


class SourceTotals(AccountTotals):
    """One payment and one total for each voucher, and for an account's rewards between restores."""

    def list_due_rows(self):
        shares, sources, epoch = defaultdict(Counter), {}, ""
        for entry in self.entries:
            for event, following in zip(entry.events, (*entry.events[1:], None), strict=False):
                match event:
                    case events.PayoutHoldChanged():
                        epoch = entry.hash
                    case events.TurnAssigned():
                        sources[event.turn_id] = event.account_id, event.account_id + epoch
                    case events.TurnClosed():
                        account_id, source = sources[event.turn_id]
                        shares[account_id][source] += event.reward
                    case events.VoucherRedeemed() if following.destination == event.account_id:
                        shares[event.account_id][event.serial] += following.amount
        paid = sum((Counter({row.source: row.amount}) for row in self.rows), Counter())
        return [
            Row(account_id, source, amount)
            for account_id, withdrawn in sum_by_account(self.state.withdrawals).items()
            for source, amount in take_credits(
                shares[account_id] - paid, max(withdrawn - (shares[account_id] & paid).total(), 0)
            ).items()
        ]


if __name__ == "__main__":
    for design in (PayoutDriver, AccountTotals, WrittenOffTotals, SourceTotals):
        for workload in WORKLOADS:
            results = []
            for seed in range(100, 200):
                with tempfile.TemporaryDirectory() as name:
                    results.append(measure_history(design(Path(name)), seed, workload))
            doubled, withheld = (sum(map(bool, column)) for column in zip(*results, strict=True))
            print(f"{design.__name__}, {workload}: {doubled} double, {withheld} withheld of 100")
