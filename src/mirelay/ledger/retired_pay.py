"""The rewards and the fee limits of retired rules, which only `ledger verify` recomputes.

The constants belong to those rules, and must not follow the current ones.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from mirelay.ledger.retired_scale import compute_scaled_reward
from mirelay.ledger.state import LedgerState
from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Audit, Challenge, Outcome, Turn
from mirelay.protocol.types import MICROS_PER_UNIT

_HISTORY_LENGTH = 32
_MIN_HISTORY_LENGTH = 4
_SEARCHED_VERSION_COUNT = 256
_MIN_ACCOUNT_QUOTA = 2
_MIN_FULL_PAY_SCORE_MICROS = MICROS_PER_UNIT // 4096
_MIN_REWARD_DIVISOR = 50
_DEFAULT_FEES = {"withdrawal_fee": 10, "expiry_fee": 100}


class RetiredPay:
    """The part of the retired state that `LedgerState` lacks."""

    def __init__(self) -> None:
        self.stored_parameters: list[dict[str, Any]] = []  # By revision, with the retired fields.
        self._waived_turn_ids: set[int] = set()
        self._paid_scores: dict[int, deque[int]] = defaultdict(
            lambda: deque(maxlen=_HISTORY_LENGTH)
        )  # By the recipe revision that introduced their calibration.

    def record_parameters(self, entry: LedgerEntry) -> None:
        event_types = (events.NetworkCreated, events.ParametersChanged)
        if any(isinstance(event, event_types) for event in entry.events):
            for event in msgspec.json.decode(entry.body)["events"]:
                if event["type"] in ("network_created", "parameters_changed"):
                    self.stored_parameters.append(event.get("genesis", event)["parameters"])

    def record_payment(self, state: LedgerState, turn: Turn) -> None:
        if (score_micros := _get_score(turn)) is not None:
            self._paid_scores[_find_calibration_revision(state, turn)].append(score_micros)

    def claim_bond_waiver(self, state: LedgerState, challenge: Challenge, finding: Reason) -> bool:
        """Return whether the bond survives a supporting `finding`.

        Under rules 5, each turn had one free challenge that a dormant attack explained, and that
        had caused reference turns or had a doubled bond.
        """
        is_doubled = challenge.bond > state.get_terms(state.turns[challenge.turn_id]).challenge_bond
        if state.rules_version < 5 or not (
            "has_reference_turns" in finding.values
            or (finding.code == "dormant_attack" and is_doubled)
        ):
            return True
        is_first = challenge.turn_id not in self._waived_turn_ids
        self._waived_turn_ids.add(challenge.turn_id)
        return is_first

    def get_max_fee(self, state: LedgerState, turn: Turn) -> int:
        if state.rules_version >= 4:
            return 0
        terms = self.stored_parameters[turn.parameters_revision]
        return max(int(terms.get(name, default)) for name, default in _DEFAULT_FEES.items())

    def compute_reward(self, state: LedgerState, turn: Turn, audit: Audit) -> int:
        if state.rules_version >= 4:
            return compute_scaled_reward(state, turn, audit)
        max_reward, score_micros = state.get_terms(turn).max_reward, audit.score_micros or 0
        if turn.rules_version < 3:
            return _scale_reward(max_reward, self._list_recent_scores(state, turn), score_micros)
        counts, ranked_scores = Counter[str](), []
        for account_id, score in _iterate_earlier_scores(state, turn):
            counts[account_id] += 1
            ranked_scores.append((max(counts[account_id], _MIN_ACCOUNT_QUOTA), score))
        scores = [score for _, score in ranked_scores]
        balanced_scores = [score for _, score in sorted(ranked_scores, key=lambda item: item[0])]
        balanced, latest, overall = (
            _scale_reward(max_reward, sample, score_micros)
            for sample in (balanced_scores[:_HISTORY_LENGTH], scores[:_HISTORY_LENGTH], scores)
        )
        return min(balanced, max(latest, overall))

    def _list_recent_scores(self, state: LedgerState, turn: Turn) -> list[int]:
        revision = _find_calibration_revision(state, turn)
        open_scores = [
            score
            for item in state.open_turns
            if (score := _get_score(item)) is not None
            and _find_calibration_revision(state, item) == revision
        ]
        return [*self._paid_scores[revision], *open_scores][-_HISTORY_LENGTH:]


def _scale_reward(max_reward: int, recent_scores: Sequence[int], score_micros: int) -> int:
    """Twice the upper quartile of the non-negligible `recent_scores` earns `max_reward`."""
    full_pay_score = MICROS_PER_UNIT
    if len(recent_scores) >= _MIN_HISTORY_LENGTH:
        targets = sorted(
            2 * item for item in recent_scores if 2 * item > _MIN_FULL_PAY_SCORE_MICROS
        )
        target = targets[3 * len(targets) // 4] if targets else _MIN_FULL_PAY_SCORE_MICROS
        full_pay_score = min(target, MICROS_PER_UNIT)
    reward = max_reward * min(score_micros, full_pay_score) // full_pay_score
    return max(reward, max_reward // _MIN_REWARD_DIVISOR) if score_micros else 0


def _iterate_earlier_scores(state: LedgerState, turn: Turn) -> Iterator[tuple[str, int]]:
    """Yield the accounts and scores under the calibration of `turn`, newest first."""
    calibration_json = state.recipe_history[turn.recipe_revision].calibration_json
    for version in reversed(range(turn.parent_version + 1)[-_SEARCHED_VERSION_COUNT:]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        item = state.turns[turn_id]
        if state.recipe_history[item.recipe_revision].calibration_json != calibration_json:
            return
        is_overturned = item.settlement and item.settlement.outcome is Outcome.OVERTURNED
        if (score := _get_score(item)) is not None and not is_overturned:
            yield item.account_id, score


def _get_score(turn: Turn) -> int | None:
    return turn.audit.score_micros if turn.audit else None


def _find_calibration_revision(state: LedgerState, turn: Turn) -> int:
    history, revision = state.recipe_history, turn.recipe_revision
    calibration_json = history[revision].calibration_json
    while revision and history[revision - 1].calibration_json == calibration_json:
        revision -= 1
    return revision
