"""Curves of test loss against time, and the network's progress relative to the ideal relay."""

import itertools
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.simulation.history import BaselineInterval

PRIMARY_TARGET_SHARE = 0.5  # The flat end of a curve inflates ratios of times.
_RUN_SHARES = (0.25, PRIMARY_TARGET_SHARE, 1.0)


class LossPoint(msgspec.Struct, frozen=True):
    version: int
    elapsed_s: float
    test_loss: float
    metrics: dict[str, float] = {}


class BaselineSummary(msgspec.Struct, frozen=True):
    elapsed_s: float
    step_count: int
    consumed_example_count: int
    final_test_loss: float
    final_metrics: dict[str, float]
    loss_curve: list[LossPoint]


class ProgressTarget(msgspec.Struct, frozen=True):
    """The test loss of the ideal relay after `run_share` of its time, and the times to reach it."""

    run_share: float
    test_loss: float
    reference_elapsed_s: float
    elapsed_s: float | None  # None if the network never reached the loss.
    efficiency: float | None  # 0 if it never did. None if version 0 already has the loss.


def summarize_baseline(
    intervals: Sequence[BaselineInterval], start: LossPoint
) -> BaselineSummary | None:
    if not intervals:
        return None
    curve = [start]
    for interval in intervals:
        elapsed_s = curve[-1].elapsed_s + interval.duration_s
        curve.append(LossPoint(len(curve), elapsed_s, interval.test_loss, interval.metrics))
    return BaselineSummary(
        elapsed_s=curve[-1].elapsed_s,
        step_count=sum(interval.step_count for interval in intervals),
        consumed_example_count=sum(interval.example_count for interval in intervals),
        final_test_loss=curve[-1].test_loss,
        final_metrics=curve[-1].metrics,
        loss_curve=curve,
    )


def compare_progress(
    reference_curve: Sequence[LossPoint], curve: Sequence[LossPoint]
) -> list[ProgressTarget]:
    times_s = [point.elapsed_s for point in reference_curve]
    losses = [point.test_loss for point in reference_curve]
    targets = []
    for run_share in _RUN_SHARES:
        loss = float(np.interp(run_share * times_s[-1], times_s, losses))
        reference_s = find_time_to_loss(reference_curve, loss) or 0.0
        elapsed_s = find_time_to_loss(curve, loss)
        efficiency = reference_s / (elapsed_s or np.inf) if reference_s else None
        targets.append(ProgressTarget(run_share, loss, reference_s, elapsed_s, efficiency))
    return targets


def get_primary_target(targets: Sequence[ProgressTarget]) -> ProgressTarget:
    return next(target for target in targets if target.run_share == PRIMARY_TARGET_SHARE)


def find_time_to_loss(curve: Sequence[LossPoint], target_loss: float) -> float | None:
    """Interpolate the first crossing linearly. Return None if there is none."""
    if curve[0].test_loss <= target_loss:
        return curve[0].elapsed_s
    for previous, point in itertools.pairwise(curve):
        if point.test_loss <= target_loss:
            share = (previous.test_loss - target_loss) / (previous.test_loss - point.test_loss)
            return previous.elapsed_s + share * (point.elapsed_s - previous.elapsed_s)
    return None
