"""A training session, which keeps its optimizer state from one model version to the next."""

import functools
import logging
import math
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, ExitStack, nullcontext
from typing import NamedTuple, Self

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.optim import Optimizer

from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.device_transfers import move_tensors
from mirelay.tasks.compute.heap import release_freed_memory
from mirelay.tasks.compute.recomputation import recompute_cheap_tensors
from mirelay.tasks.models.model_state import (
    bind_weights,
    check_frozen_parameters,
    check_manifest,
    rebase_model,
    refresh_weights,
)
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.task import Batch, Dataset, Indices, LossFunction
from mirelay.tasks.training.early_updates import apply_gradients, backpropagate_mean_loss
from mirelay.tasks.training.preconditioned import PreconditionedOptimizer
from mirelay.weights.model_weights import Weights

OptimizerFactory = Callable[[nn.Module], Optimizer]

# The gradient of a smaller tensor is not worth an additional call of the optimizer.
_MIN_EARLY_UPDATE_SIZE = 1 << 18
_MAX_EARLY_UPDATE_COUNT = 16  # Each call of the optimizer iterates over all parameters.

# For a smaller model, time is scarcer than memory.
_MIN_RECOMPUTING_PARAMETER_COUNT = 1 << 26

_LAST_EXAMPLE_COUNT = 2  # Batch statistics need two examples.
_BATCH_NORM_SHARE = 1 / 4  # Of a batch. The last step alone updates the running statistics.

# Past either limit within one step, the weights or most of the data cause the non-finite losses.
_MAX_BATCH_ATTEMPT_COUNT = 16
_MAX_CONSECUTIVE_NON_FINITE_COUNT = 16

_logger = logging.getLogger(__name__)


class _NonFiniteLossError(Exception):
    def __init__(self, is_finite: NDArray[np.bool]) -> None:
        self.is_finite = is_finite


class _NonFiniteGradientError(Exception):
    pass


class _LastStep(NamedTuple):
    indices: Indices
    batch_share: float
    parameters: list[nn.Parameter]  # The trailing ones, which it trains.


