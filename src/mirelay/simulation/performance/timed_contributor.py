"""An honest contributor that has a given CPU speed, and records its steps and deliveries."""

import asyncio
import dataclasses
import time
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.api import PresenceReply
from mirelay.protocol.records import Turn
from mirelay.protocol.types import T
from mirelay.simulation.actors.contributor import ActorContributor
from mirelay.simulation.cluster.pipes import write_line
from mirelay.simulation.history import (
    DeltaScaled,
    DeviceStateChanged,
    HistoryWriter,
    TurnSent,
    TurnTrained,
    UploadStarted,
)
from mirelay.simulation.performance.hardware import run_throttled
from mirelay.weights.model_weights import Weights

_MAX_STEP_GAP_S = 0.02  # A longer gap between two steps is idle time, and starts a new record.


class TimedContributor(ActorContributor):
    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        history: HistoryWriter,
        cpu_speed: float,
        min_step_s: float = 0.0,
        slot_pipe_path: str | None = None,
    ) -> None:
        super().__init__(client, device, options, lambda turn: self._write_steps())
        self._history = history
        self._cpu_speed = cpu_speed
        self._min_step_s = min_step_s
        self._slot_pipe_path = slot_pipe_path
        self._turn_id = 0
        self._session_start_s = 0.0
        self._steps: TurnTrained | None = None  # Not yet written.
        self._cpu_duration_s = 0.0  # Of the last computation.
        self._encoded_s = self._uploaded_s = 0.0
        self._queue_state: str | None = None
        self._record_state("started")

    async def send_poll(self) -> PresenceReply:
        reply = await super().send_poll()
        self._record_state(reply.state)
        return reply

    def _record_state(self, state: str) -> None:
        if state != self._queue_state:
            self._queue_state = state
            record = DeviceStateChanged(self.key.public_key, state, time.monotonic())
            self._history.write_record(record)

    def handle_slot_start(self, turn_id: int, head_version: int) -> None:
        if self._slot_pipe_path is not None:
            write_line(self._slot_pipe_path, f"{turn_id} {head_version}")

    async def run_computation(self, function: Callable[[], T]) -> T:
        def run_measured() -> T:
            start_s = time.process_time()
            result = function()
            self._cpu_duration_s = time.process_time() - start_s
            return result

        # A real device prepares while it waits in the queue, which a pool's process does not.
        speed = self._cpu_speed if self.has_trainer else 1.0
        return await super().run_computation(lambda: run_throttled(run_measured, speed))

    async def measure_benchmark_budget(self) -> None:
        await super().measure_benchmark_budget()
        budget, speed = self.benchmark_budget, self._cpu_speed
        self.benchmark_budget = dataclasses.replace(
            budget,
            startup_ms=budget.startup_ms / speed,
            step_ms=budget.step_ms / speed,
            encode_ms=budget.encode_ms / speed,
        )

    async def start_session(self, turn: Turn) -> TurnBudget:
        self._write_steps()
        self._turn_id, self._session_start_s = turn.turn_id, time.monotonic()
        return await super().start_session(turn)

    async def run_step(self) -> None:
        await self._record_step(super().run_step, 1)

    async def run_partial_step(self) -> None:
        await self._record_step(super().run_partial_step, 0)

    async def _record_step(self, run_step: Callable[[], Awaitable[None]], step_count: int) -> None:
        start_s = time.monotonic()
        if self._steps is not None and start_s - self._steps.end_s > _MAX_STEP_GAP_S:
            self._write_steps()
        await run_step()
        if self._min_step_s and step_count:
            await asyncio.sleep(start_s + self._min_step_s / self._cpu_speed - time.monotonic())
        steps = self._steps or TurnTrained(
            self._turn_id, start_s, start_s, 0, self.trainer.base.version, self._session_start_s
        )
        self._steps = replace(
            steps,
            end_s=time.monotonic(),
            step_count=steps.step_count + step_count,
            cpu_duration_s=steps.cpu_duration_s + self._cpu_duration_s,
            example_count=self.trainer.session.used_example_count,
        )

    async def rebase_session(self) -> None:
        self._write_steps()
        await super().rebase_session()

    async def get_trained_weights(self) -> Weights:
        self._write_steps()
        return await super().get_trained_weights()

    async def check_result(self, turn: Turn, result: EncodedTurn) -> EncodedTurn:
        checked_result = await super().check_result(turn, result)
        if checked_result is not result:
            self._history.write_record(DeltaScaled(turn.turn_id))
        return checked_result

    async def upload_result(self, turn: Turn, result: EncodedTurn) -> None:
        self._encoded_s = time.monotonic()
        self._history.write_record(UploadStarted(turn.turn_id))
        await super().upload_result(turn, result)
        self._uploaded_s = time.monotonic()

    async def submit_result(self, turn: Turn, result: EncodedTurn) -> None:
        upload_bytes = sum(map(len, result.segments))
        self._history.write_record(
            TurnSent(turn.turn_id, upload_bytes, self._encoded_s, self._uploaded_s)
        )
        await super().submit_result(turn, result)

    def _write_steps(self) -> None:
        if self._steps is not None:
            self._history.write_record(self._steps)
        self._steps = None
