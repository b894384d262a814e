"""A thread that evaluates the model. Each kind of work has one."""

import asyncio
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from typing import ParamSpec

import numpy as np
import torch
from blake3 import blake3
from torch.utils._pytree import tree_leaves

from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.types import T
from mirelay.tasks.compute.backend_selection import (
    is_bfloat16_sufficient,
    select_evaluation_backend,
)
from mirelay.tasks.compute.threads import limit_default_threads
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.photos.preset_tasks import PhotoClassTask
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import Batch, Dataset, Indices, Task
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.recent_copies import CopyDetector
from mirelay.validation.secret_sample import SecretSample, evaluate_parts, select_evaluation_indices
from mirelay.validator.pausing import PauseMode
from mirelay.validator.secret_data import load_secret_data
from mirelay.weights.model_weights import Weights

PREFIX_CACHE_NAME = "prefix-cache"

_MAX_NORM_RATIO = 1.5
_KEY_EXAMPLE_COUNT = 32
# Larger activations leave the heap, and a gate waits longer for the running operator.
_LARGE_PARAMETER_COUNT, _LARGE_MODEL_BATCH_SIZE = 10_000_000, 32

_P = ParamSpec("_P")


class PausableRunner(ModelRunner):
    """Starts a batch only while `may_run` is set."""

    def __init__(
        self, task: Task, may_run: threading.Event, on_batch: Callable[[], None] = lambda: None
    ) -> None:
        super().__init__(task)
        self._on_batch = on_batch
        self._may_run = may_run
        self.forward_count = 0
        self.is_built_in = isinstance(task, PretrainedTask | PhotoClassTask)

    @property
    def max_evaluation_batch_size(self) -> int:
        size = super().max_evaluation_batch_size
        is_large = self.is_built_in and self.manifest.parameter_count >= _LARGE_PARAMETER_COUNT
        return min(size, _LARGE_MODEL_BATCH_SIZE) if is_large else size

    def compute_losses(
        self, weights: Weights, dataset: Dataset, indices: Indices, *, seed: int = 0
    ) -> Losses:
        self.forward_count += len(indices)
        return super().compute_losses(weights, dataset, indices, seed=seed)

    def map_batches(
        self,
        weights: Weights,
        batches: Iterable[Batch],
        function: Callable[[torch.nn.Module, Batch], T],
    ) -> list[T]:
        return super().map_batches(weights, map(self._start_batch, batches), function)

    def start_step(self) -> None:
        """Wait for `may_run`, and report progress. Call it before each training step."""
        self._may_run.wait()
        self._on_batch()

    def _start_batch(self, batch: Batch) -> Batch:
        self.start_step()
        return batch


def fill_prefix_cache(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices
) -> None:
    """Stop at the first batch that adds no entry, so that a restart evaluates only one."""
    if cache := getattr(runner.task, "prefix_cache", None):
        for batch in runner.load_batches(dataset, indices):
            byte_count = cache.byte_count
            runner.compute_batch_losses(weights, [batch], seed=0)
            if cache.byte_count == byte_count:
                return


def _derive_sampling_key(secret_data: Dataset) -> bytes:
    """The dataset's fingerprint is public, so this hashes the content of some examples."""
    hasher = blake3(derive_key_context="mirelay secret samples")
    indices = np.linspace(0, len(secret_data) - 1, _KEY_EXAMPLE_COUNT).astype(np.int64)

    def read_examples(part: Indices) -> Losses:
        secret_data.load_batch(part)
        return np.zeros(len(part))

    parts = evaluate_parts(read_examples, indices)  # A malformed example must not stop a validator.
    indices = np.concatenate([part for part, result in parts if result is not None])
    for value in tree_leaves(dict(secret_data.load_batch(indices))):
        if isinstance(value, torch.Tensor):
            hasher.update(
                value.detach().to_dense().flatten().contiguous().view(torch.uint8).numpy().tobytes()
            )
        else:
            hasher.update(repr(value).encode())
    return hasher.digest()


