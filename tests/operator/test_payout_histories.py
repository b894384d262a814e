"""Random histories with rewards, partly paid batches, and restores of any earlier backup."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands, events
from tests.ledger.driver import CONTRIBUTORS, DEPOSIT, MAX_REWARD, OPERATOR, WINDOW_MS, get_events
from tests.support.known_bugs import expect_failure
from tests.support.operator.payouts import PayoutDriver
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

    def run_actions(self, count):
        driver, generator = self.driver, self.generator
        actions = ["redeem", "turn", "settle", "withdraw", "pay", "back up", "restore"]
        weights = [self.voucher_weight, self.turn_weight, 3, 6, 4, 2, 1]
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

    def pay_all_credits(self, reference):
        self.driver.advance_time(WINDOW_MS)
        for key in CONTRIBUTORS:
            if amount := self.get_free_amount(key):
                self.driver.withdraw_credits(key, amount, reference)
        self.driver.pay_due_rows()

    def measure_errors(self):
        """Return the credits that were paid twice, and those that are withheld."""
        driver = self.driver
        for index in range(len(self.tokens)):
            self.redeem_voucher(index)
        self.pay_all_credits("a")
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
        self.pay_all_credits("new")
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


def measure_history(driver, seed, workload):
    history = History(driver, seed, workload)
    history.run_actions(80)
    return history.measure_errors()


@pytest.mark.parametrize("workload", WORKLOADS)
@pytest.mark.parametrize("seed", range(5))
def test_nothing_is_paid_twice(tmp_path, seed, workload):
    assert measure_history(PayoutDriver(tmp_path), seed, workload)[0] == 0


@pytest.mark.parametrize(
    "workload",
    ["shared vouchers", pytest.param("rewards", marks=expect_failure("F2233: lost rewards"))],
)
def test_nothing_is_withheld(tmp_path, workload):
    for seed in range(10):
        (directory := tmp_path / str(seed)).mkdir()
        assert measure_history(PayoutDriver(directory), seed, workload)[1] == 0
