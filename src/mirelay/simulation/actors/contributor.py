"""The stock client, for accounts that share a process."""

from __future__ import annotations

import asyncio
import time
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING

from mirelay.contributor.host import Contributor
from mirelay.protocol.api import PresenceReply, SlotState
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.compute.imports import freeze_imports

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer

LAST_MOMENT_SHARE = 0.9  # Of a slot. The rest is for the delays of a reply and of a request.


class ActorContributor(Contributor):
    data_retry_timeout_s = 0.0  # The files of a simulation are complete.
    _slot: tuple[int, int] | None = None  # The turn id and the head version of the newest slot.
    _slot_start_s = 0.0

    @cached_property
    def _has_slot(self) -> asyncio.Event:
        return asyncio.Event()

    async def fill_prefix_cache(self) -> None:
        """A real device does this among the 256 most senior tickets, long before its call."""
        if self.has_trainer and (await self.client.get_genesis()).frozen_blobs:
            version = (await self.client.get_head()).version
            weights = await self.head_tracker.synchronizer.get_weights(version)
            while await self.cache_next_batch(weights, self.benchmark_budget.max_step_count):
                pass
            self.benchmark_terms = None  # The call repeats the practice, now with cached examples.

    async def send_poll(self) -> PresenceReply:
        reply = await super().send_poll()
        if reply.turn is None or reply.slot is SlotState.NONE:
            self._has_slot.clear()
            return reply
        if (slot := (reply.turn.turn_id, reply.head_version)) != self._slot:
            self._slot, self._slot_start_s = slot, time.monotonic()
            self.handle_slot_start(*slot)
        self._has_slot.set()
        return reply

    def handle_slot_start(self, turn_id: int, head_version: int) -> None:
        pass

    async def wait_for_slot(self, elapsed_ms: float) -> None:
        """Return once the member has a slot that started at least `elapsed_ms` ago."""
        while await self._has_slot.wait():
            if (delay_s := self._slot_start_s + elapsed_ms / 1000 - time.monotonic()) <= 0:
                return
            await asyncio.sleep(delay_s)

    def create_trainer(self, task: TaskSpecification, task_file: Path | None) -> Trainer:
        with freeze_imports():
            from mirelay.simulation.actors.shared_backend import SharedBackendTrainer

        return SharedBackendTrainer(task, task_file, self.options.data_path)


class UntrainedContributor(ActorContributor):
    """Has no trainer, and so does not load torch."""

    async def load_trainer(self) -> None:
        pass

    async def _require_current_record(self) -> None:
        """It uses no examples, and its turns repeat a `weights_hash`."""

    async def measure_benchmark_budget(self) -> None:
        pass

    async def cache_next_batch(self, *arguments: object, **options: object) -> bool:
        await self.read_selection()  # Otherwise each poll invalidates the cache and restarts.
        return False
