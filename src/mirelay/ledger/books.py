"""Double-entry books in integer credits."""

from collections import Counter

from msgspec import Struct, field

from mirelay.ledger.tables import Table
from mirelay.protocol.api import Books
from mirelay.protocol.events import Event, Transfer

EXTERNAL = "external"
REWARD_POOL = "reward_pool"
FORFEITED_POOL = "forfeited_pool"
WITHDRAWN = "withdrawn"
# Categories of accounts. Except for a balance, the name of an account starts with its category.
BALANCE, SPONSORED, DEPOSIT, RESERVED, BOND = "balance", "sponsored", "deposit", "reserved", "bond"


class LedgerInvariantError(RuntimeError):
    """The state machine would break a promise. The process must stop instead."""


def get_sponsored_account(account_id: str) -> str:
    return f"{SPONSORED}:{account_id}"


def get_deposit_account(turn_id: int) -> str:
    return f"{DEPOSIT}:{turn_id}"


def get_reserve_account(turn_id: int) -> str:
    return f"{RESERVED}:{turn_id}"


def get_bond_account(challenge_id: int) -> str:
    return f"{BOND}:{challenge_id}"


def create_transfers(*movements: tuple[str, str, int]) -> list[Event]:
    """Return one event for each (source, destination, amount) that moves any credits."""
    return [Transfer(*movement) for movement in movements if movement[2]]


class Balances(Struct):
    """Every movement has a source and a destination, so the balances always sum to zero."""

    _amounts: Table[str, int] = field(default_factory=Table)
    _category_totals: dict[str, int] = field(default_factory=dict)
    _net_inflows: Table[str, int] = field(default_factory=Table)  # By "CATEGORY:ACCOUNT_ID".

    def get_amount(self, account: str) -> int:
        return self._amounts.get(account, 0)

    def get_spendable_amount(self, account_id: str) -> int:
        """Return the credits that can back a deposit."""
        return self.get_amount(account_id) + self.get_amount(get_sponsored_account(account_id))

    def get_net_inflow(self, account_id: str, category: str) -> int:
        """Return what `account_id` received from accounts of `category`, less what it sent."""
        return self._net_inflows.get(f"{category}:{account_id}", 0)

    def apply_transfer(self, transfer: Transfer) -> None:
        available = self.get_amount(transfer.source)
        if transfer.amount <= 0 or (transfer.source != EXTERNAL and available < transfer.amount):
            raise LedgerInvariantError(f"Cannot apply {transfer}: the source holds {available}.")
        self._add_amount(transfer.source, -transfer.amount, transfer.destination)
        self._add_amount(transfer.destination, transfer.amount, transfer.source)

    def compute_books(self) -> Books:
        totals = Counter(self._category_totals)
        return Books(
            funded=-totals[EXTERNAL],
            balances=totals[BALANCE] + totals[SPONSORED],
            locked=totals[DEPOSIT] + totals[BOND],
            reward_pool=totals[REWARD_POOL],
            reserved_rewards=totals[RESERVED],
            forfeited_pool=totals[FORFEITED_POOL],
            withdrawn=totals[WITHDRAWN],
        )

    def _add_amount(self, account: str, amount: int, counterparty: str) -> None:
        if total := self._amounts.pop(account, 0) + amount:
            self._amounts[account] = total
        category = _get_category(account)
        self._category_totals[category] = self._category_totals.get(category, 0) + amount
        if category in (BALANCE, SPONSORED):
            key = f"{_get_category(counterparty)}:{account.rpartition(':')[2]}"
            self._net_inflows[key] = self._net_inflows.get(key, 0) + amount


def _get_category(account: str) -> str:
    if account in (EXTERNAL, REWARD_POOL, FORFEITED_POOL, WITHDRAWN):
        return account
    prefix, separator, _ = account.partition(":")
    return prefix if separator else BALANCE
