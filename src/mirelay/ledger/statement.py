"""An account's statement: where each of its credits came from and went."""

from mirelay.ledger import books
from mirelay.ledger.rules.credits import compute_free_amount
from mirelay.ledger.state import LedgerState
from mirelay.protocol.receipts import Statement, create_turn_receipt

RECENT_RECEIPT_COUNT = 10


def create_statement(state: LedgerState, account_id: str) -> Statement:
    state.require_account(account_id)
    balances = state.balances

    def get_inflow(category: str) -> int:
        return balances.get_net_inflow(account_id, category)

    locked_deposits = state.locked_deposits.get(account_id, 0)
    locked_bonds = sum(
        item.bond for item in state.open_challenges.values() if item.account_id == account_id
    )
    recent_turns = state.list_recent_turns(account_id, RECENT_RECEIPT_COUNT)
    return Statement(
        account_id=account_id,
        vouchers=get_inflow(books.EXTERNAL),
        rewards=get_inflow(books.RESERVED) + get_inflow(books.REWARD_POOL),
        challenge_awards=get_inflow(books.FORFEITED_POOL),
        forfeited_deposits=-get_inflow(books.DEPOSIT) - locked_deposits,
        forfeited_bonds=-get_inflow(books.BOND) - locked_bonds,
        withdrawn=-get_inflow(books.WITHDRAWN),
        locked=locked_deposits + locked_bonds,
        balance=balances.get_spendable_amount(account_id),
        withdrawable=compute_free_amount(state, account_id),
        recent_receipts=tuple(create_turn_receipt(turn) for turn in reversed(recent_turns)),
    )
