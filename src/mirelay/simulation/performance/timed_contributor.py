"""An honest contributor who has a given CPU speed, and records her training and her handoffs."""

import dataclasses
import functools
import time
from collections.abc import Callable

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.work import Milestone, TrainingInput, WorkOptions, train_weights
from mirelay.contributor.worker import Worker
from mirelay.protocol.records import Turn
from mirelay.protocol.types import T
from mirelay.simulation.history import (
    DeltaScaled,
    HistoryWriter,
    MilestoneReached,
    TurnSent,
    TurnTrained,
)
from mirelay.simulation.performance.hardware import CpuThrottle
from mirelay.weights.model_weights import Weights


class _ThrottledWorker(Worker):
    """Throttles the final encoding and the self-check."""

    throttle: CpuThrottle

    async def run_computation(self, function: Callable[[], T]) -> T:
        def run_throttled() -> T:
            self.throttle.restart_clock()
            result = function()
            self.throttle.delay_computation()
            return result

        return await super().run_computation(run_throttled)


class TimedContributor(Contributor):
    worker_type = _ThrottledWorker
    worker: _ThrottledWorker

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        history: HistoryWriter,
        cpu_speed: float,
    ) -> None:
        throttle = CpuThrottle(cpu_speed)
        options = dataclasses.replace(
            options,
            create_weights=functools.partial(_train_and_record, history, throttle),
            on_milestone=self._record_milestone,
            on_scaling=lambda scale: history.write_record(DeltaScaled(self._turn_id, scale)),
        )
        super().__init__(client, device, options)
        self.worker.throttle = throttle
        self._history = history
        self._turn_id: int = 0

    async def hold_turn(self, turn: Turn) -> Turn:
        self._turn_id = turn.turn_id
        return await super().hold_turn(turn)

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        self._history.write_record(TurnSent(encoded.turn_id, sum(map(len, encoded.segments))))
        await super().submit_turn(encoded)

    def _record_milestone(self, milestone: Milestone, weights_hash: str) -> None:
        self._history.write_record(
            MilestoneReached(self.key.public_key, milestone, weights_hash, time.monotonic())
        )


def _train_and_record(
    history: HistoryWriter, throttle: CpuThrottle, inputs: TrainingInput
) -> Weights:
    """Record the interval once it has ended, and is known to be a turn or to be discarded."""
    times_s: list[float] = []  # The start of the first step, and the end of each step.
    is_provisional = not inputs.turn_id.done()
    is_finished = False

    def start_training() -> None:
        inputs.on_start()
        throttle.restart_clock()
        times_s.append(time.monotonic())

    def finish_step(progress: float) -> None:
        times_s.append(time.monotonic())
        inputs.on_step(progress)
        throttle.delay_step(progress)

    def write_record(turn_id: int | None) -> None:
        if len(times_s) > 1:
            step_count = len(times_s) - 1
            read_count = min(step_count * inputs.runner.task.recipe.batch_size, len(inputs.indices))
            interval = times_s[0], times_s[-1], step_count
            history.write_record(
                TurnTrained(turn_id, *interval, is_provisional, is_finished, read_count)
            )

    try:
        weights = train_weights(
            dataclasses.replace(inputs, on_start=start_training, on_step=finish_step)
        )
        is_finished = True
        return weights
    finally:
        inputs.turn_id.add_done_callback(lambda turn_id: write_record(turn_id.result()))
