"""An honest contributor who has a given CPU speed and records each phase of her handoffs."""

import asyncio
import dataclasses
import time
from collections.abc import Callable
from typing import Any

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.loop import Contributor
from mirelay.contributor.state import Device
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.trainer import TurnResult
from mirelay.contributor.work import TrainingInput, WorkOptions
from mirelay.contributor.worker import Worker
from mirelay.protocol.types import BlobReference
from mirelay.simulation.history import HistoryWriter, TurnSent, VersionPrepared
from mirelay.simulation.performance.hardware import CpuThrottle
from mirelay.weights.model_weights import Weights


class TimedContributor(Contributor):
    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        history: HistoryWriter,
        cpu_speed: float,
    ) -> None:
        super().__init__(client, device, options)
        self.worker = self._timed_worker = _TimedWorker(client, device, options, history, cpu_speed)
        self._history = history
        self._uploaded_s = 0.0

    async def upload_segments(self, encoded: EncodedTurn) -> tuple[BlobReference, ...]:
        references = await super().upload_segments(encoded)
        self._uploaded_s = time.monotonic()
        return references

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        start_s = time.monotonic()
        try:
            await super().submit_turn(encoded)
        finally:
            # A presence reply can show the commit, and cancel this call, before the receipt does.
            if self._uploaded_s > start_s:
                self._history.write_record(
                    TurnSent(
                        turn_id=encoded.turn_id,
                        upload_bytes=sum(map(len, encoded.segments)),
                        encode_duration_s=self._timed_worker.encode_duration_s,
                        upload_start_s=start_s,
                        uploaded_s=self._uploaded_s,
                        committed_s=time.monotonic(),
                    )
                )


class _TimedWorker(Worker):
    """The throttle applies to training, encoding and the self-check."""

    def __init__(
        self,
        client: NetworkClient,
        device: Device,
        options: WorkOptions,
        history: HistoryWriter,
        cpu_speed: float,
    ) -> None:
        timed_options = dataclasses.replace(
            options, create_weights=self._train_weights, encode_turn=self._encode_turn
        )
        super().__init__(client, device, timed_options)
        self.encode_duration_s = 0.0  # Of the latest turn.
        self._untimed_options = options
        self._history = history
        self._client_id = device.directory.path.name
        self._account_id = device.directory.load_key().public_key
        self._throttle = CpuThrottle(cpu_speed)
        self._prepared_version: int | None = None

    async def prepare_turn(self, parent_version: int) -> list[Weights]:
        start_s = time.monotonic()
        versions = await super().prepare_turn(parent_version)
        if parent_version != self._prepared_version:
            self._prepared_version = parent_version
            self._history.write_record(
                VersionPrepared(
                    self._client_id, self._account_id, parent_version, start_s, time.monotonic()
                )
            )
        return versions

    async def compute_turn(
        self,
        turn_id: int,
        parent_hash: str,
        recent_versions: list[Weights],
        time_limit_s: float,
        on_progress: Callable[[float], None],
    ) -> TurnResult:
        result = await super().compute_turn(
            turn_id, parent_hash, recent_versions, time_limit_s, on_progress
        )
        await asyncio.to_thread(self._throttle.delay_computation)
        return result

    def _train_weights(self, inputs: TrainingInput) -> Weights:
        def finish_step(progress: float) -> None:
            inputs.on_step(progress)
            self._throttle.delay_step(progress)

        self.encode_duration_s = 0.0
        self._throttle.restart_clock()
        return self._untimed_options.create_weights(
            dataclasses.replace(inputs, on_step=finish_step)
        )

    def _encode_turn(self, *arguments: Any) -> tuple[list[bytes], Weights]:
        self._throttle.delay_computation()
        start_s = time.monotonic()
        result = self._untimed_options.encode_turn(*arguments)
        self._throttle.delay_computation()
        self.encode_duration_s += time.monotonic() - start_s
        return result
