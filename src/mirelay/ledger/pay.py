"""The pay formula, in integers."""

from collections.abc import Sequence
from statistics import median_low

from mirelay.protocol.network import Parameters

PAY_HISTORY_LENGTH = 32


def compute_reward(
    parameters: Parameters, recent_effects_micros: Sequence[int], effect_micros: int
) -> int:
    """Return `max_reward * clip(effect / trailing median, 0, 0.5) / 0.5`.

    The median makes late turns earn as much as early ones. It stays within calibrated bounds,
    because whoever holds the recent turns can move it. The cap is low because deltas computed
    from public history score higher than honest ones.
    """
    reference = parameters.reference_effect_micros
    median = median_low(recent_effects_micros or [reference])
    unit = min(max(median, reference // 8, 1), 2 * reference)
    return min(max(2 * parameters.max_reward * effect_micros // unit, 0), parameters.max_reward)
