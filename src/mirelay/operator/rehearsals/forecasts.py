"""Extrapolates a rehearsal to more examples than the operator has (journal/rehearsal.md)."""

import math

from msgspec.structs import astuple

from mirelay.operator.genesis.estimates import DailyEstimate, Quality, TrainingSummary
from mirelay.protocol.types import Message

# The network's examples, in multiples of the operator's.
_EXAMPLE_RATIOS = (2, 4, 8, 16)
# Of the measured exponent, for the ends of a range. They are fitted to three real networks.
_EXPONENT_FACTORS = (0.5, 1, 2)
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


class Prediction(Message, frozen=True):
    low: float
    expected: float
    high: float


class Forecast(Message, frozen=True, kw_only=True):
    """The state and the total costs after `turn_count` turns, if the pipeline is always full."""

    turn_count: int
    elapsed_s: float
    loss: Prediction
    accuracy: Prediction | None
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
    start, end = rehearsal.relay_start, rehearsal.relay_quality
    relayed_count = rehearsal.relay_turn_count * rehearsal.examples_per_turn
    # By a power law, each such growth of the examples multiplies the error by the same factor.
    power = math.log(example_ratio, 1 + relayed_count / start.example_count)
    qualities, accuracy = (rehearsal.alone.quality, start.quality, end), None
    if errors := [1 - item.accuracy for item in qualities if item.accuracy is not None]:
        error = _extrapolate_error(errors, power)
        accuracy = Prediction(*(max(1 - value, 0) for value in reversed(astuple(error))))
    return Forecast(
        turn_count=turn_count,
        elapsed_s=day_count * _DAY_S,
        loss=_extrapolate_error([item.loss for item in qualities], power),
        accuracy=accuracy,
        credit_range=(
            round(turn_count * rehearsal.credits_per_turn),
            round(day_count * estimate.reward_credits),
        ),
        validator_cpu_s=turn_count * rehearsal.validator_cpu_s_per_turn,
        disk_bytes=round(day_count * estimate.disk_bytes) + estimate.snapshot_bytes,
        traffic_bytes=round(day_count * estimate.traffic_bytes),
    )


def _extrapolate_error(errors: list[float], power: float) -> Prediction:
    """`errors` are those of version 0, of the relay's start and of the relay's end."""
    alone_error, start_error, end_error = errors
    ratio = end_error / start_error if min(errors) > 0 else 1.0  # Otherwise no power law fits.
    values = (alone_error * math.pow(ratio, factor * power) for factor in _EXPONENT_FACTORS)
    return Prediction(*sorted(values))
