"""Follows each voucher's credits through one history of the ledger (journal/payout-export.md)."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from mirelay.ledger import books
from mirelay.operator.payments.payout_files import Payment, take_credits
from mirelay.protocol import events


class VoucherFlows:
    """Each withdrawal and each loss uses up the oldest vouchers of its account.

    Sponsored vouchers are left out, because none of their credits can be withdrawn.
    """

    def __init__(self) -> None:
        self.withdrawn: dict[str, Counter[str]] = defaultdict(Counter)  # By account, then serial.
        self._unused: dict[str, Counter[str]] = defaultdict(Counter)  # Likewise.
        # By serial, then account: the redeemer's part, and then the awards that it funded.
        self._shares: dict[str, Counter[str]] = {}
        self._assignments: dict[int, events.TurnAssigned] = {}  # Of open turns.
        self._challenges: dict[int, events.ChallengeOpened] = {}
        self._forfeits: dict[int, tuple[str, Counter[str]]] = {}  # By turn: account and vouchers.
        self._last_forfeit = "", Counter[str]()

    def add_event(self, event: events.Event, next_event: events.Event | None) -> None:
        match event, next_event:
            case events.VoucherRedeemed(account_id, serial), events.Transfer() as funding:
                if funding.destination == account_id:
                    self._shares[serial] = Counter({account_id: funding.amount})
                    self._unused[account_id][serial] = funding.amount
            case events.TurnAssigned() as assignment, _:
                self._assignments[assignment.turn_id] = assignment
            case events.TurnClosed(turn_id=turn_id, forfeited=forfeited), _:
                assignment = self._assignments.pop(turn_id)
                if forfeited:  # Sponsored credits are forfeited first.
                    amount = max(forfeited - assignment.sponsored_deposit, 0)
                    vouchers = take_credits(self._unused[assignment.account_id], amount)
                    self._last_forfeit = self._forfeits[turn_id] = assignment.account_id, vouchers
            case events.FeeRefunded(turn_id=turn_id), _:
                account_id, vouchers = self._forfeits.pop(turn_id)
                self._unused[account_id].update(vouchers)
            case events.ChallengeOpened() as opening, _:
                self._challenges[opening.challenge.challenge_id] = opening
            case events.ChallengeClosed(challenge_id=challenge_id, is_upheld=is_upheld), _:
                challenge = self._challenges.pop(challenge_id).challenge
                if is_upheld is False:
                    take_credits(self._unused[challenge.account_id], challenge.bond)
            case events.Transfer(books.FORFEITED_POOL, account_id, amount), _ if (
                ":" not in account_id
            ):
                self._add_award(account_id, amount)

    def add_withdrawal(self, account_id: str, amount: int) -> int:
        """Return the part of `amount` that vouchers fund."""
        vouchers = take_credits(self._unused[account_id], amount)
        self.withdrawn[account_id].update(vouchers)
        return vouchers.total()

    def compute_charges(self, payments: Iterable[Payment]) -> dict[str, Counter[str]]:
        """Charge each paid credit of a voucher to one account. Index by account, then by serial.

        The payee bears it up to its own share, and then the voucher's other holders do.
        """
        paid: dict[str, Counter[str]] = defaultdict(Counter)
        # Format 2 ignored losses, so a redeemer's rows can exceed its share without any restore.
        format2_amounts: dict[str, Counter[str]] = defaultdict(Counter)
        for payment in payments:
            for serial, amount in payment.vouchers.items():
                paid[serial][payment.account_id] += amount
                is_redeemer = payment.account_id == next(iter(self._shares.get(serial, ())), None)
                if is_redeemer and payment.format_version == 2:
                    format2_amounts[serial][payment.account_id] += amount
        charges: dict[str, Counter[str]] = defaultdict(Counter)
        for serial, amounts in paid.items():
            if shares := self._shares.get(serial):
                own_amounts = amounts & shares | format2_amounts[serial]
                excess = amounts - own_amounts
                moved_amounts = take_credits(shares - own_amounts, excess.total())
                # The payees keep the rest, which is positive if a replacement has a lower amount.
                take_credits(excess, moved_amounts.total())
                amounts = own_amounts + moved_amounts + excess
            for account_id, amount in amounts.items():
                charges[account_id][serial] += amount
        return charges

    def _add_award(self, challenger_id: str, amount: int) -> None:
        author_id, forfeited_vouchers = self._last_forfeit
        for serial, share in take_credits(forfeited_vouchers, amount).items():
            self._unused[challenger_id][serial] += share
            self._shares[serial][author_id] -= share
            self._shares[serial][challenger_id] += share
