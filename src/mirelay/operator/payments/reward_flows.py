"""Follows each turn's reward through one history of the ledger (journal/payout-export.md).

A turn is identified by the entry that assigned it, since a restore can reuse its id, and can settle
a turn again with another reward. A payment names a reward as TURN/REWARD.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from mirelay.operator.payments.payout_files import REWARD_SEPARATOR, Payment, take_credits
from mirelay.protocol import events

# A spreadsheet truncates a cell at 32,767 characters, which would invalidate the row's checksum.
_MAX_REWARDS_PER_ROW = 800


class RewardFlows:
    """The part of a withdrawal that no voucher funds uses up the account's oldest rewards."""

    def __init__(self) -> None:
        self._open_turns: dict[int, tuple[str, str]] = {}  # By id: the account id and the turn.
        self._rewards: dict[str, int | None] = {}  # By turn. None while it is open.
        self._unused: dict[str, Counter[str]] = defaultdict(Counter)  # By account, then turn.
        # By account, then reference, then turn.
        self._withdrawn: dict[str, dict[str, Counter[str]]] = defaultdict(dict)

    def add_event(self, event: events.Event, entry_hash: str) -> None:
        match event:
            case events.TurnAssigned(turn_id, account_id):
                self._rewards[turn := f"{turn_id}-{entry_hash[:10]}"] = None
                self._open_turns[turn_id] = account_id, turn
            case events.TurnClosed(turn_id=turn_id, reward=reward):
                account_id, turn = self._open_turns.pop(turn_id)
                self._rewards[turn] = reward
                if reward:
                    self._unused[account_id][turn] = reward

    def add_withdrawal(self, account_id: str, reference: str, amount: int) -> None:
        turns = take_credits(self._unused[account_id], amount)
        self._withdrawn[account_id].setdefault(reference, Counter()).update(turns)

    def remove_lost_rewards(self, payments: Sequence[Payment]) -> list[Payment]:
        """Return `payments` without the rewards that a restore has removed or lowered."""
        paid, max_rewards = _sum_by_turn(payments), Counter[str]()
        for name in (name for payment in payments for name in payment.rewards):
            turn, _, text = name.partition(REWARD_SEPARATOR)
            max_rewards[turn] = max(max_rewards[turn], int(text))
        lost = Counter[str]()
        for turn, amount in paid.items():
            if (reward := self._rewards.get(turn, 0)) is not None:
                # What exceeds `max_rewards` was paid twice, and stays charged.
                lost[turn] = max(min(amount, max_rewards[turn]) - reward, 0)
        results = []
        for payment in sorted(payments, key=lambda item: (-item.batch, item.payment_id)):
            rewards, amount = dict(payment.rewards), payment.amount
            for name in rewards:
                share = min(rewards[name], lost[turn := name.partition(REWARD_SEPARATOR)[0]])
                lost[turn] -= share
                rewards[name] -= share
                amount -= share
            results.append(replace(payment, amount=amount, rewards=rewards))
        return results

    def select_rewards(
        self, account_id: str, shares: Counter[str], max_total: int, paid: Sequence[Payment]
    ) -> dict[str, dict[str, int]]:
        """Return by reference the unpaid rewards, newest first, that fund its amount in `shares`.

        `paid` has the account's payments.
        """
        withdrawn = self._withdrawn[account_id]
        unpaid = sum(withdrawn.values(), Counter[str]()) - _sum_by_turn(paid)
        candidates = []
        for reference in shares:
            own_paid = _sum_by_turn([item for item in paid if item.payout_reference == reference])
            candidates.append((reference, withdrawn[reference] - own_paid))
        # After a restore, a reward can be due to another reference than that of its withdrawal.
        candidates += [(reference, unpaid.copy()) for reference in shares]
        results = {reference: Counter[str]() for reference in shares}
        for reference, turns in candidates:
            newest_first = Counter(dict(reversed((turns & unpaid).items())))
            amount = min(shares[reference] - results[reference].total(), max_total)
            for turn, share in take_credits(newest_first, amount).items():
                results[reference][f"{turn}{REWARD_SEPARATOR}{self._rewards[turn]}"] += share
                unpaid[turn] -= share
                max_total -= share
        return {
            reference: dict(itertools.islice(names.items(), _MAX_REWARDS_PER_ROW))
            for reference, names in results.items()
        }


def _sum_by_turn(payments: Sequence[Payment]) -> Counter[str]:
    amounts = Counter[str]()
    for payment in payments:
        for name, amount in payment.rewards.items():
            amounts[name.partition(REWARD_SEPARATOR)[0]] += amount
    return amounts
