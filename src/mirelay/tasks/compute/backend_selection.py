"""Chooses the fastest backend whose practice results agree with the reference backend's."""

import functools
import logging
import math
import os
import time
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Generator, Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils.dlpack import from_dlpack

from mirelay.tasks.compute.backend import REFERENCE_BACKEND, Backend
from mirelay.tasks.compute.backend_environment import (
    AUTOMATIC,
    CHOICES,
    DEVICE_VARIABLE,
    PRECISION_VARIABLE,
)
from mirelay.tasks.compute.heap import release_freed_memory
from mirelay.tasks.compute.linear_kernels import IS_ONEDNN_AVAILABLE
from mirelay.tasks.task import Batch, Dataset, Indices, TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

# Limits on the relative error of the losses and of the gradient (journal/step-backends.md).
_MAX_TRAINING_ERRORS = {"float32": 0.01, "bfloat16": 0.1}
_MAX_EVALUATION_ERRORS = {"float32": 1e-5, "bfloat16": 0.1}
_MIN_DELTA_RATIO = 3.0  # Of a delta's norm to the norm of bfloat16's rounding errors.

_MIN_SPEEDUP = 1.05  # A smaller gain may be noise.
_ROUND_COUNT = 4
_ROUND_TIMEOUT_S = 15.0  # A backend whose steps took this long in total is not timed again.
_GRADIENT_SAMPLE_SIZE = 4096  # Per tensor.
_ROUNDING_BLOCK_SIZE = 1 << 20
# A few examples of a large model already saturate the kernels (journal/validator-scaling.md).
_LARGE_MODEL_SIZE, _LARGE_MODEL_EXAMPLE_COUNT = 50_000_000, 8

_DROPOUT_ARGUMENTS = {
    "scaled_dot_product_attention": (4, "dropout_p"),
    "multi_head_attention_forward": (10, "dropout_p"),
}

_logger = logging.getLogger(__name__)

_Practice = Callable[[Backend], tuple[float, Sequence[Tensor]]]  # Returns seconds and results.


def select_training_backend(runner: ModelRunner, weights: Weights, dataset: Dataset) -> None:
    """Set `runner.training_backend`. `weights` must not be at a minimum of the loss."""
    candidates = _list_candidates(is_bfloat16_allowed=True)
    indices = _list_practice_indices(dataset, _count_practice_examples(runner))
    practice = functools.partial(_practice_training, runner, weights, dataset, indices)
    runner.training_backend = _select_backend(
        candidates, _exclude_cache_misses(runner, practice), _MAX_TRAINING_ERRORS
    )
    _logger.info("Training on %s", runner.training_backend)


def verify_training_backend(runner: ModelRunner, weights: Weights, dataset: Dataset) -> None:
    """Change to float32 if bfloat16 is too coarse for the smaller losses of trained `weights`."""
    backend, evaluation_backend = runner.training_backend, runner.evaluation_backend
    if backend.precision == "float32":
        return
    exact_backend = Backend(backend.device)

    def check_losses(example_count: int) -> None:
        practice = functools.partial(_practice_evaluation, runner, weights, dataset, example_count)
        max_error = _MAX_TRAINING_ERRORS[backend.precision]
        _check_results(practice(backend)[1], practice(exact_backend)[1], max_error)

    try:
        try:
            check_losses(_count_practice_examples(runner))
        except TaskError:  # A few examples can all have a tiny loss, with a large relative error.
            check_losses(runner.task.recipe.batch_size)
    except Exception as error:  # noqa: BLE001 - A task's code can raise anything.
        runner.training_backend = exact_backend
        _logger.info("Training on %s instead of %s, because %s", exact_backend, backend, error)
    finally:
        runner.evaluation_backend = evaluation_backend


def select_evaluation_backend(
    runner: ModelRunner, weights: Weights, dataset: Dataset, *, delta_norm: float = 0.0
) -> None:
    """Set `runner.evaluation_backend`, for comparisons of weights that differ by `delta_norm`.

    bfloat16 would hide a delta that is much smaller than its rounding of `weights`, so the default
    selects float32. Never compare results of two backends.
    """
    candidates = _list_candidates(is_bfloat16_sufficient(weights, delta_norm))
    example_count = runner.task.recipe.batch_size
    practice = functools.partial(_practice_evaluation, runner, weights, dataset, example_count)
    runner.evaluation_backend = _select_backend(
        candidates, _exclude_cache_misses(runner, practice), _MAX_EVALUATION_ERRORS
    )
    _logger.info("Evaluating on %s", runner.evaluation_backend)


