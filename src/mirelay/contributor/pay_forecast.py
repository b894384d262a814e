"""Predicts a turn's reward from recent turns of a similar size (journal/pay-forecast.md)."""

import math
import statistics
from collections.abc import Sequence
from contextlib import suppress

from mirelay.contributor.state import StateDirectory, StateError, StateFile
from mirelay.protocol.pages import TurnReward
from mirelay.protocol.types import Message, Natural, Positive

_FILE_NAME = "collection-size.json"
_MIN_NEIGHBOR_COUNT, _MAX_NEIGHBOR_COUNT = 5, 19
_SIZE_EXPONENT = 0.5
_MAX_SIZE_RATIO = 16


class CollectionSize(StateFile, frozen=True):
    unused_example_count: Natural = 0  # At the latest scan. It is 0 if they are too few for a turn.
    max_examples_per_turn: Positive | None = None  # As `mirelay check` measured it.


class PayForecast(Message, frozen=True):
    """The rewards are those of one turn. Their range is from the first to the ninth decile."""

    examples_per_turn: int
    turn_count: int
    mean_reward: int
    low_reward: int
    high_reward: int


def round_example_count(example_count: int) -> int:
    """Keep one significant digit, because the ledger publishes the result."""
    return round(example_count, 1 - len(str(example_count)))


def load_collection_size(directory: StateDirectory) -> CollectionSize:
    with suppress(StateError):  # The next scan replaces a damaged file.
        return directory.read_file(_FILE_NAME, CollectionSize) or CollectionSize()
    return CollectionSize()


def save_collection_size(
    directory: StateDirectory, unused_example_count: int, max_examples_per_turn: int | None = None
) -> None:
    """With `max_examples_per_turn=None`, the stored value remains."""
    previous = load_collection_size(directory)
    size = CollectionSize(
        unused_example_count, max_examples_per_turn or previous.max_examples_per_turn
    )
    if size != previous:
        with suppress(OSError):  # A full disk must not fail a turn for a forecast.
            directory.write_file(_FILE_NAME, size)


def _remove_extreme_sizes(rewards: Sequence[TurnReward]) -> list[TurnReward]:
    """Nobody verifies `example_count`, so the smallest and the largest tenth do not count.

    Nor does a size far from the median, which bounds the effect of any minority of false ones.
    """
    median = statistics.median_high(item.example_count for item in rewards)
    rewards = [
        item
        for item in rewards
        if 1 / _MAX_SIZE_RATIO <= item.example_count / median <= _MAX_SIZE_RATIO
    ]
    counts, margin = sorted(item.example_count for item in rewards), len(rewards) // 10
    return [item for item in rewards if counts[margin] <= item.example_count <= counts[-1 - margin]]


def forecast_pay(
    recent_rewards: Sequence[TurnReward], size: CollectionSize, max_reward: int
) -> PayForecast | None:
    """`recent_rewards` has the newest first. Return None without enough turns or examples."""
    if len(recent_rewards) < _MIN_NEIGHBOR_COUNT or not size.unused_example_count:
        return None
    recent_rewards = _remove_extreme_sizes(recent_rewards)
    limit = size.max_examples_per_turn or max(item.example_count for item in recent_rewards)
    count = min(size.unused_example_count, limit)
    neighbors = sorted(recent_rewards, key=lambda item: abs(math.log(count / item.example_count)))
    rewards = [
        min(item.reward * (count / item.example_count) ** _SIZE_EXPONENT, max_reward)
        for item in neighbors[:_MAX_NEIGHBOR_COUNT]
    ]
    low, *_, high = statistics.quantiles(rewards, n=10)
    return PayForecast(
        examples_per_turn=count,
        turn_count=size.unused_example_count // count,
        mean_reward=round(statistics.fmean(rewards)),
        low_reward=max(round(low), 0),
        high_reward=min(round(high), max_reward),
    )