class TrainingSession:
    """Created by `ModelRunner.start_session`. One thread at a time may use it."""

    def __init__(
        self,
        model_context: AbstractContextManager[nn.Module],
        parent: Weights,
        dataset: Dataset,
        indices: Indices,
        *,
        backend: Backend,
        seed: int,
        batch_size: int,
        compute_losses: LossFunction,
        create_optimizer: OptimizerFactory,
        is_optimizer_per_tensor: bool,
        is_reshuffled: bool,
        checks_frozen_parameters: bool,
        checks_gradients: bool,
    ) -> None:
        self._checks_frozen_parameters = checks_frozen_parameters
        self._checks_gradients = checks_gradients
        self.step_count = 0
        self._read_count = 0
        self._batch_loss = 0.0
        self._batch_share = 1.0  # Of the step's examples.
        self._is_partial = False
        self._last_step: _LastStep | None = None
        self.skipped_indices: set[int] = set()
        self._requires_finite_losses, self._is_dry_run = True, False
        self._dataset, self._indices, self._batch_size = dataset, indices, batch_size
        self._backend, self._compute_losses = backend, compute_losses
        is_large = parent.manifest.parameter_count >= _MIN_RECOMPUTING_PARAMETER_COUNT
        self._is_saving_memory = backend.is_optimized and is_large
        self._order_generator = np.random.default_rng(seed) if is_reshuffled else None
        self._unread_indices = indices
        self._generator = torch.Generator().manual_seed(seed)
        self._random_state = GlobalRandomState(seed + 1, backend.device)
        with ExitStack() as resources:
            if self._is_saving_memory:
                resources.callback(release_freed_memory)
            self._model = model = resources.enter_context(model_context)
            weights = parent.copy()
            resources.enter_context(bind_weights(model, weights))
            resources.callback(model.zero_grad)
            for parameter in model.parameters() if checks_gradients else ():
                if parameter.requires_grad:
                    hook = parameter.register_hook(self._check_gradient)  # type: ignore[no-untyped-call]
                    resources.callback(hook.remove)
            model.train()
            optimizer = create_optimizer(model)
            self._resources = resources.pop_all()
        self._state: tuple[Weights, Optimizer] | None = weights, optimizer
        self._peak_rates = [group["lr"] for group in optimizer.param_groups]
        group_size = parent.manifest.parameter_count // _MAX_EARLY_UPDATE_COUNT
        self._min_group_size = group_size if backend.is_optimized else 0
        self._early_parameters = [
            item
            for item in model.parameters()
            if is_optimizer_per_tensor
            and not isinstance(optimizer, PreconditionedOptimizer)
            and backend.device == "cpu"  # An accelerator would wait for the additional calls.
            and item.requires_grad
            and item.numel() >= _MIN_EARLY_UPDATE_SIZE
        ]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    @property
    def used_example_count(self) -> int:
        """The session has read only this many leading entries of its indices."""
        return min(len(self._indices), self._read_count)

    @property
    def has_partial_step(self) -> bool:
        return self._last_step is not None

    def run_step(self, rate_factor: float = 1.0) -> None:
        """Train on the next batch, at `rate_factor` times the optimizer's initial rates.

        The next unread example replaces one with a non-finite loss or gradient. If that yields no
        finite batch, the step runs regardless, and the caller finds non-finite weights.
        """
        _, optimizer = self._get_state()
        for group, peak_rate in zip(optimizer.param_groups, self._peak_rates, strict=True):
            group["lr"] = peak_rate * rate_factor
        self.step_count += 1
        if (step := self._last_step) and isinstance(optimizer, PreconditionedOptimizer):
            optimizer.revert_last_step()
            self._train_examples(step.indices, step.batch_share, is_partial=True)
            optimizer.apply_last_step(step.parameters)
            return
        self._train_examples(self._take_indices(self._count_batch_examples()), 1, is_partial=False)
        if self._is_saving_memory and self.step_count == 1:
            release_freed_memory()  # The new optimizer state has fragmented the heap.

    def run_partial_step(self, trailing_names: Iterable[str]) -> None:
        """Complete the training of a `PreconditionedOptimizer`, except for one small last step.

        That step adds the gradient of the last examples to the parameters `trailing_names`. Each
        later `run_step` replaces it, and changes no other parameter (journal/two-segments.md).
        """
        count, last_count = self._count_batch_examples(), _LAST_EXAMPLE_COUNT
        if any(isinstance(item, _BatchNorm) and item.training for item in self._model.modules()):
            last_count = max(int(_BATCH_NORM_SHARE * count), last_count)
        if count < 2 * last_count:
            last_count = count
        else:
            indices = self._take_indices(count - last_count)
            self._train_examples(indices, 1 - last_count / count, is_partial=True)
        parameters = list(map(self._model.get_parameter, trailing_names))
        step = _LastStep(self._take_indices(last_count), last_count / count, parameters)
        gradients = [parameter.grad for parameter in parameters]
        for parameter in parameters:
            parameter.grad = None
        self._train_examples(step.indices, step.batch_share, is_partial=True)
        for parameter, gradient in zip(parameters, gradients, strict=True):
            parameter.grad = gradient
        self._apply_pending_gradients()
        self._last_step = step

    def rebase(self, old: Weights, new: Weights, alpha: float) -> None:
        """Set the parameters to `new + alpha * (parameters - old)`, and take the buffers of `new`.

        The optimizer state is unchanged. The session keeps no reference to either argument.
        """
        weights, optimizer = self._get_state()
        for version in (old, new):
            check_manifest(version, weights.manifest)
        if isinstance(optimizer, PreconditionedOptimizer):
            optimizer.revert_last_step()
        rebase_model(self._model, old, new, alpha)

    def get_live_weights(self, *, checks_frozen_parameters: bool = True) -> Weights:
        """Return the weights without a copy. They are valid until the next step or rebase."""
        weights = self._apply_pending_gradients()
        refresh_weights(self._model, weights)
        if checks_frozen_parameters:
            self.check_frozen_parameters()
        return weights

    def take_snapshot(self) -> Weights:
        """Return a copy that another thread may use while training continues."""
        snapshot = self._apply_pending_gradients().allocate_child()
        refresh_weights(self._model, snapshot)
        self.check_frozen_parameters()
        return snapshot

    def check_frozen_parameters(self) -> None:
        if self._checks_frozen_parameters:
            check_frozen_parameters(self._model, self._get_state()[0])

    def close(self) -> None:
        """Free the optimizer state. Weights that the session has returned stay valid."""
        self._state = None
        self._resources.close()

    def _count_batch_examples(self) -> int:
        if not isinstance(self._get_state()[1], PreconditionedOptimizer):
            return self._batch_size
        unread_count = len(self._unread_indices) or len(self._indices)
        # Equal batches read each example once.
        return math.ceil(unread_count / math.ceil(unread_count / self._batch_size))

    def _train_examples(self, indices: Indices, batch_share: float, *, is_partial: bool) -> None:
        self._batch_share, self._is_partial = batch_share, is_partial
        if not self._train_finite_batch(indices):
            self._requires_finite_losses = False
            self._train_batch(indices)
        torch.get_device_module(self._backend.device).synchronize()  # Callers time the step.

    def _train_finite_batch(self, indices: Indices) -> bool:
        """Return False, with unchanged weights, if replacing examples yields no finite batch."""
        skipped_indices: list[int] = []
        for _ in range(_MAX_BATCH_ATTEMPT_COUNT):
            is_finite = self._train_batch(indices)
            if is_finite.all():
                for index in sorted(set(skipped_indices) - self.skipped_indices):
                    _logger.warning(
                        "Skipped example %d of the dataset (counted from 0), because its loss or "
                        "its gradient is NaN or infinite.",
                        index,
                    )
                self.skipped_indices.update(skipped_indices)
                return True
            # A gradient names no example. Batch statistics spread a NaN, and need two examples.
            if not is_finite.any():
                pairs = indices.repeat(2).reshape(-1, 2)
                masks = [self._train_batch(pair, is_dry_run=True) for pair in pairs]
                is_finite = np.array([mask.all() for mask in masks])
            replaced_indices = indices[~is_finite].tolist()
            skipped_indices += replaced_indices
            if not replaced_indices or (
                not is_finite.any() and len(skipped_indices) >= _MAX_CONSECUTIVE_NON_FINITE_COUNT
            ):
                break
            indices = np.append(indices[is_finite], self._take_indices(len(replaced_indices)))
        return False

    def _train_batch(self, indices: Indices, *, is_dry_run: bool = False) -> NDArray[np.bool]:
        """Return which losses are finite, or none if a gradient is not. Then restore the buffers.

        Finite gradients that precede a non-finite one may have been applied or accumulated.
        """
        weights, optimizer = self._get_state()
        state = self._model.state_dict() if weights.buffers else {}
        buffers = {name: state[name].clone() for name in weights.buffers}
        batch = self._dataset.load_batch(indices)
        compute_losses = functools.partial(self._run_forward_pass, batch)
        is_finite = np.ones(len(indices), np.bool)
        self._is_dry_run = is_dry_run
        early_parameters = [] if is_dry_run else self._early_parameters
        try:
            with self._random_state.activate():
                if is_dry_run and not self._checks_gradients:
                    compute_losses()
                else:
                    with self._backend.use_kernels():
                        backpropagate_mean_loss(
                            compute_losses, optimizer, early_parameters, self._min_group_size
                        )
                if not is_dry_run:
                    if isinstance(optimizer, PreconditionedOptimizer):
                        optimizer.add_batch(self._batch_loss, is_partial=self._is_partial)
                    else:
                        apply_gradients(optimizer)
                    return is_finite
        except _NonFiniteLossError as error:
            is_finite = error.is_finite
        except _NonFiniteGradientError:
            is_finite[:] = False
        if not isinstance(optimizer, PreconditionedOptimizer):  # It keeps the earlier batches.
            optimizer.zero_grad()
        state = self._model.state_dict()  # The forward pass may have assigned new buffers.
        for name, value in buffers.items():
            state[name].copy_(value)
        return is_finite

    def _check_gradient(self, gradient: Tensor | None) -> Tensor | None:
        """Runs before `gradient` is accumulated. Return its replacement, if there is one."""
        if gradient is None:
            return None
        if self._requires_finite_losses and not math.isfinite(gradient.sum()):
            raise _NonFiniteGradientError
        return 0 * gradient if self._is_dry_run else None

    def _take_indices(self, count: int) -> Indices:
        indices, generator = self._unread_indices, self._order_generator
        while len(indices) < count:
            epoch = generator.permutation(self._indices) if generator else self._indices
            indices = np.concatenate([indices, epoch])
        self._unread_indices = indices[count:]
        self._read_count += count
        return indices[:count]

    def _run_forward_pass(self, batch: Batch) -> Tensor:
        batch = move_tensors(batch, self._backend.device)
        recomputation = recompute_cheap_tensors() if self._is_saving_memory else nullcontext()
        with self._backend.use_precision(), recomputation:
            losses = self._compute_losses(self._model, batch, self._generator)
        if self._batch_share != 1:
            losses = self._batch_share * losses
        # `Tensor.isfinite` would be an unrecorded read, which disables early updates.
        is_finite = np.isfinite(values := losses.tolist())
        self._batch_loss = sum(values) / len(values)
        if self._requires_finite_losses and not is_finite.all():
            raise _NonFiniteLossError(is_finite)
        return losses

    def _apply_pending_gradients(self) -> Weights:
        weights, optimizer = self._get_state()
        if isinstance(optimizer, PreconditionedOptimizer):
            optimizer.step()
        return weights

    def _get_state(self) -> tuple[Weights, Optimizer]:
        if self._state is None:
            raise RuntimeError("the training session is closed")
        return self._state
