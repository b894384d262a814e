"""The ideal relay: only honest holders, lossless deltas and no handoff time."""

import asyncio
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from mirelay.simulation.history import History, HistoryWriter, ReferenceTurn
from mirelay.simulation.observers.scoring import compute_anchor_loss
from mirelay.simulation.performance.hardware import CpuThrottle, draw_cpu_speed
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.history import ANCHOR_LENGTH
from mirelay.weights.model_weights import Weights

_MAX_TURN_FACTOR = 3


class LossPoint(msgspec.Struct, frozen=True):
    version: int
    elapsed_s: float
    test_loss: float


class ReferenceResult(msgspec.Struct, frozen=True):
    """Without `has_reached_target`, `elapsed_s` is a lower bound."""

    elapsed_s: float
    turn_count: int
    has_reached_target: bool
    step_count: int  # Of those turns. It shows whether the machine was as fast as the holders'.
    loss_curve: list[LossPoint]  # It may continue beyond the target.


@dataclass(frozen=True)
class ReferenceRelay:
    scenario: Scenario
    runner: ModelRunner
    shards: Sequence[Dataset]
    test_data: Dataset
    step_count: int

    async def run(
        self, weights: Weights, history: HistoryWriter, target_loss: float = -math.inf
    ) -> None:
        """Train on the shards in rotation until the anchor's test loss is `target_loss`."""
        scenario, runner = self.scenario, self.runner
        step_count = scenario.reference_step_count or self.step_count
        time_limit_s = math.inf if scenario.reference_step_count else scenario.turn_seconds
        example_count = runner.count_required_examples(step_count)
        generator = np.random.default_rng(scenario.seed)
        orders = [generator.permutation(len(shard)) for shard in self.shards]
        versions = [weights]
        for turn_index in range(_MAX_TURN_FACTOR * scenario.turn_count):
            index = turn_index % len(self.shards)
            result = await asyncio.to_thread(
                runner.train_turn,
                versions[-1],
                self.shards[index],
                orders[index][:example_count],
                step_count=step_count,
                time_limit_s=time_limit_s,
                seed=int(generator.integers(1 << 62)),
                on_step=CpuThrottle(draw_cpu_speed(scenario, index)).delay_step,
            )
            orders[index] = np.roll(orders[index], -result.used_example_count)
            versions = [*versions, result.weights][-ANCHOR_LENGTH:]
            loss = await asyncio.to_thread(compute_anchor_loss, runner, self.test_data, versions)
            history.write_record(ReferenceTurn(result.elapsed_s, result.step_count, loss))
            if loss <= target_loss:
                return


def summarize_reference(
    history: History, initial_loss: float, target_loss: float, step_duration_s: float | None = None
) -> ReferenceResult | None:
    """With `step_duration_s`, a turn's duration follows from its steps instead of its clock."""
    if not (turns := history.select_records(ReferenceTurn)):
        return None
    curve = [LossPoint(0, 0.0, initial_loss)]
    for turn in turns:
        duration_s = turn.step_count * step_duration_s if step_duration_s else turn.duration_s
        curve.append(LossPoint(len(curve), curve[-1].elapsed_s + duration_s, turn.test_loss))
    last = next((point for point in curve if point.test_loss <= target_loss), curve[-1])
    return ReferenceResult(
        elapsed_s=find_time_to_loss(curve, target_loss),
        turn_count=last.version,
        has_reached_target=last.test_loss <= target_loss,
        step_count=sum(turn.step_count for turn in turns[: last.version]),
        loss_curve=curve,
    )


def find_time_to_loss(curve: Sequence[LossPoint], target_loss: float) -> float:
    """Interpolate the first crossing linearly. Return the curve's end if there is none."""
    if curve[0].test_loss <= target_loss:
        return curve[0].elapsed_s
    for previous, point in itertools.pairwise(curve):
        if point.test_loss <= target_loss:
            share = (previous.test_loss - target_loss) / (previous.test_loss - point.test_loss)
            return previous.elapsed_s + share * (point.elapsed_s - previous.elapsed_s)
    return curve[-1].elapsed_s
