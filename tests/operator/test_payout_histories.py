"""Random histories with rewards, partly paid batches, and restores of any earlier backup."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands, events
from tests.ledger.driver import CONTRIBUTORS, DEPOSIT, MAX_REWARD, OPERATOR, WINDOW_MS, get_events
from tests.support.findings import FULL_SCORE
from tests.support.known_bugs import expect_failure
from tests.support.operator.payouts import FIRST
from tests.support.operator.payouts import driver as driver
from tests.support.payouts import sum_by_account

# The weights of redeeming a voucher and of taking a turn, and whether any account may redeem one.
WORKLOADS = {
    "rewards": (0, 4, False),
    "own vouchers and rewards": (3, 4, False),
    "shared vouchers": (4, 0, True),
    "shared vouchers and rewards": (3, 4, True),
}


class History:
    """It knows every entry, including the lost ones, which no export can read."""

    def __init__(self, driver, seed, workload):
        self.driver, self.generator = driver, random.Random(seed)
        self.voucher_weight, self.turn_weight, self.is_shared = WORKLOADS[workload]
        amounts = [self.generator.randint(50, 200) for _ in range(6 * bool(self.voucher_weight))]
        self.tokens = list(map(driver.create_voucher, amounts))
        driver.send(OPERATOR, commands.FundPool(1000 * MAX_REWARD))
        for key in CONTRIBUTORS:
            driver.redeem_voucher(key, 100 * DEPOSIT, is_sponsored=True)
        self.backups, self.abandoned_ledgers = [list(driver.entries)], []

    def run_actions(self, count, restore_weight=1):
        driver, generator = self.driver, self.generator
        actions = ["redeem", "turn", "settle", "withdraw", "pay", "back up", "restore"]
        weights = [self.voucher_weight, self.turn_weight, 3, 6, 4, 2, restore_weight]
        for action in generator.choices(actions, weights, k=count):
            key = generator.choice(CONTRIBUTORS)
            if action == "redeem":
                self.redeem_voucher(generator.randrange(len(self.tokens)))
            elif action == "turn":
                driver.report_audit(driver.complete_turn(key))
            elif action == "settle":
                driver.advance_time(WINDOW_MS)
            elif action == "withdraw" and (balance := self.get_free_amount(key)):
                driver.withdraw_credits(key, generator.randint(1, balance), generator.choice("ab"))
            elif action == "pay":
                driver.pay_due_rows(self.select_paid_rows)
            elif action == "back up":
                self.backups.append(list(driver.entries))
            elif action == "restore":  # Also to a backup of an abandoned history.
                self.abandoned_ledgers.append(list(driver.entries))
                driver.restore_backup(generator.choice(self.backups))

    def select_paid_rows(self, rows):
        """A batch is paid in full, or its rows fail or are paid in part."""
        if (generator := self.generator).random() < 0.5:
            return rows
        rows = [row for row in rows if generator.random() < 0.6]
        return [replace(row, amount=generator.randint(0, row.amount)) for row in rows]

    def redeem_voucher(self, index):
        key = self.generator.choice(CONTRIBUTORS) if self.is_shared else CONTRIBUTORS[index % 3]
        self.driver.redeem_token(key, self.tokens[index])

    def get_free_amount(self, key):
        return self.driver.state.balances.get_amount(key.public_key)

    def withdraw_all_credits(self, reference):
        self.driver.advance_time(WINDOW_MS)
        for key in CONTRIBUTORS:
            if amount := self.get_free_amount(key):
                self.driver.withdraw_credits(key, amount, reference)

    def measure_errors(self):
        """Return the credits that were paid twice, and those that are withheld."""
        driver = self.driver
        for index in range(len(self.tokens)):
            self.redeem_voucher(index)
        self.withdraw_all_credits("a")
        driver.pay_due_rows()
        paid, withdrawn = driver.paid_totals, sum_by_account(driver.state.withdrawals)
        # Beyond its withdrawals, an account may keep only lost rewards that it had withdrawn.
        allowance = self.sum_lost_amounts(list_rewards) & self.sum_lost_amounts(list_withdrawals)
        doubled = max(paid.total() - withdrawn.total() - allowance.total(), 0)
        withheld = max(withdrawn.total() - paid.total(), 0)
        if not self.is_shared:
            doubled, withheld = (paid - withdrawn - allowance).total(), (withdrawn - paid).total()
        # Nothing is left from before, so one more turn of each account is due in full.
        for key in CONTRIBUTORS:
            driver.report_audit(driver.complete_turn(key))
        self.withdraw_all_credits("new")
        driver.pay_due_rows()
        earned = sum_by_account(driver.state.withdrawals) - withdrawn
        assert len(earned) == len(CONTRIBUTORS)
        added = driver.paid_totals - paid
        return doubled + (added - earned).total(), withheld + (earned - added).total()

    def sum_lost_amounts(self, list_amounts):
        kept = list_amounts(self.driver.entries)
        items = {
            k: v for entries in self.abandoned_ledgers for k, v in list_amounts(entries).items()
        }
        return sum((Counter(dict([v])) for k, v in items.items() if k not in kept), Counter())


def list_rewards(entries):
    """By the hash of the turn's assignment, because a turn can close in several histories."""
    assignments, rewards = {}, {}
    for entry in entries:
        for event in get_events(entry, events.TurnAssigned):
            assignments[event.turn_id] = entry.hash, event.account_id
        for event in get_events(entry, events.TurnClosed):
            entry_hash, account_id = assignments[event.turn_id]
            rewards[entry_hash] = account_id, event.reward
    return rewards