def is_bfloat16_sufficient(weights: Weights, delta_norm: float) -> bool:
    """Compare `delta_norm` with the rounding errors of the matrices, if any are trained.

    Autocast keeps scales in float32, and a bias is no coarser than the sum that it is added to.
    """
    values = weights.get_tensors()
    tensors = [values[name] for name in weights.manifest.parameter_slices]
    matrices = [tensor for tensor in tensors if tensor.squeeze().ndim > 1] or tensors
    errors = (
        float(block.dist(block.bfloat16().float()))
        for matrix in matrices
        for block in from_dlpack(matrix).flatten().split(_ROUNDING_BLOCK_SIZE)  # type: ignore[no-untyped-call]
    )
    return delta_norm > _MIN_DELTA_RATIO * math.hypot(*errors)


def compute_practice_loss(runner: ModelRunner, weights: Weights, dataset: Dataset) -> float:
    """Return the mean loss on the examples on which `select_evaluation_backend` compares."""
    indices = _list_practice_indices(dataset, runner.task.recipe.batch_size)
    return float(runner.compute_losses(weights, dataset, indices).mean())


def list_devices() -> list[str]:
    """Return the permitted devices. Raise `TaskError` if the requested one is absent."""
    accelerators = [name for name in ("cuda", "mps") if getattr(torch, name).is_available()]
    available, requested = ["cpu", *accelerators], _read_choice(DEVICE_VARIABLE)
    if requested == AUTOMATIC:
        return available
    if requested not in available:
        raise TaskError(
            f"device {requested!r} is not available: PyTorch {torch.__version__} finds only "
            f"{', '.join(available)}. Omit --device and {DEVICE_VARIABLE}, or install the "
            "device's driver and a PyTorch build that supports it."
        )
    return [requested]


def _read_choice(variable: str) -> str:
    value = os.environ.get(variable, "").strip().lower() or AUTOMATIC
    if value not in CHOICES[variable]:
        raise TaskError(f"{variable}={value!r}, expected one of {', '.join(CHOICES[variable])}")
    return value


def _list_candidates(is_bfloat16_allowed: bool) -> list[Backend]:
    devices = list_devices()
    candidates = [Backend(device) for device in devices]
    if _read_choice(PRECISION_VARIABLE) == AUTOMATIC and is_bfloat16_allowed:
        candidates += [
            Backend(device, "bfloat16")
            for device in devices
            if device != "cpu" or _has_fast_bfloat16()
        ]
    return candidates


def _exclude_cache_misses(runner: ModelRunner, practice: _Practice) -> _Practice:
    """Only the first backend of a precision computes the frozen layers, so it is timed again."""
    if (cache := getattr(runner.task, "prefix_cache", None)) is None:
        return practice

    def practice_with_cache(backend: Backend) -> tuple[float, Sequence[Tensor]]:
        byte_count, result = cache.byte_count, practice(backend)
        return practice(backend) if cache.byte_count > byte_count else result

    return practice_with_cache


def _select_backend(
    candidates: list[Backend], practice: _Practice, max_errors: dict[str, float]
) -> Backend:
    duration_s, expected = practice(REFERENCE_BACKEND)
    durations = {REFERENCE_BACKEND: [duration_s]} if candidates[0].device == "cpu" else {}
    failures = []
    for backend in candidates:
        try:
            duration_s, results = practice(backend)
            _check_results(results, expected, max_errors[backend.precision])
            durations[backend] = [duration_s]
        except Exception as error:  # noqa: BLE001 - A task's code can raise anything.
            failures.append(f"the task cannot run on {backend}: {error}")
            _logger.info("Skipping a backend, because %s", failures[-1])
    if not durations:
        raise TaskError("; ".join(failures))
    # Alternation exposes all backends to the same changes in the machine's load.
    for _ in range(1, _ROUND_COUNT if len(durations) > 1 else 0):
        for backend, samples in durations.items():
            if sum(samples) + samples[-1] < _ROUND_TIMEOUT_S or backend.device != "cpu":
                samples.append(practice(backend)[0])
    max_duration_s = _MIN_SPEEDUP * min(map(min, durations.values()))
    return next(item for item, samples in durations.items() if min(samples) <= max_duration_s)


