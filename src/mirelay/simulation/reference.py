"""The ideal relay: only honest holders, lossless deltas and no handoff time."""

import asyncio
import itertools

import msgspec
import numpy as np

from mirelay.simulation.performance.hardware import CpuThrottle, draw_cpu_speed
from mirelay.simulation.preparation import PreparedNetwork
from mirelay.simulation.scenario import Scenario
from mirelay.simulation.scoring import compute_anchor_loss
from mirelay.validation.history import ANCHOR_LENGTH

_MAX_TURN_FACTOR = 3


class ReferenceResult(msgspec.Struct, frozen=True):
    """Without `has_reached_target`, `elapsed_s` is a lower bound."""

    elapsed_s: float
    turn_count: int
    has_reached_target: bool
    step_count: int  # Of all turns. It shows whether the machine was as fast as during the run.


async def run_reference_relay(
    scenario: Scenario, network: PreparedNetwork, initial_loss: float, target_loss: float
) -> ReferenceResult:
    """Train on the honest shards in rotation until the anchor's test loss is `target_loss`."""
    runner, step_count = network.runner, network.model.calibration.step_count
    shards = [runner.task.load_dataset(path) for path in network.honest_shards]
    example_count = runner.count_required_examples(step_count)
    generator = np.random.default_rng(scenario.seed)
    orders = [generator.permutation(len(shard)) for shard in shards]
    versions, loss, elapsed_s = [network.model.weights], initial_loss, 0.0
    total_step_count = 0
    for turn_count in itertools.count():
        if loss <= target_loss or turn_count == _MAX_TURN_FACTOR * scenario.turn_count:
            break
        index = turn_count % len(shards)
        result = await asyncio.to_thread(
            runner.train_turn,
            versions[-1],
            shards[index],
            orders[index][:example_count],
            step_count=step_count,
            time_limit_s=scenario.turn_seconds,
            seed=int(generator.integers(1 << 62)),
            on_step=CpuThrottle(draw_cpu_speed(scenario, index)).delay_step,
        )
        orders[index] = np.roll(orders[index], -result.used_example_count)
        versions = [*versions, result.weights][-ANCHOR_LENGTH:]
        total_step_count += result.step_count
        previous_loss = loss
        loss = await asyncio.to_thread(compute_anchor_loss, runner, network.test_data, versions)
        # The turn that crosses the target counts in part, by linear interpolation.
        share = (previous_loss - target_loss) / (previous_loss - loss) if loss < target_loss else 1
        elapsed_s += share * result.elapsed_s
    return ReferenceResult(elapsed_s, turn_count, loss <= target_loss, total_step_count)
