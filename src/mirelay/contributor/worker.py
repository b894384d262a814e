"""Runs the trainer on its own thread. It loads torch on first use."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from mirelay.client.network_client import NetworkClient
from mirelay.client.task_files import fetch_task
from mirelay.contributor.data_retries import retry_data_load
from mirelay.contributor.data_stamps import (
    ChangeTracker,
    find_newest_file,
    has_example_stamps,
    read_data_stamps,
)
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.following import Follower
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.selections import load_selection
from mirelay.contributor.state import Device
from mirelay.contributor.submission import SelfCheckError
from mirelay.contributor.work import InsufficientDataError, TurnTerms, WorkOptions, fetch_terms
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.types import T
from mirelay.tasks.example_ids import resolve_aliases
from mirelay.tasks.heap import use_single_arena
from mirelay.tasks.pinning import find_trusted_task_file
from mirelay.tasks.task import TaskError

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer

# A turn can be assigned just as a periodic reload starts. Otherwise the second is a margin.
_STARTUP_RELOAD_COUNT = 2
_PARTIAL_RELOAD_COUNT = 8

_logger = logging.getLogger(__name__)


class Worker:
    """What a real turn and a practice turn share."""

    trainer: Trainer  # Set by `load_trainer`.
    data_retry_timeout_s = 0.0  # An error of a load is final after so long without a change.

    def __init__(self, client: NetworkClient, device: Device, options: WorkOptions) -> None:
        use_single_arena()
        self.client = client
        self.device = device
        self.options = options
        self.used_examples = UsedExamples(device.directory)
        self.follower = Follower(
            client, device.directory.weights_directory, options.max_cache_bytes
        )
        self.has_trainer = False
        self.practice_budget = TurnBudget()  # Timed by `load_trainer`.
        self.practice_terms: TurnTerms | None = None  # Under which `practice_budget` was timed.
        # One thread, so that a cancelled computation ends before the next one starts.
        self._executor = ThreadPoolExecutor(1, "trainer")
        self._selected_revision = 0  # Of `used_examples`, at the trainer's last selection.
        self.is_dataset_outdated = False
        self._has_failed_reload = False  # The trainer then has its complete previous dataset.
        self._has_placeholder_weights = False  # With a checkpoint, `create_model` may return any.
        self._changes = ChangeTracker()
        self._reported_path: Path | None = None  # By `_report_changing_file`.
        self._reload_ms = 0.0  # The duration of the last reload.
        self._dataset_lock = asyncio.Lock()
        self._copied_ids = b""  # Of the dataset's copies of used examples.

    async def check_options(self) -> Path | None:
        """Refuse what can be detected without torch. Return the file of a custom task."""
        if not await asyncio.to_thread(self.options.data_path.exists):
            raise TaskError(f"The dataset {self.options.data_path} does not exist.")
        task = (await self.client.get_genesis()).task
        return await asyncio.to_thread(find_trusted_task_file, task, self.options.trusted_task)

    async def load_trainer(self) -> None:
        """Also select the unused examples, or raise `InsufficientDataError`."""
        if self.has_trainer:
            await self.refresh_dataset()
            await self._select_examples()
            return
        task = await fetch_task(self.client, self.device.directory.path)

        async def load_first_dataset() -> None:
            task_file = await self.check_options()
            self.trainer = await self.run_computation(lambda: self.create_trainer(task, task_file))
            self._changes.record_scan(self.trainer.data_stamps)
            await self._select_loaded_examples()

        await self._retry_data_load(load_first_dataset, should_cancel=lambda: False)
        await self.measure_practice_budget()
        self.has_trainer = True

    @property
    def has_turn(self) -> bool:
        return False

    async def refresh_dataset(
        self, *, ignores_new_files: bool = False, should_reload: Callable[[], bool] = lambda: True
    ) -> None:
        """Load the dataset again if its files have changed. No session may be running."""

        async def refresh_atomically() -> None:
            async with self._dataset_lock:
                is_consistent = self._has_failed_reload or not self.is_dataset_outdated
                if self._has_failed_reload and ignores_new_files:  # The previous one may suffice.
                    self._has_failed_reload = False
                    self.set_dataset_outdated(False)
                    await self._select_examples()
                trainer_state = self.trainer.copy_dataset_state()
                selection_state = self._copied_ids, self._selected_revision
                try:
                    await self._refresh_dataset(ignores_new_files, should_reload)
                except Exception:
                    vars(self.trainer).update(trainer_state)
                    self._copied_ids, self._selected_revision = selection_state
                    self._has_failed_reload = is_consistent
                    self.set_dataset_outdated(True)
                    raise

        # A turn runs its own refresh, and then has a session.
        await self._retry_data_load(
            refresh_atomically, should_cancel=lambda: self.has_turn and not ignores_new_files
        )

    async def _retry_data_load(
        self, load_data: Callable[[], Awaitable[None]], should_cancel: Callable[[], bool]
    ) -> None:
        async def read_stamps() -> frozenset[int]:
            task = (await self.client.get_genesis()).task
            with contextlib.suppress(TaskError, OSError):
                return await asyncio.to_thread(read_data_stamps, task, self.options.data_path)
            return frozenset()

        await retry_data_load(
            load_data, read_stamps, self.data_retry_timeout_s, should_cancel, lambda: self.has_turn
        )

    async def _refresh_dataset(
        self, ignores_new_files: bool, should_reload: Callable[[], bool]
    ) -> None:
        stamps = await self._scan_data()
        if not should_reload():
            return
        trainer = self.trainer
        is_changed = trainer.has_unscanned_files or not (
            trainer.data_stamps <= stamps and trainer.additional_stamps <= stamps
        )
        if not ignores_new_files:
            is_changed = is_changed or stamps != trainer.data_stamps
        elif (
            is_changed
            and not self.is_dataset_outdated
            and await self.run_computation(lambda: trainer.drop_changed_files(stamps))
        ):
            return  # A reload could outlast the turn. The next call of this method runs it.
        if self.is_dataset_outdated or is_changed:
            self._has_failed_reload = False
            self.set_dataset_outdated(True)
            start_time = time.monotonic()
            await self.run_computation(lambda: trainer.load_dataset(stamps, ignores_new_files))
            await self._select_loaded_examples()
            self._reload_ms = 1000 * (time.monotonic() - start_time)
            if not ignores_new_files:  # A file that keeps changing shows before a deposit.
                await self._scan_data()
                await self._report_changing_file()
        self.set_dataset_outdated(False)

    async def _report_changing_file(self) -> None:
        """A custom task's scan includes files that the user may not regard as data."""
        if not self._changes.has_recurring_changes or self.has_turn:
            return
        if not has_example_stamps((await self.client.get_genesis()).task):
            path = await asyncio.to_thread(find_newest_file, self.options.data_path)
            if path != self._reported_path:
                self._reported_path = path
                _logger.warning("DATA was loaded again. Its most recently changed file is %s", path)

    async def _select_loaded_examples(self) -> None:
        """A turn decodes renamed or new photos in parts, until it has enough unused ones."""
        for load_count in itertools.count(1):
            await self._store_aliased_ids()
            try:
                await self._select_examples()
                return
            except InsufficientDataError:
                if not getattr(self.trainer.dataset, "has_pending_files", False):
                    raise
            stamps = await self.run_computation(self.trainer.read_data_stamps)
            is_partial = load_count < _PARTIAL_RELOAD_COUNT
            await self.run_computation(partial(self.trainer.load_dataset, stamps, is_partial))

    async def _scan_data(self) -> frozenset[int]:
        stamps = await self.run_computation(self.trainer.read_data_stamps)
        self._changes.record_scan(stamps)
        return stamps

    @property
    def expected_reload_ms(self) -> float:
        """While files keep changing, a turn must expect to start with a reload."""
        is_expected = self._changes.has_recurring_changes or (
            self.has_trainer and self.trainer.has_unscanned_files
        )
        return _STARTUP_RELOAD_COUNT * self._reload_ms if is_expected else 0.0

    def set_dataset_outdated(self, is_outdated: bool) -> None:
        self.is_dataset_outdated = is_outdated

    async def _store_aliased_ids(self) -> None:
        """An alias can change with a library's version, so the example's own id is stored too."""
        permanent_ids = self.used_examples.read_id_arrays()[0].copy()
        ids = await asyncio.to_thread(resolve_aliases, self.trainer.dataset, permanent_ids)
        if len(ids):
            self.used_examples.add_ids(ids.astype("<u8").tobytes())

    async def measure_practice_budget(self) -> None:
        terms = await fetch_terms(self.client)
        self.practice_budget, self.practice_terms = await self._run_practice(terms), terms

    async def _run_practice(self, terms: TurnTerms) -> TurnBudget:
        if not self._has_placeholder_weights:
            try:
                return await self.run_computation(lambda: self.trainer.warm_up(terms))
            except MemoryError:
                raise
            except Exception as error:  # noqa: BLE001 - A task's code can raise anything.
                _logger.info(
                    "Practicing on the head, because create_model's weights fail: %s", error
                )
                self._has_placeholder_weights = True
        version = (await self.client.get_head()).version
        weights = await self.follower.synchronizer.get_weights(version)
        try:
            return await self.run_computation(lambda: self.trainer.warm_up(terms, weights))
        except SelfCheckError as error:
            raise TaskError(
                f"Two practice steps on {self.options.data_path} fail at version {version}. {error}"
            ) from error

    async def run_computation(self, function: Callable[[], T]) -> T:
        return await asyncio.wrap_future(self._executor.submit(function))

    async def _select_examples(self) -> None:
        """Its time grows with the dataset, so it runs only after the used examples changed."""
        revision, read_id_arrays = self.used_examples.revision, self.used_examples.read_id_arrays
        is_new_dataset = not self.has_trainer or self.is_dataset_outdated
        if is_new_dataset or revision != self._selected_revision:
            # They are not stored, because a revert releases them with their originals.
            if is_new_dataset or self._copied_ids:
                used_ids, path = self.used_examples.ids, self.device.directory.signatures_path
                self._copied_ids = await asyncio.to_thread(
                    self.trainer.pack_copied_ids,
                    used_ids,
                    self.used_examples.read_latest_ids(),
                    path,
                )
            ids = np.frombuffer(self._copied_ids, "<u8")
            await self.run_computation(
                lambda: self.trainer.select_examples(
                    *read_id_arrays(),
                    ids,
                    released_id_arrays=self.used_examples.read_released_id_arrays(),
                )
            )
            self._selected_revision = revision

    def create_trainer(self, task: TaskSpecification, task_file: Path | None) -> Trainer:
        # Imported here, because torch takes hundreds of megabytes and a wait can last for days.
        from mirelay.contributor.trainer import Trainer

        selection = load_selection(self.device.directory, self.options.data_path)
        return Trainer(task, task_file, self.options.data_path, self.has_turn, selection)