def _check_results(results: Sequence[Tensor], expected: Sequence[Tensor], max_error: float) -> None:
    for values, expected_values in zip(results, expected, strict=True):
        difference, norm = values.dist(expected_values), torch.linalg.norm(expected_values)
        if not difference <= max_error * norm:
            raise TaskError(f"its relative error is {difference / norm:.2g}, above {max_error}")


def _has_fast_bfloat16() -> bool:
    """Without oneDNN's kernels, a practice step in bfloat16 can take minutes."""
    return IS_ONEDNN_AVAILABLE and bool(torch.ops.mkldnn._is_mkldnn_bf16_supported())


def _practice_training(
    runner: ModelRunner, weights: Weights, dataset: Dataset, indices: Indices, backend: Backend
) -> tuple[float, Sequence[Tensor]]:
    """Replace in `indices` each example that the reference skips, because its search is slow."""
    compute_training_losses = runner.create_training_loss(dataset, indices)
    losses: list[Tensor] = []
    gradients: dict[int, Tensor] = {}

    def record_losses(model: nn.Module, batch: Batch, generator: Generator) -> Tensor:
        losses.append(compute_training_losses(model, batch, generator))
        return losses[-1]

    release_freed_memory()  # Another backend's tensors do not fit the heap's free blocks.
    runner.training_backend = backend
    with runner.start_session(
        weights,
        dataset,
        indices,
        seed=0,
        batch_size=len(indices),
        compute_losses=record_losses,
        create_optimizer=lambda model: _GradientSampler(model, gradients),
    ) as session:
        start_time = time.perf_counter()
        with _DropoutSuppression():
            session.run_step()
        duration_s = time.perf_counter() - start_time
    is_finite = ~np.isin(indices, list(session.skipped_indices))
    if backend == REFERENCE_BACKEND and is_finite.any() and not is_finite.all():
        indices[:] = np.resize(indices[is_finite], len(indices))
        return _practice_training(runner, weights, dataset, indices, backend)
    gradient = torch.cat([gradients[index] for index in sorted(gradients)])
    return duration_s, [losses[-1].detach().cpu().double(), gradient]


def _practice_evaluation(
    runner: ModelRunner, weights: Weights, dataset: Dataset, example_count: int, backend: Backend
) -> tuple[float, Sequence[Tensor]]:
    runner.evaluation_backend = backend
    batch = dataset.load_batch(_list_practice_indices(dataset, example_count))
    start_time = time.perf_counter()
    losses = runner.compute_batch_losses(weights, [batch], seed=0)
    return time.perf_counter() - start_time, [torch.from_numpy(losses)]


def _count_practice_examples(runner: ModelRunner) -> int:
    batch_size = runner.task.recipe.batch_size
    is_large = sum(spec.element_count for spec in runner.manifest.tensors) >= _LARGE_MODEL_SIZE
    return min(batch_size, _LARGE_MODEL_EXAMPLE_COUNT) if is_large else batch_size


def _list_practice_indices(dataset: Dataset, example_count: int) -> Indices:
    return np.linspace(0, len(dataset) - 1, example_count).astype(np.int64)


class _DropoutSuppression(TorchFunctionMode):
    """Sets each dropout probability to 0, because the masks differ between devices."""

    def __torch_function__(
        self, func: Any, types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        kwargs, name = kwargs or {}, getattr(func, "__name__", "")
        if argument := ((1, "p") if "dropout" in name else _DROPOUT_ARGUMENTS.get(name)):
            index, keyword = argument
            if index < len(args):
                args = (*args[:index], 0.0, *args[index + 1 :])
            else:
                kwargs[keyword] = 0.0
        return func(*args, **kwargs)


class _GradientSampler(torch.optim.Optimizer):
    """Records a sample of each gradient, scaled to the whole tensor's norm. Changes no weight."""

    def __init__(self, model: nn.Module, samples: dict[int, Tensor]) -> None:
        super().__init__(model.parameters(), {"lr": 0.0})
        self._samples = samples

    def step(self, closure: Any = None) -> Any:
        for index, parameter in enumerate(self.param_groups[0]["params"]):
            if parameter.grad is not None:
                values = parameter.grad.to_dense().flatten()
                stride = len(values) // _GRADIENT_SAMPLE_SIZE | 1  # Odd, to vary the column.
                sample = values[::stride].cpu().double() * math.sqrt(stride)
                self._samples[index] = sample
