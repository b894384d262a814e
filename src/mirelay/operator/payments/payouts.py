"""What the operator owes: each account's withdrawals, minus the payments that are charged to it.

A payment names the vouchers and the rewards that funded it. A voucher's part is charged to the
accounts that hold its credits in the current ledger, a reward that the ledger has lost to nobody,
and the rest to the payee. Nothing is stored in the ledger or in the operator directory, because a
restore can roll back both (journal/payout-export.md).
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from mirelay.operator.administration import Operator
from mirelay.operator.payments.payout_files import Payment, PayoutError, load_payments, take_credits
from mirelay.operator.payments.reward_flows import RewardFlows
from mirelay.operator.payments.voucher_flows import VoucherFlows
from mirelay.protocol import events
from mirelay.protocol.entries import GENESIS_INDEX, LedgerEntry
from mirelay.protocol.payout_references import ReferenceReader
from mirelay.protocol.signing import SigningKey


class PayoutExport(msgspec.Struct, frozen=True):
    number: int
    payments: list[Payment]
    overpaid_amounts: dict[str, int]  # By account: its charges in excess of its withdrawals.
    # By account: credits of recorded batches that count as paid, but are in no paid file.
    unlisted_amounts: dict[str, int] = {}
    lost_reward_amount: int = 0  # Paid for turns that a restore has lost. The operator bears it.


class WithdrawalTotals:
    """The withdrawals of one history of the ledger. Each dictionary is ordered oldest first."""

    def __init__(self, operator_key: SigningKey) -> None:
        self._reader = ReferenceReader(operator_key)
        self.by_reference: dict[str, Counter[str]] = defaultdict(Counter)  # By account id first.
        self.vouchers, self.rewards = VoucherFlows(), RewardFlows()
        # Releases up to 0.3.0 recorded their batches in the ledger.
        self.recorded_batch_count = 0
        self.recorded_withdrawal_count = 0
        self.withdrawals: list[tuple[str, str, int]] = []  # Account id, reference and amount.

    def add_entry(self, entry: LedgerEntry) -> None:
        for event, next_event in itertools.zip_longest(entry.events, entry.events[1:]):
            self.vouchers.add_event(event, next_event)
            self.rewards.add_event(event, entry.hash)
            match event:
                case events.CreditsWithdrawn(account_id, amount, text):
                    reference = self._reader.open_reference(account_id, text)
                    self.withdrawals.append((account_id, reference, amount))
                    voucher_amount = self.vouchers.add_withdrawal(account_id, amount)
                    self.rewards.add_withdrawal(account_id, reference, amount - voucher_amount)
                    references = self.by_reference[account_id]
                    references[reference] = references.pop(reference, 0) + amount
                case events.PayoutsRecorded(batch):
                    self.recorded_batch_count = batch.number
                    self.recorded_withdrawal_count = batch.withdrawal_count


async def export_payouts(
    operator: Operator, number: int, paid_paths: Sequence[Path] = ()
) -> PayoutExport:
    """Return batch `number`. `paid_paths` must have every row that the payment system has paid."""
    network_id = operator.invite.network_id
    if (copy_path := operator.directory / "payouts" / f"payouts-{number}.csv").exists():
        # A restore can have removed that batch from the ledger, and its rows have other ids.
        raise PayoutError(
            f"An earlier release exported batch {number}, as {copy_path}. Pay it if it is unpaid, "
            "and pass it as --paid-file for the next number."
        )
    paid_payments = load_payments(network_id, paid_paths)
    totals, index = WithdrawalTotals(operator.key), GENESIS_INDEX
    async with operator.connect() as client:
        # Not the signed head: a restored ledger may name the key of no running replica.
        last_index = client.index
        while index <= last_index:
            await client.get_network(min_index=last_index)  # Waits if the replica lags.
            for entry in await client.get_ledger(index):
                totals.add_entry(entry)
                index += 1
    return compute_batch(network_id, number, totals, paid_payments)


def compute_batch(
    network_id: str, number: int, totals: WithdrawalTotals, paid_payments: Sequence[Payment]
) -> PayoutExport:
    _require_next_number(number, totals, paid_payments)
    paid_total = sum(payment.amount for payment in paid_payments)
    paid_payments = _restore_references(network_id, totals, paid_payments)
    paid_payments = totals.rewards.remove_lost_rewards(paid_payments)
    lost_reward_amount = paid_total - sum(payment.amount for payment in paid_payments)
    payments_by_account = defaultdict[str, list[Payment]](list)
    for payment in paid_payments:
        payments_by_account[payment.account_id].append(payment)
    unlisted_amounts = _compute_unlisted_amounts(totals, paid_payments)
    voucher_charges = totals.vouchers.compute_charges(paid_payments)
    charges = _sum_charges(voucher_charges, paid_payments) + unlisted_amounts
    paid_ids = {payment.payment_id for payment in paid_payments}
    paid_by_reference = _sum_by_reference(totals, paid_payments)
    withdrawn = Counter({key: amounts.total() for key, amounts in totals.by_reference.items()})
    payments = []
    for account_id, due_amount in sorted((withdrawn - charges).items()):
        vouchers = _subtract_paid(
            totals.vouchers.withdrawn[account_id], voucher_charges[account_id]
        )
        references = totals.by_reference[account_id]
        shares = take_credits(_subtract_paid(references, paid_by_reference[account_id]), due_amount)
        # More is due if a payment to one of the references is now charged to another account.
        shares += take_credits(_subtract_paid(references, shares), due_amount - shares.total())
        # The rows leave room for all vouchers, whose names prevent a second payment.
        rewards = totals.rewards.select_rewards(
            account_id,
            shares,
            max(due_amount - vouchers.total(), 0),
            payments_by_account[account_id],
        )
        for reference, amount in shares.items():
            payment_ids = _iterate_payment_ids(network_id, account_id, reference)
            payment_id = next(item for item in payment_ids if item not in paid_ids)
            funding = dict(take_credits(vouchers, amount - sum(rewards[reference].values())))
            row = Payment(number, payment_id, account_id, amount, reference, funding)
            payments.append(replace(row, rewards=rewards[reference]))
    overpaid_amounts = dict(charges - withdrawn)
    return PayoutExport(
        number, payments, overpaid_amounts, dict(unlisted_amounts), lost_reward_amount
    )


def _require_next_number(
    number: int, totals: WithdrawalTotals, paid_payments: Sequence[Payment]
) -> None:
    """The number detects a forgotten file, whose payments would be due again."""
    paid_numbers = {payment.batch for payment in paid_payments}
    if number <= totals.recorded_batch_count:
        raise PayoutError(
            f"An earlier release exported the batches up to {totals.recorded_batch_count}, and "
            "kept copies in operator/payouts/. Pay any that is unpaid, and then export batch "
            f"{totals.recorded_batch_count + 1} with all of them as --paid-file."
        )
    if number <= (last_number := max(paid_numbers, default=0)):
        raise PayoutError(
            f"--paid-file has payments of batch {last_number}, so the next batch is "
            f"{last_number + 1}, not {number}."
        )
    missing_number = next(item for item in itertools.count(1) if item not in paid_numbers)
    if missing_number < number:
        raise PayoutError(
            f"Batch {number} needs the paid rows of every earlier batch, and no --paid-file has "
            f"batch {missing_number}. Pass each paid file, or the directory that has them. If "
            f"nothing was paid from that batch on, export batch {missing_number}."
        )


def _sum_charges(
    voucher_charges: dict[str, Counter[str]], paid_payments: Sequence[Payment]
) -> Counter[str]:
    """Charge each paid credit to exactly one account."""
    charges = Counter({key: amounts.total() for key, amounts in voucher_charges.items()})
    for payment in paid_payments:
        charges[payment.account_id] += payment.amount - sum(payment.vouchers.values())
    return charges


def _compute_unlisted_amounts(
    totals: WithdrawalTotals, paid_payments: Sequence[Payment]
) -> Counter[str]:
    amounts: Counter[str] = Counter()
    for account_id, _, amount in totals.withdrawals[: totals.recorded_withdrawal_count]:
        amounts[account_id] += amount
    for payment in paid_payments:
        if payment.batch <= totals.recorded_batch_count:
            amounts[payment.account_id] -= payment.amount
    return +amounts


def _restore_references(
    network_id: str, totals: WithdrawalTotals, paid_payments: Sequence[Payment]
) -> list[Payment]:
    """`payment_id` identifies a reference that was edited."""
    references = {payment.payment_id: payment.payout_reference for payment in paid_payments}
    for account_id, withdrawn in totals.by_reference.items():
        for reference in withdrawn:
            payment_ids = _iterate_payment_ids(network_id, account_id, reference)
            for payment_id in itertools.takewhile(references.__contains__, payment_ids):
                references[payment_id] = reference
    return [replace(item, payout_reference=references[item.payment_id]) for item in paid_payments]


def _sum_by_reference(
    totals: WithdrawalTotals, paid_payments: Sequence[Payment]
) -> dict[str, Counter[str]]:
    """Return each account's paid amounts."""
    amounts: dict[str, Counter[str]] = defaultdict(Counter)
    for account_id, reference, amount in totals.withdrawals[: totals.recorded_withdrawal_count]:
        amounts[account_id][reference] += amount
    for payment in paid_payments:
        if payment.batch > totals.recorded_batch_count:
            amounts[payment.account_id][payment.payout_reference] += payment.amount
    return amounts


def _subtract_paid(amounts: Counter[str], paid_amounts: Counter[str]) -> Counter[str]:
    """Return the positive differences, newest first."""
    return +Counter({key: amounts[key] - paid_amounts[key] for key in reversed(amounts)})


def _iterate_payment_ids(network_id: str, account_id: str, reference: str) -> Iterator[str]:
    """Every export gives a payee the first unpaid one, in any history of the ledger."""
    inputs = ([network_id, account_id, reference, index] for index in itertools.count())
    return ("pay-" + blake3(msgspec.json.encode(item)).hexdigest(16) for item in inputs)
