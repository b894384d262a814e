"""A payment system that keeps the rows that it has paid."""

from collections import Counter

from mirelay.operator.payments.payout_files import encode_payments


class PaymentSystem:
    def __init__(self, network_id, directory):
        self.network_id, self.directory, self.payments = network_id, directory, {}
        directory.mkdir()

    @property
    def next_number(self):
        return max((payment.batch for payment in self.payments.values()), default=0) + 1

    @property
    def paid_totals(self):
        return sum_by_account(self.payments.values())

    def pay_rows(self, payments):
        """Ignore a row whose idempotency key was used."""
        if rows := [item for item in payments if item.payment_id not in self.payments]:
            self.payments |= {item.payment_id: item for item in rows}
            path = self.directory / f"paid-{len(self.payments)}.csv"
            path.write_bytes(encode_payments(self.network_id, rows))


def sum_by_account(items):
    return sum((Counter({item.account_id: item.amount}) for item in items), Counter())
