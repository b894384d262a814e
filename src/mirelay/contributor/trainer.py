"""The computation of a turn. Importing this module imports torch, and every call blocks."""

import math
from collections.abc import Callable
from pathlib import Path

import numpy as np

from mirelay.contributor.examples import ExampleOrder
from mirelay.contributor.spilling import trim_heap
from mirelay.contributor.training import Training
from mirelay.contributor.work import InsufficientDataError, TrainingInput, WorkOptions
from mirelay.protocol.network import Genesis
from mirelay.tasks.example_ids import list_example_ids, resolve_aliases
from mirelay.tasks.task import ExampleIds, Indices
from mirelay.tasks.threads import limit_default_threads
from mirelay.validation.network_task import load_network_task
from mirelay.validation.self_check import SelfCheckResult, prepare_submission
from mirelay.weights.model_weights import Weights


class Trainer:
    """Not thread-safe, except for `list_unused_indices`."""

    def __init__(
        self, genesis: Genesis, options: WorkOptions, public_data_path: Path, task_file: Path | None
    ) -> None:
        limit_default_threads()
        self._options = options
        self._runner, self.calibration = load_network_task(genesis.task, task_file)
        self._public_data = self._runner.task.load_dataset(public_data_path)
        self._dataset = self._runner.task.load_dataset(options.data_path)
        self.required_count = self._runner.count_required_examples(self.calibration.step_count)
        seed = [int(self._dataset.compute_fingerprint(), 16), options.seed]
        self._random_generator = np.random.default_rng(seed)
        self._order = ExampleOrder(list_example_ids(self._dataset), self._random_generator)

    def pack_aliased_ids(self, used_ids: ExampleIds) -> bytes:
        """Return the ids of the examples that `used_ids` contains only under an alias."""
        return resolve_aliases(self._dataset, used_ids).astype("<u8").tobytes()

    def list_unused_indices(self, used_ids: ExampleIds) -> Indices:
        """Raise `InsufficientDataError` if they are too few for a turn."""
        indices = self._order.list_unused_indices(used_ids)
        if len(indices) < self.required_count:
            raise InsufficientDataError(
                f"{self._options.data_path} has {len(indices)} unused examples of "
                f"{len(self._order.indices)}, and a turn needs {self.required_count}. A turn on "
                "used examples risks the deposit, so continue with new data."
            )
        return indices

    def warm_up(self) -> None:
        """Run one step, so that lazy imports and allocations do not use the time of a turn."""
        weights = self._runner.create_initial_weights(0)
        self._runner.train_turn(
            weights, self._dataset, self._order.indices, step_count=1, time_limit_s=math.inf, seed=0
        )

    def run_training(self, training: Training) -> tuple[Weights, bytes]:
        weights = self._options.create_weights(
            TrainingInput(
                turn_id=training.turn_id,
                runner=self._runner,
                recent_versions=training.parent.recent_versions,
                dataset=self._dataset,
                indices=training.indices,
                public_data=self._public_data,
                calibration=self.calibration,
                time_limit_s=training.time_limit_s,
                seed=int(self._random_generator.integers(1 << 62)),
                stop_event=training.stop_event,
                on_start=training.record_start,
                on_step=training.record_step,
                stream_weights=training.stream_weights,
            )
        )
        read_count = training.step_count * self._runner.task.recipe.batch_size
        return weights, self._order.pack_ids(training.indices[:read_count])

    def check_child(
        self, parent: Weights, child: Weights, apply_codec: Callable[[Weights], Weights]
    ) -> SelfCheckResult:
        """Run `prepare_submission`, which may halve the delta of `child` in place."""
        trim_heap(parent)  # The optimizer state of a model with many tensors stays in the heap.
        result = prepare_submission(
            self._runner,
            self.calibration,
            self._public_data,
            parent,
            child,
            apply_codec,
            self._random_generator,
        )
        if result.halving_count:
            self._options.on_scaling(0.5**result.halving_count)
        return result
