"""The training loop of commit 4cd41ba, in float32.

It does not call `ModelRunner`, so that a change of the contributors' schedule or precision leaves
the baselines as they are (journal/real-data-simulation.md).
"""

import math
import time
from collections.abc import Iterator

import numpy as np
import torch

from mirelay.tasks.compute.linear_kernels import use_onednn_kernels
from mirelay.tasks.models.model_state import create_manifest, read_weights, write_weights
from mirelay.tasks.task import Dataset, Indices, Task, TrainingLossTask
from mirelay.weights.model_weights import Weights

_WARMUP_FRACTION = 0.1


def count_turn_examples(task: Task, step_count: int) -> int:
    return math.ceil(step_count / task.recipe.epoch_count) * task.recipe.batch_size


class BaselineTrainer:
    """Owns a model that keeps its weights from one schedule to the next."""

    def __init__(self, task: Task, weights: Weights, warm_up_data: Dataset) -> None:
        self._task = task
        self._model = task.create_model().train()
        use_onednn_kernels(self._model)
        self._manifest = create_manifest(self._model)
        # Lazy imports and allocations must not count as training time.
        list(self.train_steps(warm_up_data, np.arange(len(warm_up_data)), step_count=1, seed=0))
        write_weights(self._model, weights)

    def copy_weights(self) -> Weights:
        return read_weights(self._model, self._manifest)

    def train_steps(
        self,
        dataset: Dataset,
        indices: Indices,
        *,
        step_count: int,
        seed: int,
        time_limit_s: float = math.inf,
        cpu_speed: float = 1.0,
    ) -> Iterator[float]:
        """Run one schedule with a new optimizer, and yield each step's duration at `cpu_speed`.

        The learning rate rises linearly during the first tenth, and then falls linearly to zero.
        Progress is the larger of the used shares of `step_count` and of `time_limit_s`.
        """
        task, model, batch_size = self._task, self._model, self._task.recipe.batch_size
        compute_losses = (
            task.create_training_loss(dataset, indices)
            if isinstance(task, TrainingLossTask)
            else task.compute_losses
        )
        parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        optimizer = task.recipe.create_optimizer(parameters)
        peak_rates = [group["lr"] for group in optimizer.param_groups]
        generator = torch.Generator().manual_seed(seed)
        step, elapsed_s = 0, 0.0
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(seed + 1)
            while (progress := max(step / step_count, elapsed_s / time_limit_s)) < 1:
                start_s = time.monotonic()
                warmup_factor = (progress + 1 / step_count) / _WARMUP_FRACTION
                decay_factor = (1 - progress) / (1 - _WARMUP_FRACTION)
                for group, peak_rate in zip(optimizer.param_groups, peak_rates, strict=True):
                    group["lr"] = peak_rate * min(warmup_factor, decay_factor, 1.0)
                offsets = np.arange(step * batch_size, (step + 1) * batch_size)
                batch = dataset.load_batch(indices[offsets % len(indices)])
                torch.autograd.backward(compute_losses(model, batch, generator).mean())
                optimizer.step()
                optimizer.zero_grad()
                duration_s = (time.monotonic() - start_s) / cpu_speed
                step, elapsed_s = step + 1, elapsed_s + duration_s
                yield duration_s
