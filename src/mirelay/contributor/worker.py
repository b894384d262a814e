"""Prepares and runs turns off the event loop. It loads torch on first use."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import download_blob
from mirelay.contributor.state import Device
from mirelay.contributor.work import WorkOptions
from mirelay.protocol.network import Genesis
from mirelay.tasks.registry import BUILT_IN_TASKS
from mirelay.tasks.task import TaskError
from mirelay.weights.model_weights import Weights

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer, TurnResult


class _TrainingCancelledError(Exception):
    """Ends the training thread after its caller was cancelled."""


class Worker:
    def __init__(self, client: NetworkClient, device: Device, options: WorkOptions) -> None:
        self._client = client
        self._device = device
        self._options = options
        self._synchronizer = WeightsSynchronizer(
            client, device.directory.weights_directory, cache_size=options.recent_version_count
        )
        # One thread, so that a cancelled turn releases the model before the next one uses it.
        self._executor = ThreadPoolExecutor(1, "trainer")
        self._trainer: Trainer | None = None

    async def check_options(self) -> None:
        """Refuse what can be detected without torch, before any wait in the queue."""
        if not await asyncio.to_thread(self._options.data_path.exists):
            raise TaskError(f"The dataset {self._options.data_path} does not exist.")
        name, trusted_name = (
            (await self._client.get_genesis()).task.name,
            self._options.trusted_task,
        )
        if trusted_name not in (None, name):
            raise TaskError(f"--task is {trusted_name!r}, but the network's task is {name!r}.")
        if trusted_name is None and name not in BUILT_IN_TASKS:
            raise TaskError(
                f"The network's task {name!r} is not built in, and loading it runs its code. "
                "If you installed and trust that code, pass the same name with --task."
            )

    async def load_trainer(self) -> Trainer:
        if self._trainer is None:
            await self.check_options()
            genesis = await self._client.get_genesis()
            public_data_path = self._device.directory.public_data_path
            await download_blob(self._client, genesis.task.public_data, public_data_path)
            self._trainer = await asyncio.wrap_future(
                self._executor.submit(self._create_trainer, genesis)
            )
        return self._trainer

    def check_unused_examples(self) -> None:
        """Raise `InsufficientDataError`. Before the dataset is loaded, nothing is known."""
        if self._trainer is not None:
            self._trainer.check_unused_examples(self._get_used_count(self._trainer))

    async def discard_lost_versions(self, head_version: int, head_hash: str) -> None:
        await self._synchronizer.discard_lost_versions(head_version, head_hash)

    async def prepare_turn(self, parent_version: int) -> list[Weights]:
        """Make a turn on `parent_version` ready to start, and return the recent versions."""
        await self.load_trainer()
        self.check_unused_examples()
        count = self._options.recent_version_count
        lineage = await self._synchronizer.get_lineage(parent_version, count)
        return [await self._synchronizer.get_weights(item.version) for item in reversed(lineage)]

    async def compute_turn(
        self,
        turn_id: int,
        parent_hash: str,
        recent_versions: list[Weights],
        time_limit_s: float,
        on_progress: Callable[[float], None],
    ) -> TurnResult:
        """Cancellation stops the training at its next step. `on_progress` runs in the thread."""
        trainer = await self.load_trainer()
        cancellation = threading.Event()

        def report_progress(progress: float) -> None:
            if cancellation.is_set():
                raise _TrainingCancelledError
            on_progress(progress)

        future = self._executor.submit(
            trainer.compute_turn,
            turn_id,
            parent_hash,
            recent_versions,
            self._get_used_count(trainer),
            time_limit_s,
            report_progress,
        )
        try:
            return await asyncio.wrap_future(future)
        finally:
            cancellation.set()

    async def record_used_examples(self, example_count: int) -> None:
        self._device.record_used_examples((await self.load_trainer()).fingerprint, example_count)

    def _get_used_count(self, trainer: Trainer) -> int:
        return self._device.get_used_example_count(trainer.fingerprint)

    def _create_trainer(self, genesis: Genesis) -> Trainer:
        # Imported here, because torch takes hundreds of megabytes and a wait can last for days.
        from mirelay.contributor.trainer import Trainer

        trainer = Trainer(genesis, self._options, self._device.directory.public_data_path)
        trainer.check_unused_examples(self._get_used_count(trainer))
        trainer.warm_up()
        return trainer