def list_withdrawals(entries):
    return {
        entry.hash: (event.account_id, event.amount)
        for entry in entries
        for event in get_events(entry, events.CreditsWithdrawn)
    }


@pytest.mark.parametrize("workload", WORKLOADS)
@pytest.mark.parametrize("seed", range(10))
def test_nothing_is_paid_twice_or_withheld(driver, seed, workload):
    history = History(driver, seed, workload)
    history.run_actions(120)
    assert history.measure_errors() == (0, 0)


@pytest.mark.parametrize("workload", WORKLOADS)
@pytest.mark.parametrize("seed", range(5))
def test_each_reference_gets_its_withdrawals_without_a_restore(driver, seed, workload):
    history = History(driver, seed, workload)
    history.run_actions(120, restore_weight=0)
    driver.pay_due_rows()
    paid = sum_by_reference(driver.payment_system.payments.values())
    assert paid == sum_by_reference(driver.state.withdrawals)


@pytest.mark.parametrize("workload", ["rewards", "own vouchers and rewards"])
@pytest.mark.parametrize("seed", range(10))
def test_lost_rewards_redirect_no_payment(driver, seed, workload):
    """The backup has no balance, so no paid credit returns to one, and may go elsewhere."""
    history = History(driver, seed, workload)
    history.run_actions(40, restore_weight=0)
    history.withdraw_all_credits("b")
    backup, history.voucher_weight = list(driver.entries), 0
    for _ in range(2):
        history.run_actions(40, restore_weight=0)
        driver.restore_backup(backup)
    driver.pay_due_rows()
    for reference in "abab":
        earn_reward(driver, reference)
        rows = driver.export_batch().payments
        assert sum_by_reference(rows) == sum_by_reference([driver.state.withdrawals[-1]])
        driver.pay_due_rows()


def sum_by_reference(items):
    amounts = (Counter({(i.account_id, i.payout_reference): i.amount}) for i in items)
    return sum(amounts, Counter())


def earn_reward(driver, reference="a"):
    driver.report_audit(driver.complete_turn(FIRST))
    driver.advance_time(WINDOW_MS)
    amount = driver.state.balances.get_amount(FIRST.public_key)
    driver.withdraw_credits(FIRST, amount, reference)
    return amount


def test_reward_that_was_paid_twice_by_mistake_is_deducted(driver):
    History(driver, 0, "rewards")
    amount = earn_reward(driver)
    (row,) = driver.export_batch().payments
    driver.payment_system.pay_rows([row, replace(row, payment_id="pay-00")])
    driver.restore_backup(list(driver.entries))  # A cold start that loses nothing.
    export = driver.export_batch()
    assert (export.overpaid_amounts, export.lost_reward_amount) == ({FIRST.public_key: amount}, 0)


@pytest.mark.parametrize("score_micros", [0, FULL_SCORE])
def test_turn_that_is_settled_again_is_paid_once(driver, score_micros):
    History(driver, 0, "rewards")
    turn_id, backup = driver.complete_turn(FIRST), list(driver.entries)
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS)
    driver.withdraw_credits(FIRST, paid_amount := driver.state.turns[turn_id].settlement.reward)
    driver.pay_due_rows()
    driver.restore_backup(backup)
    assert driver.export_batch().lost_reward_amount == 0  # The turn is open.
    driver.report_audit(turn_id, score_micros)
    amount = earn_reward(driver)
    export = driver.export_batch()
    assert export.lost_reward_amount == (0 if score_micros else paid_amount)
    assert sum(row.amount for row in export.payments) == amount - paid_amount * bool(score_micros)


def test_rewards_of_an_earlier_release_do_not_displace_a_voucher(driver):
    History(driver, 0, "rewards")
    earn_reward(driver)
    driver.pay_due_rows(lambda rows: [replace(row, rewards={}) for row in rows])
    driver.redeem_voucher(FIRST, 30)
    driver.withdraw_credits(FIRST, 30, "a")
    (row,) = driver.export_batch().payments
    assert (list(row.vouchers.values()), row.rewards) == ([30], {})


@pytest.mark.slow
def test_row_of_many_rewards_survives_the_cell_limit_of_a_spreadsheet(driver):
    History(driver, 0, "rewards")
    driver.send(OPERATOR, commands.FundPool(1000 * MAX_REWARD))
    for _ in range(1700):
        earn_reward(driver)
    backup, amount = list(driver.entries), earn_reward(driver)
    driver.pay_due_rows()
    (path,) = driver.payment_system.directory.iterdir()
    path.write_bytes(b",".join(cell[:32_767] for cell in path.read_bytes().split(b",")))
    driver.restore_backup(backup)
    export = driver.export_batch()
    assert (export.payments, export.overpaid_amounts, export.lost_reward_amount) == ([], {}, amount)


@expect_failure("F2233: a row of 0.5.0 or earlier names no reward")
def test_lost_reward_of_an_earlier_release_is_not_deducted(driver):
    history = History(driver, 0, "rewards")
    earn_reward(driver)
    driver.pay_due_rows(lambda rows: [replace(row, rewards={}) for row in rows])
    driver.restore_backup(history.backups[0])
    amount = earn_reward(driver)
    assert sum(row.amount for row in driver.export_batch().payments) == amount