class Worker:
    """`load_secret` sets the public attributes, which only this thread may evaluate with."""

    runner: PausableRunner
    secret_data: Dataset
    copy_detector: CopyDetector

    def __init__(
        self,
        config: ValidatorConfig,
        task: TaskSpecification,
        executor: ThreadPoolExecutor,
        first_worker: "Worker | None" = None,
    ) -> None:
        """`first_worker` loads each secret dataset earlier, and shares its prefix cache."""
        self._first_worker = first_worker
        self.secret_data_hash: str | None = None
        self.step_count = 0  # Started batches and finished calls.
        self.pending_call_count = 0
        self._delta_norm = 0.0  # For which `_is_bfloat16_sufficient` was determined.
        self._is_bfloat16_sufficient: bool | None = None
        self._config = config
        self._task = task
        self._executor = executor
        self.may_run = threading.Event()
        self.may_run.set()
        self.is_stopped = False  # Ends a running call at its next batch.
        self._is_cancelled = threading.Event()  # Does that once its caller has left.

    @property
    def forward_count(self) -> int:
        return 0 if self.secret_data_hash is None else self.runner.forward_count

    async def run_function(
        self, function: Callable[_P, T], *arguments: _P.args, **keywords: _P.kwargs
    ) -> T:
        # A mode can change a custom model's behavior, so that pauses only between batches.
        is_pausable = self._first_worker and self.secret_data_hash and self.runner.is_built_in

        is_cancelled = threading.Event()

        def call_function() -> T:
            self._is_cancelled = is_cancelled
            with PauseMode(self.may_run) if is_pausable else nullcontext():
                return function(*arguments, **keywords)

        future = self._executor.submit(call_function)
        self.pending_call_count += 1
        try:
            return await asyncio.wrap_future(future)
        except asyncio.CancelledError:
            is_cancelled.set()
            raise
        finally:
            self.pending_call_count -= 1
            self._record_step()

    def _record_step(self) -> None:
        self.step_count += 1

    def _start_batch(self) -> None:
        if self.is_stopped or self._is_cancelled.is_set():
            raise CancelledError
        self._record_step()

    def check_evaluation(self, weights: Weights) -> None:
        """Raise the task's error if it cannot evaluate `weights` on most secret examples."""
        indices = select_evaluation_indices(self.secret_data)
        SecretSample(self.runner, self.secret_data, weights, indices, seed=0)

    def fill_prefix_cache(self, weights: Weights) -> None:
        indices = select_evaluation_indices(self.secret_data)
        fill_prefix_cache(self.runner, weights, self.secret_data, indices)

    @contextmanager
    def use_empty_prefix_cache(self) -> Iterator[None]:
        """Stored entries can come from frozen weights whose damage was never detected."""
        with ExitStack() as stack:
            if cache := getattr(task := self.runner.task, "prefix_cache", None):
                vars(task)["prefix_cache"] = empty_cache = cache.create_empty_copy()
                stack.callback(empty_cache.clear_entries)
                stack.callback(setattr, task, "prefix_cache", cache)
            yield

    @contextmanager
    def pause_evaluation(self) -> Iterator[None]:
        self.may_run.clear()
        try:
            yield
        finally:
            self.may_run.set()

    def select_backend(self, weights: Weights, limits: GateLimits) -> None:
        """Time the backends only if the precision that the deltas need has changed."""
        low, high = sorted((delta_norm := limits.euclidean_norm, self._delta_norm))
        if high <= _MAX_NORM_RATIO * low:
            return
        is_sufficient = is_bfloat16_sufficient(weights, delta_norm)
        if is_sufficient != self._is_bfloat16_sufficient:
            select_evaluation_backend(self.runner, weights, self.secret_data, delta_norm=delta_norm)
        self._delta_norm, self._is_bfloat16_sufficient = delta_norm, is_sufficient
        self._share_backend()

    def copy_backend(self, other: "Worker") -> None:
        """Call it while no evaluation runs."""
        self.runner.evaluation_backend = other.runner.evaluation_backend
        self._delta_norm = other._delta_norm
        self._is_bfloat16_sufficient = other._is_bfloat16_sufficient
        self._share_backend()

    def _share_backend(self) -> None:
        """Train reference turns with the same prefix cache. A custom loss may lack the kernels."""
        if self.runner.is_built_in:
            self.runner.training_backend = self.runner.evaluation_backend

    def create_generator(self, *labels: str | int) -> np.random.Generator:
        """Equal `labels` give equal draws, which nobody can predict without the secret examples."""
        digest = blake3(repr(labels).encode(), key=self._sampling_key).digest()
        return np.random.default_rng(int.from_bytes(digest))

    async def load_secret(self, secret_data_hash: str) -> None:
        await self.run_function(self._load_secret, secret_data_hash)

    def _load_secret(self, secret_data_hash: str) -> None:
        if secret_data_hash == self.secret_data_hash:
            return
        config = self._config
        limit_default_threads()
        if config.thread_count:
            torch.set_num_threads(config.thread_count)
        is_first = self.secret_data_hash is None
        task = load_pinned_task(self._task, config.task_file) if is_first else self.runner.task
        self.secret_data = load_secret_data(task, config.secret_data, secret_data_hash)
        if cache := getattr(task, "prefix_cache", None):
            if self._first_worker is None:
                cache.open_directory(config.data_directory / PREFIX_CACHE_NAME, secret_data_hash)
            else:
                vars(task)["prefix_cache"] = vars(self._first_worker.runner.task)["prefix_cache"]
        self._sampling_key = _derive_sampling_key(self.secret_data)
        if is_first:
            self.runner = PausableRunner(task, self.may_run, self._start_batch)
        generator = self.create_generator("copies")
        self.copy_detector = CopyDetector(self.runner.manifest.parameter_count, generator)
        self.secret_data_hash = secret_data_hash
