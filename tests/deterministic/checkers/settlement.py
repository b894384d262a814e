"""Promises 4 and 5: no turn is paid early, no honest one loses a credit, and the books balance."""

from collections import Counter
from dataclasses import dataclass, field

from mirelay.protocol import events
from tests.deterministic.checkers.violation import ViolationError


@dataclass
class _Turn:
    account_id: str
    deposit: int
    reserved_reward: int
    rules_version: int
    accepted_ms: int | None = None
    is_audited: bool = False
    outcome: str | None = None  # That an upheld challenge requires.
    challenge_ids: set[int] = field(default_factory=set)


class SettlementChecker:
    def __init__(self, parameters):
        self.open_turns = {}
        self.honest_ids = set()  # Accounts that must never lose a credit.
        self._parameters = parameters
        self._amounts = Counter()
        # What each account must hold, derived from outcomes and not from transfers.
        self._entitlements = Counter()
        self._challenges = {}

    def check_entry(self, entry):
        for event in entry.events:
            self._check_event(event, entry)
        amounts = self._amounts
        for account_id, expected in self._entitlements.items():
            if (actual := amounts[account_id] + amounts[f"sponsored:{account_id}"]) != expected:
                raise ViolationError("books", f"{account_id} holds {actual}, expected {expected}")

    def check_books(self, books):
        """Compare a replica's own totals with the transfers."""
        totals = Counter()
        for account, amount in self._amounts.items():
            totals["balance" if len(account) == 64 else account.partition(":")[0]] += amount
        expected = {
            "funded": -totals["external"],
            "balances": totals["balance"] + totals["sponsored"],
            "locked": sum(turn.deposit for turn in self.open_turns.values()) + totals["bond"],
            "reward_pool": totals["reward_pool"],
            "reserved_rewards": sum(turn.reserved_reward for turn in self.open_turns.values()),
            "forfeited_pool": totals["forfeited_pool"],
            "withdrawn": totals["withdrawn"],
        }
        actual = {name: getattr(books, name) for name in expected}
        if actual != expected or sum(actual.values()) != 2 * books.funded:
            raise ViolationError("books", f"the books are {actual}, expected {expected}")

    def _check_event(self, event, entry):
        match event:
            case events.Transfer():
                self._apply_transfer(event)
            case events.TurnAssigned():
                self.open_turns[event.turn_id] = _Turn(
                    event.account_id,
                    self._parameters.deposit,
                    self._parameters.max_reward,
                    entry.rules_version,
                )
                self._entitlements[event.account_id] -= self._parameters.deposit
            case events.VersionAccepted() if event.turn_id is not None:
                self.open_turns[event.turn_id].accepted_ms = entry.time_ms
            case events.TurnAudited():
                self.open_turns[event.turn_id].is_audited = True
            case events.TurnDeferred():
                self.open_turns[event.turn_id].reserved_reward = 0
            case events.CreditsWithdrawn():
                self._entitlements[event.account_id] -= event.amount
            case events.ChallengeOpened(challenge=challenge):
                self._challenges[challenge.challenge_id] = challenge
                self.open_turns[challenge.turn_id].challenge_ids.add(challenge.challenge_id)
                self._entitlements[challenge.account_id] -= challenge.bond
            case events.ChallengeClosed():
                self._close_challenge(event)
            case events.TurnClosed():
                self._close_turn(event, entry.time_ms)

    def _apply_transfer(self, transfer):
        self._amounts[transfer.source] -= transfer.amount
        self._amounts[transfer.destination] += transfer.amount
        is_funding = transfer.source == "external"
        if transfer.amount <= 0 or (not is_funding and self._amounts[transfer.source] < 0):
            raise ViolationError("books", f"{transfer} makes a term negative")
        if is_funding and transfer.destination != "reward_pool":
            self._entitlements[transfer.destination.removeprefix("sponsored:")] += transfer.amount

    def _close_challenge(self, event):
        challenge, turn = self._challenges.pop(event.challenge_id), self.open_turns[event.turn_id]
        turn.challenge_ids.remove(event.challenge_id)
        can_forfeit = turn.rules_version >= 6 and not challenge.evidence
        if event.is_upheld:
            turn.outcome = "overturned" if can_forfeit else "voided"
        if event.is_upheld is not False:
            award = turn.deposit // 2 if event.is_upheld and can_forfeit else 0
            self._entitlements[challenge.account_id] += challenge.bond + award

    def _close_turn(self, event, time_ms):
        parameters = self._parameters
        if (turn := self.open_turns.pop(event.turn_id, None)) is None:
            raise ViolationError("double_settlement", f"{event} closes a closed turn")
        is_payable = (
            turn.accepted_ms is not None
            and time_ms >= turn.accepted_ms + parameters.window_ms
            and turn.is_audited
            and not turn.challenge_ids
        )
        if event.outcome == "paid" and not is_payable:
            raise ViolationError("early_payment", f"{event} at {time_ms} ms, for {turn}")
        if turn.outcome not in (None, event.outcome):
            raise ViolationError("wrong_outcome", f"{event} follows a challenge of {turn}")
        if event.forfeited and turn.account_id in self.honest_ids:
            raise ViolationError("honest_loss", str(event))
        self._entitlements[turn.account_id] += turn.deposit - event.forfeited + event.reward
