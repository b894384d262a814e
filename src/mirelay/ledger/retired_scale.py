"""The rewards of rules 4 and 5, which only `ledger verify` recomputes (journal/pay-formula.md).

The constants belong to those rules, and must not follow the current ones.
"""

from collections import Counter

from msgspec import UNSET

from mirelay.ledger.state import LedgerState
from mirelay.protocol.records import Audit, Outcome, Turn
from mirelay.protocol.types import MICROS_PER_UNIT

_HISTORY_LENGTH, _MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 256, 8, 64
_MEASURABLE_LEVEL, _MAX_LEVEL = 5, 100
_MEAN_SHARE_MICROS, _MIN_SHARE_MICROS = 220_000, 50_000
_NOISE_MICROS = (539_828, 185_919, 138_587, 80_867, 36_935, 13_203, 3694, 808, 138, 19, 2)
_MAX_NOISE_PERCENT = 33
_MIN_FULL_SIZE_PERCENT = 12
_SHAPES = ((2, 0), (3, 0), (4, 0), (4, 1), (4, 2), (4, 8))  # Exponent, and highest unpaid level.


def compute_scaled_reward(state: LedgerState, turn: Turn, audit: Audit) -> int:
    recent = _list_recent_audits(state, turn)
    shares = _derive_shares(list(map(_get_level, recent)), turn.rules_version)
    reward = state.get_terms(turn).max_reward * shares[_get_level(audit)] // MICROS_PER_UNIT
    sizes = sorted(map(_get_size_percent, recent[-_MAX_SAMPLE_SIZE:])) or [100]
    full_size = max(sizes[len(sizes) // 2] * 2 // 3, _MIN_FULL_SIZE_PERCENT)
    return min(reward, -(-reward * _get_size_percent(audit) // full_size))


def _list_recent_audits(state: LedgerState, turn: Turn) -> list[Audit]:
    """Each account's newest two come last, and its older ones before them."""
    counts, max_example_count, ranked_audits = Counter[str](), 0, []
    for version in reversed(range(turn.parent_version + 1)[-_HISTORY_LENGTH:]):
        if (turn_id := state.versions[version].turn_id) is None:
            continue
        item = state.turns[turn_id]
        is_overturned = item.settlement and item.settlement.outcome is Outcome.OVERTURNED
        if item.audit and (count := item.audit.example_count) and not is_overturned:
            if 3 * count <= 2 * (max_example_count := max(max_example_count, count)):
                break
            counts[item.account_id] += 1
            ranked_audits.append((max(counts[item.account_id], 2), item.audit))
    ranked_audits.sort(key=lambda item: item[0])
    return [audit for _, audit in reversed(ranked_audits)]


def _derive_shares(recent_levels: list[int], rules_version: int) -> list[int]:
    """Return the share of `max_reward` by level, under the first shape that pays noise little."""
    levels = recent_levels[-_MAX_SAMPLE_SIZE:]
    newest = levels[-max(len(recent_levels) // 4, _MIN_SAMPLE_SIZE) :]
    levels = sorted(level for level in levels if level <= max(*newest, 2 * _MEASURABLE_LEVEL))
    levels += [max([_MEASURABLE_LEVEL, *levels])] * (_MIN_SAMPLE_SIZE - len(levels))
    median = levels[len(levels) // 2]
    outlier_limit = levels[-1 - len(levels) // 8] if rules_version >= 5 else 2 * median
    max_level = max(min(2 * median, outlier_limit), 2 * _MEASURABLE_LEVEL)
    for exponent, unpaid_level in _SHAPES:
        threshold = max(unpaid_level, (median - 3) // 3)
        total = sum(min(item, max_level) ** exponent for item in levels if item > threshold) or 1
        shares = [0] * (threshold + 1)
        for level in range(threshold + 1, _MAX_LEVEL):
            share = _MEAN_SHARE_MICROS * len(levels) * level**exponent // total
            shares.append(min(max(share, _MIN_SHARE_MICROS), MICROS_PER_UNIT))
        shares.append(MICROS_PER_UNIT)
        noise = sum(item * shares[level] for level, item in enumerate(_NOISE_MICROS))
        mean = MICROS_PER_UNIT * sum(shares[level] for level in levels) // len(levels)
        if 100 * noise <= _MAX_NOISE_PERCENT * mean:
            break
    return shares


def _get_level(audit: Audit) -> int:
    return min((audit.score_micros or 0) * _MAX_LEVEL // MICROS_PER_UNIT, _MAX_LEVEL)


def _get_size_percent(audit: Audit) -> int:
    return 100 if audit.size_percent is UNSET else audit.size_percent
