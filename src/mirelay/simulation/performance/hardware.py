"""Draws the link and the CPU speed of each contributor, and slows a CPU down."""

import math
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from statistics import NormalDist

from mirelay.protocol.types import T
from mirelay.simulation.scenario import Scenario

TARGET_PARAMETER_COUNT = 200_000_000
TARGET_TURN_S = 180.0
BYTES_PER_MBIT = 125_000
_QUANTILE_COUNT = 100
# Of the median link. A slower one cannot follow the chain at depth 4, and is never admitted.
_SLOW_LINK_FACTOR = 0.2


@dataclass(frozen=True)
class LinkProfile:
    downlink_bytes_s: float
    uplink_bytes_s: float
    round_trip_s: float


def draw_link_factor(scenario: Scenario, account_index: int) -> float:
    spread = scenario.links.spread if scenario.links else 0.0
    return _draw_factor(scenario, "link", spread, account_index)


def draw_cpu_speed(scenario: Scenario, account_index: int) -> float:
    """Return a share of one core's speed. The faster half of the machines runs unthrottled."""
    return min(1.0, _draw_factor(scenario, "cpu", scenario.cpu_spread, account_index))


def draw_link(
    scenario: Scenario, parameter_count: int, account_index: int, *, is_slow: bool = False
) -> LinkProfile | None:
    if (links := scenario.links) is None:
        return None
    factor = _SLOW_LINK_FACTOR if is_slow else draw_link_factor(scenario, account_index)
    time_scale = scenario.turn_seconds / TARGET_TURN_S if links.is_scaled else 1.0
    size_scale = parameter_count / TARGET_PARAMETER_COUNT if links.is_scaled else 1.0
    bytes_per_mbit = BYTES_PER_MBIT * factor * size_scale / time_scale
    return LinkProfile(
        downlink_bytes_s=links.downlink_mbit_s * bytes_per_mbit,
        uplink_bytes_s=links.uplink_mbit_s * bytes_per_mbit,
        round_trip_s=links.round_trip_ms / 1000 * time_scale / factor,
    )


def _draw_factor(scenario: Scenario, name: str, spread: float, account_index: int) -> float:
    """Honest accounts get evenly spaced quantiles, so that a few of them include the tail.

    Their indices come first. Every other account gets one of those quantiles at random, and so
    does each of the many contributors of a real dataset, whatever the size of the process pool.
    """
    count = _QUANTILE_COUNT if scenario.dataset else scenario.population.honest_count
    if account_index < count and not scenario.dataset:
        rank = random.Random(f"{scenario.seed}/{name}").sample(range(count), count)[account_index]
    else:
        rank = random.Random(f"{scenario.seed}/{name}/{account_index}").randrange(count)
    return math.exp(spread * NormalDist().inv_cdf((rank + 0.5) / count))


def run_throttled(function: Callable[[], T], speed: float) -> T:
    """Stretch the call by `1 / speed`. Time in which the thread waits for a core counts once."""
    start_s = time.thread_time()
    result = function()
    if speed < 1:
        time.sleep((time.thread_time() - start_s) * (1 / speed - 1))
    return result
