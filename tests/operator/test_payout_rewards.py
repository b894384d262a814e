"""Random histories with rewards, against an oracle that reads neither events nor row funding."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from tests.ledger.driver import CONTRIBUTORS, DEPOSIT, MAX_REWARD, OPERATOR, WINDOW_MS
from tests.operator.test_payouts import FIRST, SECOND, THIRD, PayoutDriver
from tests.support.findings import FULL_SCORE

VOUCHER_AMOUNT = 150
ACTION_WEIGHTS = {
    "turn": 9,
    "audit": 3,
    "settle": 5,
    "withdraw": 2,
    "pay": 3,
    "backup": 3,
    "restore": 2,
}
LOSS_WEIGHTS = {"bond": 2, "forfeit": 1, "award": 3, "redeem": 1, "partial": 1}


class RewardDriver(PayoutDriver):
    """It labels each turn as it starts. A backup holds the labels of its turns."""

    def __init__(self, directory, seed):
        super().__init__(directory)
        self.generator = random.Random(seed)
        self.tokens = [self.create_voucher(VOUCHER_AMOUNT) for _ in range(3)]
        self.labels, self.losses = {}, Counter()  # By turn id, and by account id.
        self.backups = [(list(self.entries), {}, Counter())]
        self.exported_rewards = Counter()  # By label: the highest reward at any export.

    def get_rewards(self):
        settlements = {label: self.get_settlement(key) for key, label in self.labels.items()}
        return Counter({label: item[1] for label, item in settlements.items() if item})

    def audit_turns(self):
        for turn_id in self.labels:
            if self.state.turns[turn_id].reward is None:
                self.report_audit(turn_id, self.generator.randint(FULL_SCORE // 4, FULL_SCORE))

    def withdraw_balance(self, key):
        self.withdraw_credits(key, self.get_balance(key) or 1, self.generator.choice("ab"))

    def pay_rows(self, is_partial=False):
        self.exported_rewards |= self.get_rewards()
        rows = self.export_batch().payments
        if is_partial:
            rows = [
                row
                if row.account_id == THIRD.public_key
                else replace(row, amount=self.generator.randint(0, row.amount))
                for row in rows
            ]
        self.payment_system.pay_rows(rows)

    def apply_action(self, action):
        """THIRD only earns and withdraws. The others also share vouchers, and lose credits."""
        generator = self.generator
        key, other_key = generator.sample([FIRST, SECOND], 2)
        balance = self.get_balance(key)
        if action == "turn":
            key = generator.choice(CONTRIBUTORS)
            self.send(OPERATOR, commands.FundPool(MAX_REWARD))
            self.redeem_voucher(key, DEPOSIT, is_sponsored=True)
            self.labels[self.complete_turn(key)] = key.public_key, generator.random()
        elif action in ("audit", "settle"):
            self.audit_turns()
            self.advance_time(WINDOW_MS if action == "settle" else 1)
        elif action == "withdraw":
            self.withdraw_credits(generator.choice(CONTRIBUTORS), generator.randint(1, 100))
        elif action == "backup":
            self.backups.append((list(self.entries), dict(self.labels), self.losses.copy()))
        elif action == "restore":
            entries, labels, losses = generator.choice(self.backups[-3:])
            self.entries, self.labels, self.losses = list(entries), dict(labels), losses.copy()
            self.roll_back_ledger(len(entries))
        elif action == "redeem":
            self.redeem_token(key, generator.choice(self.tokens))
        elif action == "bond":
            self.lose_bond(key)
        else:
            while self.get_sponsored_balance(key):  # They would be forfeited first.
                self.send(OPERATOR, commands.FundPool(MAX_REWARD))
                self.submit_turn(key, turn_id := self.start_turn(key))
                self.report_gate(turn_id, commands.GateDecision.REJECT)
            self.forfeit_deposit(key, other_key if action == "award" else None)
        if action in ("bond", "forfeit", "award"):
            self.losses[key.public_key] += balance - self.get_balance(key)

    def sum_exported_rewards(self, key):
        items = self.exported_rewards.items()
        return sum(amount for (account_id, _), amount in items if account_id == key.public_key)


@pytest.mark.parametrize("seed", range(30))
def test_each_exported_reward_is_paid_exactly_once(tmp_path, seed):
    driver = RewardDriver(tmp_path, seed)
    for action in driver.generator.choices([*ACTION_WEIGHTS], [*ACTION_WEIGHTS.values()], k=120):
        if action != "pay":
            driver.apply_action(action)
            continue
        for key in CONTRIBUTORS:
            driver.withdraw_balance(key)
        driver.pay_rows()
        paid_totals = driver.payment_system.paid_totals
        for key in CONTRIBUTORS:
            assert paid_totals[key.public_key] == driver.sum_exported_rewards(key)
    assert driver.exported_rewards


@pytest.mark.parametrize("seed", range(30))
def test_losses_and_shared_vouchers_pay_no_reward_twice(tmp_path, seed):
    driver, weights = RewardDriver(tmp_path, seed), ACTION_WEIGHTS | LOSS_WEIGHTS
    system = driver.payment_system
    for action in driver.generator.choices([*weights], [*weights.values()], k=200):
        if action in ("pay", "partial"):
            driver.withdraw_balance(THIRD)
            if driver.generator.random() < 0.3:
                driver.withdraw_balance(driver.generator.choice([FIRST, SECOND]))
            driver.pay_rows(is_partial=action == "partial")
            assert system.paid_totals[THIRD.public_key] == driver.sum_exported_rewards(THIRD)
        else:
            driver.apply_action(action)
    driver.apply_action("settle")
    for token in driver.tokens:
        driver.redeem_token(FIRST, token)
    for key in CONTRIBUTORS:
        driver.withdraw_balance(key)
    driver.pay_rows()
    export = driver.export_batch()
    assert export.payments == []
    # Only credits that an account has lost in this history can be withheld from its next rewards.
    for account_id, amount in export.overpaid_amounts.items():
        assert amount <= driver.losses[account_id]
    funded_amount = VOUCHER_AMOUNT * len(driver.tokens) + driver.exported_rewards.total()
    assert driver.get_books().withdrawn <= system.paid_totals.total() <= funded_amount
