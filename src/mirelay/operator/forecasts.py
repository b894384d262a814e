"""Extrapolates a rehearsal to more examples than the operator has (journal/rehearsal.md)."""

import math

from mirelay.operator.estimates import DailyEstimate, Quality, TrainingSummary
from mirelay.protocol.types import Message

# The network's examples, in multiples of the operator's.
_EXAMPLE_RATIOS = (2, 4, 8, 16)
_DAY_S = 86_400


class Rehearsal(Message, frozen=True, kw_only=True):
    """Only measurements."""

    alone: TrainingSummary  # On all of `training_data`. It is the network's version 0.
    relay_start: TrainingSummary  # On a part of `training_data`.
    relay_quality: Quality  # After the other part was relayed, as a mean over the repetitions.
    relay_turn_count: int  # Of one repetition.
    examples_per_turn: float
    turn_count: int  # Of all repetitions.
    failure_reasons: list[str]  # One for each failed turn.
    credits_per_turn: float
    validator_cpu_s_per_turn: float


class Forecast(Message, frozen=True, kw_only=True):
    """The state and the total costs after `turn_count` turns, if the pipeline is always full."""

    turn_count: int
    elapsed_s: float
    loss_range: tuple[float, float]
    accuracy_range: tuple[float, float] | None
    credit_range: tuple[int, int]  # At the rehearsal's mean reward, and at `max_reward`.
    validator_cpu_s: float
    disk_bytes: int  # On each replica.
    traffic_bytes: int  # Sent by all replicas together.


def list_forecasts(rehearsal: Rehearsal, estimate: DailyEstimate) -> list[Forecast]:
    return [_create_forecast(rehearsal, estimate, ratio) for ratio in _EXAMPLE_RATIOS]


def _create_forecast(rehearsal: Rehearsal, estimate: DailyEstimate, example_ratio: int) -> Forecast:
    example_count = (example_ratio - 1) * rehearsal.alone.example_count
    turn_count = math.ceil(example_count / rehearsal.examples_per_turn)
    day_count = turn_count / estimate.turn_count
    qualities = rehearsal.relay_start.quality, rehearsal.alone.quality, rehearsal.relay_quality
    accuracy_range = None
    if errors := [1 - item.accuracy for item in qualities if item.accuracy is not None]:
        low, high = _extrapolate_errors(rehearsal, errors, example_ratio)
        accuracy_range = max(1 - high, 0), 1 - low
    return Forecast(
        turn_count=turn_count,
        elapsed_s=day_count * _DAY_S,
        loss_range=_extrapolate_errors(rehearsal, [item.loss for item in qualities], example_ratio),
        accuracy_range=accuracy_range,
        credit_range=(
            round(turn_count * rehearsal.credits_per_turn),
            round(day_count * estimate.reward_credits),
        ),
        validator_cpu_s=turn_count * rehearsal.validator_cpu_s_per_turn,
        disk_bytes=round(day_count * estimate.disk_bytes) + estimate.snapshot_bytes,
        traffic_bytes=round(day_count * estimate.traffic_bytes),
    )


def _extrapolate_errors(
    rehearsal: Rehearsal, errors: list[float], example_ratio: int
) -> tuple[float, float]:
    """Continue from version 0 with the power law of training alone, and with that of the relay."""
    start_error, alone_error, relay_error = errors
    start_count = rehearsal.relay_start.example_count
    if min(errors) <= 0 or rehearsal.alone.example_count <= start_count:
        return alone_error, alone_error  # No power law fits.
    relay_count = start_count + rehearsal.relay_turn_count * rehearsal.examples_per_turn
    low, high = sorted(
        alone_error * math.pow(example_ratio, math.log(error / start_error, count / start_count))
        for error, count in (
            (alone_error, rehearsal.alone.example_count),
            (relay_error, relay_count),
        )
    )
    return low, high
