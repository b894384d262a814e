"""Runs the computations of turns off the event loop. It loads torch on first use."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import count_stored_bytes, download_blob
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.state import Device
from mirelay.contributor.training import Training
from mirelay.contributor.work import Parent, WorkOptions
from mirelay.protocol.network import Genesis
from mirelay.protocol.types import T
from mirelay.tasks.pinning import find_trusted_task_file
from mirelay.tasks.task import ExampleIds, Indices, TaskError

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer


class Worker:
    def __init__(self, client: NetworkClient, device: Device, options: WorkOptions) -> None:
        self.options = options
        self.training: Training | None = None
        self.used_examples = UsedExamples(device.directory)
        self._client = client
        self._device = device
        # One thread, so that a discarded training releases the model before the next one uses it.
        self._executor = ThreadPoolExecutor(1, "trainer")
        self._trainer: Trainer | None = None
        self._task_file: Path | None = None
        self._public_data_bytes = 0  # Only during its download.
        # The used ids, and the next turn's indices that follow from them.
        self._selection: tuple[ExampleIds, Indices] | None = None

    async def check_options(self) -> None:
        """Refuse what can be detected without torch, before any wait in the queue."""
        if not await asyncio.to_thread(self.options.data_path.exists):
            raise TaskError(f"The dataset {self.options.data_path} does not exist.")
        task = (await self._client.get_genesis()).task
        self._task_file = await asyncio.to_thread(
            find_trusted_task_file, task, self.options.trusted_task
        )

    async def load_trainer(self) -> Trainer:
        if self._trainer is None:
            await self.check_options()
            genesis = await self._client.get_genesis()
            public_data_path = self._device.directory.public_data_path
            self._public_data_bytes = genesis.task.public_data.size_bytes
            await download_blob(self._client, genesis.task.public_data, public_data_path)
            self._public_data_bytes = 0
            trainer = await self.run_computation(lambda: self._create_trainer(genesis))
            # An alias can change with a library's version, so the example's own id is stored too.
            if ids := await asyncio.to_thread(trainer.pack_aliased_ids, self.used_examples.ids):
                self.used_examples.add_ids(ids)
            await self._select_indices(trainer)
            self._trainer = trainer
        return self._trainer

    def count_missing_bytes(self) -> int:
        """Return what `load_trainer` has yet to download."""
        if not self._public_data_bytes:
            return 0
        stored_bytes = count_stored_bytes(self._device.directory.public_data_path)
        return max(self._public_data_bytes - stored_bytes, 0)

    async def check_unused_examples(self) -> None:
        """Raise `InsufficientDataError`. Before the dataset is loaded, nothing is known."""
        if self._trainer is not None:
            await self._select_indices(self._trainer)

    async def start_training(
        self, parent: Parent, time_limit_s: float, turn_id: int | None = None
    ) -> Training:
        """Discard the previous training and start one, which is provisional without `turn_id`."""
        trainer = await self.load_trainer()
        indices = await self._select_indices(trainer)
        self.discard_training()
        self.training = Training(parent, time_limit_s, indices)
        if turn_id is not None:
            self.training.turn_id.set_result(turn_id)
        self.training.attach_outcome(self._executor.submit(trainer.run_training, self.training))
        return self.training

    @property
    def parent_hash(self) -> str | None:
        return None if self.training is None else self.training.parent.weights_hash

    def get_progress(self) -> float:
        return 0.0 if self.training is None else self.training.elapsed_share

    def discard_training(self) -> None:
        if self.training is not None:
            self.training.discard()
            self.training = None

    async def wait_until_idle(self) -> None:
        """A discarded training holds four copies of the weights until its current step ends."""
        await self.run_computation(lambda: None)

    async def run_computation(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._executor.submit(function))

    async def _select_indices(self, trainer: Trainer) -> Indices:
        """Its time grows with the dataset, so it must delay neither a heartbeat nor a handoff."""
        used_ids = self.used_examples.ids
        if self._selection is None or self._selection[0] is not used_ids:
            indices = await asyncio.to_thread(trainer.list_unused_indices, used_ids)
            self._selection = used_ids, indices[: trainer.required_count].copy()
        return self._selection[1]

    def _create_trainer(self, genesis: Genesis) -> Trainer:
        # Imported here, because torch takes hundreds of megabytes and a wait can last for days.
        from mirelay.contributor.trainer import Trainer

        public_data_path = self._device.directory.public_data_path
        trainer = Trainer(genesis, self.options, public_data_path, self._task_file)
        trainer.list_unused_indices(self.used_examples.ids)
        trainer.warm_up()
        return trainer
