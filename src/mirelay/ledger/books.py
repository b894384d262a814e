"""Double-entry books in integer credits."""

from collections import Counter

from mirelay.protocol.api import Books
from mirelay.protocol.events import Event, Transfer

EXTERNAL = "external"
REWARD_POOL = "reward_pool"
FORFEITED_POOL = "forfeited_pool"
WITHDRAWN = "withdrawn"


class LedgerInvariantError(RuntimeError):
    """The state machine would break a promise. The process must stop instead."""


def get_sponsored_account(account_id: str) -> str:
    return f"sponsored:{account_id}"


def get_deposit_account(turn_id: int) -> str:
    return f"deposit:{turn_id}"


def get_reserve_account(turn_id: int) -> str:
    return f"reserved:{turn_id}"


def get_bond_account(challenge_id: int) -> str:
    return f"bond:{challenge_id}"


def create_transfers(*movements: tuple[str, str, int]) -> list[Event]:
    """Return one event for each (source, destination, amount) that moves any credits."""
    return [Transfer(*movement) for movement in movements if movement[2]]


class Balances:
    """Every movement has a source and a destination, so the balances always sum to zero."""

    def __init__(self) -> None:
        self._amounts: dict[str, int] = {}
        self._category_totals: Counter[str] = Counter()

    def get_amount(self, account: str) -> int:
        return self._amounts.get(account, 0)

    def get_spendable_amount(self, account_id: str) -> int:
        """Return the credits that can back a deposit."""
        return self.get_amount(account_id) + self.get_amount(get_sponsored_account(account_id))

    def apply_transfer(self, transfer: Transfer) -> None:
        available = self.get_amount(transfer.source)
        if transfer.amount <= 0 or (transfer.source != EXTERNAL and available < transfer.amount):
            raise LedgerInvariantError(f"Cannot apply {transfer}: the source holds {available}.")
        self._add_amount(transfer.source, -transfer.amount)
        self._add_amount(transfer.destination, transfer.amount)

    def compute_books(self) -> Books:
        totals = self._category_totals
        return Books(
            funded=-totals[EXTERNAL],
            balances=totals["balance"] + totals["sponsored"],
            locked=totals["deposit"] + totals["bond"],
            reward_pool=totals[REWARD_POOL],
            reserved_rewards=totals["reserved"],
            forfeited_pool=totals[FORFEITED_POOL],
            withdrawn=totals[WITHDRAWN],
        )

    def _add_amount(self, account: str, amount: int) -> None:
        if total := self._amounts.pop(account, 0) + amount:
            self._amounts[account] = total
        self._category_totals[_get_category(account)] += amount


def _get_category(account: str) -> str:
    if account in (EXTERNAL, REWARD_POOL, FORFEITED_POOL, WITHDRAWN):
        return account
    prefix, separator, _ = account.partition(":")
    return prefix if separator else "balance"
