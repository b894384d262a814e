"""Runs the trainer on its own thread. It loads torch on first use."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import sqlite3
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np

from mirelay.client.concurrency import await_abandonable_future, run_until_first_exit
from mirelay.client.metric_files import MetricFiles
from mirelay.client.network_client import NetworkClient
from mirelay.client.task_files import fetch_task
from mirelay.contributor.data_retries import retry_data_load
from mirelay.contributor.data_stamps import has_example_stamps, read_data_stamps
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.head_tracker import HeadTracker
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.pay_forecast import save_collection_size
from mirelay.contributor.selections import load_selection, read_decision_stamps
from mirelay.contributor.state import Device
from mirelay.contributor.submission import SelfCheckError
from mirelay.contributor.turn_examples import TurnExampleCheck
from mirelay.contributor.work import InsufficientDataError, TurnTerms, WorkOptions, fetch_terms
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.records import Turn
from mirelay.protocol.types import T
from mirelay.tasks.compute.heap import use_single_arena
from mirelay.tasks.custom.pinning import find_trusted_task_file
from mirelay.tasks.data.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.photos.cache import remove_obsolete_caches
from mirelay.tasks.task import TaskError

if TYPE_CHECKING:
    from mirelay.contributor.cache_filling import CacheFiller
    from mirelay.contributor.trainer import Trainer
    from mirelay.weights.model_weights import Weights

_MIN_CHECK_INTERVAL_S = 0.5
_MAX_CHECK_TIME_SHARE = 0.1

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
        self.head_tracker = HeadTracker(
            client, device.directory.weights_directory, options.max_cache_bytes
        )
        self._metric_files = MetricFiles(client, device.directory.path / "metrics")
        self.has_trainer = False
        self.benchmark_budget = TurnBudget()  # Timed by `load_trainer`.
        self.benchmark_terms: TurnTerms | None = None  # Under which `benchmark_budget` was timed.
        # One thread, so that a cancelled computation ends before the next one starts.
        self._executor = ThreadPoolExecutor(1, "trainer")
        self._selected_revision = 0  # Of `used_examples`, at the trainer's last selection.
        self._is_reload_unfinished = False  # The trainer's indices may then be of another dataset.
        self._has_placeholder_weights = False  # With a checkpoint, `create_model` may return any.
        self._dataset_lock = asyncio.Lock()
        self._selection = DataSelection()
        self._review_stamps: object = None  # For which `_selection` was loaded.
        self._example_check: TurnExampleCheck | None = None
        self._copied_ids = b""  # Of the dataset's copies of used examples.

    async def check_options(self) -> Path | None:
        """Refuse what can be detected without torch. Return the file of a custom task."""
        if not await asyncio.to_thread(self.options.data_path.exists):
            raise TaskError(f"The dataset {self.options.data_path} does not exist.")
        task = (await self.client.get_genesis()).task
        return await asyncio.to_thread(find_trusted_task_file, task, self.options.trusted_task)

    async def load_trainer(self) -> None:
        """Also select the unused examples, or raise `InsufficientDataError`."""
        task = await fetch_task(self.client, self.device.directory.path)
        timeout_s = self.data_retry_timeout_s

        async def read_stamps() -> frozenset[int]:
            with contextlib.suppress(TaskError, OSError):
                return await asyncio.to_thread(read_data_stamps, task, self.options.data_path)
            return frozenset()

        async def load_first_dataset() -> None:
            task_file = await self.check_options()
            self.trainer = await self.run_computation(lambda: self.create_trainer(task, task_file))
            await self._store_aliased_ids()
            await self._select_examples()

        async with self._dataset_lock:
            if self.has_trainer:
                await retry_data_load(self.refresh_dataset, read_stamps, timeout_s)
                await self._select_examples()
            else:
                download = asyncio.create_task(self.prefetch_head())
                try:
                    await retry_data_load(load_first_dataset, read_stamps, timeout_s)
                    await self.measure_benchmark_budget()
                finally:  # The practice repeats a download that has failed.
                    download.cancel()
                    await asyncio.gather(download, return_exceptions=True)
                self.has_trainer = True
            with contextlib.suppress(TaskError, OSError):  # The turn then loads it again.
                await self.run_computation(self.trainer.ignore_lock_files)

    async def prefetch_head(self) -> None:
        """It runs while torch and the first dataset load."""

    async def refresh_dataset(self, *, ignores_new_files: bool = False) -> None:
        """Load the dataset again if its files have changed. No session may be running."""
        trainer = self.trainer
        check = await self._get_example_check()
        previous = trainer.selection if ignores_new_files else None
        selection = await asyncio.to_thread(check.refresh_selection, previous)
        self._is_reload_unfinished |= not selection.review.has_same_contents(
            trainer.selection.review
        )
        trainer.selection = selection
        stamps = await self.run_computation(trainer.read_data_stamps)
        is_current = trainer.data_stamps == stamps or (
            ignores_new_files and trainer.data_stamps < stamps
        )
        if self._is_reload_unfinished or not is_current:
            _logger.warning("Loading %s again, because it has changed.", self.options.data_path)
            self._is_reload_unfinished = True
            await self.clear_cache()  # Its examples may have been deleted.
            await self.run_computation(lambda: trainer.load_dataset(stamps))
            await self._store_aliased_ids()
            await self._select_examples()
            self._is_reload_unfinished = False

    async def read_selection(self) -> DataSelection:
        """`mirelay review` can change it at any time."""
        directory, path = self.device.directory, self.options.data_path
        if (stamps := read_decision_stamps(directory)) != self._review_stamps:
            self._selection = await asyncio.to_thread(load_selection, directory, path)
            self._review_stamps = stamps
        return self._selection

    async def reject_excluded_examples(self) -> None:
        """End a turn early, with `SelfCheckError`, if one of the unused examples is excluded."""
        if excluded_ids := (await self.read_selection()).review.excluded_ids:
            ids = list_example_ids(self.trainer.dataset)[self.trainer.indices]
            if np.isin(np.frombuffer(b"".join(excluded_ids), "<u8"), ids).any():
                raise SelfCheckError("You have excluded one of its examples.")

    async def send_if_allowed(
        self, packed_ids: bytes, send: Callable[[], Coroutine[Any, Any, object]]
    ) -> None:
        """Raise `SelfCheckError`, before or during `send`, once an example is not selected."""
        if not has_example_stamps((await self.client.get_genesis()).task):
            await send()  # No selection applies to a custom task.
            return
        check = functools.partial(
            (await self._get_example_check()).require_allowed_examples,
            np.frombuffer(packed_ids, "<u8"),
            self.trainer if self.has_trainer and self.trainer.has_session else None,
        )

        async def repeat_check() -> None:  # In an outage, `send` retries for any length of time.
            check_s = 0.0
            while True:
                await asyncio.sleep(max(_MIN_CHECK_INTERVAL_S, check_s / _MAX_CHECK_TIME_SHARE))
                start_time = time.monotonic()
                await asyncio.to_thread(check)
                check_s = time.monotonic() - start_time

        await asyncio.to_thread(check)
        await run_until_first_exit(send(), repeat_check())

    async def _get_example_check(self) -> TurnExampleCheck:
        if self._example_check is None:
            directory = self.device.directory
            task = await fetch_task(self.client, directory.path)
            self._example_check = TurnExampleCheck(directory, task, self.options.data_path)
        return self._example_check

    @functools.cached_property
    def _cache_filler(self) -> CacheFiller:
        from mirelay.contributor.cache_filling import CacheFiller

        return CacheFiller(self.trainer.runner)

    async def cache_next_batch(self, weights: Weights, step_count: int) -> bool:
        """Return whether more examples of the next turn's first `step_count` steps remain."""
        async with self._dataset_lock:
            trainer, review = self.trainer, (await self.read_selection()).review
            if not review.has_same_contents(trainer.selection.review):
                await self.clear_cache()  # The next preparation or turn loads the dataset again.
                return False
            indices = trainer.indices[: step_count * trainer.recipe.batch_size]
            try:
                return not self._is_reload_unfinished and await self.run_computation(
                    lambda: self._cache_filler.cache_next_batch(weights, trainer.dataset, indices)
                )
            except TaskError:
                if trainer.data_stamps <= await self.run_computation(trainer.read_data_stamps):
                    raise
                return False  # A file is gone, so the turn loads the dataset again.

    def schedule_thumbnail_erasure(self) -> None:
        """Between turns, stop keeping the thumbnails of excluded and deleted photos."""

        def erase_thumbnails() -> None:
            with contextlib.suppress(OSError, sqlite3.Error):  # The next call tries again.
                if self.has_trainer and hasattr(self.trainer.dataset, "release_removed_photos"):
                    self.trainer.dataset.release_removed_photos()
                remove_obsolete_caches()

        if not self._dataset_lock.locked():
            self._executor.submit(erase_thumbnails)

    async def clear_cache(self) -> None:
        if (await self.client.get_genesis()).frozen_blobs:
            await self.run_computation(self._cache_filler.clear_cache)

    async def _store_aliased_ids(self) -> None:
        """An alias can change with a library's version, so the example's own id is stored too."""
        permanent_ids = self.used_examples.read_id_arrays()[0].copy()
        ids = await asyncio.to_thread(resolve_aliases, self.trainer.dataset, permanent_ids)
        if len(ids):
            self.used_examples.add_ids(ids.astype("<u8").tobytes())

    async def fetch_terms(self, turn: Turn | None = None) -> TurnTerms:
        return await fetch_terms(self.client, turn, self._metric_files)

    async def measure_benchmark_budget(self) -> None:
        terms = await self.fetch_terms()
        self.benchmark_budget, self.benchmark_terms = await self._run_practice(terms), terms

    async def _run_practice(self, terms: TurnTerms) -> TurnBudget:
        if not (self._has_placeholder_weights or (await self.client.get_genesis()).frozen_blobs):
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
        weights = await self.head_tracker.synchronizer.get_weights(version)
        try:
            return await self.run_computation(lambda: self.trainer.warm_up(terms, weights))
        except SelfCheckError as error:
            raise TaskError(
                f"Two practice steps on {self.options.data_path} fail at version {version}. {error}"
            ) from error

    async def run_computation(self, function: Callable[[], T]) -> T:
        return await await_abandonable_future(self._executor.submit(function))

    async def _select_examples(self) -> None:
        """Its time grows with the dataset, so it runs only after the used examples changed."""
        revision, read_id_arrays = self.used_examples.revision, self.used_examples.read_id_arrays
        is_new_dataset = not self.has_trainer or self._is_reload_unfinished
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
            try:
                await self.run_computation(
                    lambda: self.trainer.select_examples(
                        *read_id_arrays(),
                        ids,
                        released_id_arrays=self.used_examples.read_released_id_arrays(),
                    )
                )
            except InsufficientDataError:
                save_collection_size(self.device.directory, 0)
                raise
            save_collection_size(self.device.directory, len(self.trainer.indices))
            self._selected_revision = revision

    def create_trainer(self, task: TaskSpecification, task_file: Path | None) -> Trainer:
        # Imported here, because torch takes hundreds of megabytes and a wait can last for days.
        from mirelay.contributor.trainer import Trainer

        selection = refresh_selection(self.device.directory, task, self.options.data_path)
        return Trainer(task, task_file, self.options.data_path, selection)
