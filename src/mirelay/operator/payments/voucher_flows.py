"""Follows each voucher's credits through one history of the ledger (journal/payout-export.md).

A turn's reward is followed like a voucher. Its serial derives from the entry that assigned the
turn, so it is the same in every history that has the turn, whenever that settles it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from blake3 import blake3

from mirelay.ledger import books
from mirelay.operator.payments.payout_files import Payment, take_credits
from mirelay.protocol import events

_REWARD_PREFIX = "turn/"  # The serial of a voucher has no slash.


def is_reward_serial(serial: str) -> bool:
    return serial.startswith(_REWARD_PREFIX)


class VoucherFlows:
    """Each withdrawal and each loss uses up its account's oldest vouchers, then its oldest rewards.

    Sponsored vouchers are left out, because none of their credits can be withdrawn.
    """

    def __init__(self) -> None:
        self.withdrawn: dict[str, Counter[str]] = defaultdict(Counter)  # By account, then serial.
        self._unused: dict[str, Counter[str]] = defaultdict(Counter)  # Likewise.
        self._unused_rewards: dict[str, Counter[str]] = defaultdict(Counter)  # Likewise.
        # By serial, then account: the redeemer's part, and then the awards that it funded.
        self._shares: dict[str, Counter[str]] = {}
        self._assignments: dict[int, tuple[events.TurnAssigned, str]] = {}  # With reward serials.
        self._challenges: dict[int, events.ChallengeOpened] = {}
        self._forfeits: dict[int, tuple[str, Counter[str]]] = {}  # By turn: account and vouchers.
        self._last_forfeit = "", Counter[str]()

    def add_event(
        self, event: events.Event, next_event: events.Event | None, entry_hash: str
    ) -> None:
        match event, next_event:
            case events.VoucherRedeemed(account_id, serial), events.Transfer() as funding:
                if funding.destination == account_id:
                    self._shares[serial] = Counter({account_id: funding.amount})
                    self._unused[account_id][serial] = funding.amount
            case events.CreditsWithdrawn(account_id, amount), _:
                self.withdrawn[account_id].update(self._take_unused(account_id, amount))
            case events.TurnAssigned() as assignment, _:
                digest = blake3(f"{entry_hash} {assignment.turn_id}".encode()).hexdigest(7)
                self._assignments[assignment.turn_id] = assignment, _REWARD_PREFIX + digest
            case events.TurnClosed(turn_id=turn_id, reward=reward, forfeited=forfeited), _:
                assignment, serial = self._assignments.pop(turn_id)
                if reward:
                    self._shares[serial] = Counter({assignment.account_id: reward})
                    self._add_unused(assignment.account_id, serial, reward)
                if forfeited:  # Sponsored credits are forfeited first.
                    amount = max(forfeited - assignment.sponsored_deposit, 0)
                    vouchers = self._take_unused(assignment.account_id, amount)
                    self._last_forfeit = self._forfeits[turn_id] = assignment.account_id, vouchers
            case events.FeeRefunded(turn_id=turn_id), _:
                account_id, vouchers = self._forfeits.pop(turn_id)
                for serial, amount in vouchers.items():
                    self._add_unused(account_id, serial, amount)
            case events.ChallengeOpened() as opening, _:
                self._challenges[opening.challenge.challenge_id] = opening
            case events.ChallengeClosed(challenge_id=challenge_id, is_upheld=is_upheld), _:
                challenge = self._challenges.pop(challenge_id).challenge
                if is_upheld is False:
                    self._take_unused(challenge.account_id, challenge.bond)
            case events.Transfer(books.FORFEITED_POOL, account_id, amount), _ if (
                ":" not in account_id
            ):
                self._add_award(account_id, amount)

    def compute_charges(self, payments: Iterable[Payment]) -> dict[str, Counter[str]]:
        """Charge each paid credit of a voucher to one account. Index by account, then by serial.

        The payee bears it up to its own share, and then the voucher's other holders do.
        The operator bears the part of a reward that this history lacks.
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
                amounts = own_amounts + moved_amounts
                if not is_reward_serial(serial):
                    amounts += excess
            elif is_reward_serial(serial):
                continue
            for account_id, amount in amounts.items():
                charges[account_id][serial] += amount
        return charges

    def _add_unused(self, account_id: str, serial: str, amount: int) -> None:
        unused = self._unused_rewards if is_reward_serial(serial) else self._unused
        unused[account_id][serial] += amount

    def _take_unused(self, account_id: str, amount: int) -> Counter[str]:
        vouchers = take_credits(self._unused[account_id], amount)
        return vouchers + take_credits(self._unused_rewards[account_id], amount - vouchers.total())

    def _add_award(self, challenger_id: str, amount: int) -> None:
        author_id, forfeited_vouchers = self._last_forfeit
        for serial, share in take_credits(forfeited_vouchers, amount).items():
            self._add_unused(challenger_id, serial, share)
            self._shares[serial][author_id] -= share
            self._shares[serial][challenger_id] += share
