"""The outputs of recent versions on the secret dataset, so that each is computed only once."""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from typing import cast

import numpy as np
from torch import Tensor
from torch.utils._pytree import tree_map_only

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Batch, Dataset, GroupedDataset, Indices, TaskError
from mirelay.validation.calibration import MAX_GATE_EXAMPLE_COUNT, Calibration
from mirelay.validation.copies import CopyDetector
from mirelay.validation.outputs import OutputRecorder, Outputs
from mirelay.validation.secret_sample import HashedWeights as HashedWeights
from mirelay.validation.secret_sample import select_evaluation_indices as select_evaluation_indices

MIN_SECRET_EXAMPLE_COUNT = 2 * MAX_GATE_EXAMPLE_COUNT
# A score requires the first number of ancestors, and uses up to the second if they are cached.
STACK_LENGTH = 16
MAX_STACK_LENGTH = 48

_MAX_BATCH_SIZE = 64
_MAX_EVALUATION_EXAMPLE_COUNT = 1024
# Scores may lag behind the gate by many versions.
_MAX_VERSION_COUNT = 2 * MAX_STACK_LENGTH


def select_secret_indices(secret_data: Dataset) -> Indices:
    """Return the examples that validators read, by offset. A gate reads only the first half."""
    count = min(MIN_SECRET_EXAMPLE_COUNT, len(secret_data))
    return np.random.default_rng(0).choice(len(secret_data), count, replace=False)


class OutputCache:
    """One thread at a time may use it. It holds no weights.

    Every validator shuffles `secret_data` in the same order, so a range of offsets denotes the
    same examples to all. `seed` selects secret coordinates, and must be None in a validator.
    """

    def __init__(self, runner: ModelRunner, secret_data: Dataset, seed: int | None = None) -> None:
        if len(secret_data) < MIN_SECRET_EXAMPLE_COUNT:
            raise TaskError(
                f"secret_data has {len(secret_data)} examples, "
                f"expected at least {MIN_SECRET_EXAMPLE_COUNT}"
            )
        max_size = min(_MAX_BATCH_SIZE, runner.max_evaluation_batch_size)
        self._batch_size = 1 << (max_size.bit_length() - 1)  # A power of two.
        self.forward_count = 0
        random_generator = np.random.default_rng(seed)
        self.copy_detector = CopyDetector(runner.manifest.parameter_count, random_generator)
        self._recorder = OutputRecorder(runner, random_generator, secret_data)
        self._dataset = secret_data
        self._batch_indices = select_secret_indices(secret_data).reshape(-1, self._batch_size)
        self._batches: dict[int, Batch] = {}
        self._outputs: OrderedDict[str, dict[int, Outputs]] = OrderedDict()
        self._scored_lineage: list[str] = []

    def record_version(self, version: HashedWeights) -> None:
        """Make an accepted version known to the copy detector. Call it in version order."""
        self.copy_detector.record_version(*version)

    def add_version(
        self,
        calibration: Calibration,
        version: HashedWeights,
        may_run: Callable[[], bool] = lambda: True,
    ) -> None:
        """Evaluate `version` on the examples that scores use. Skip a batch unless `may_run()`."""
        self._evaluate_batches(version, range(calibration.score_example_count), may_run)

    def find_missing_hash(self, calibration: Calibration, hashes: Iterable[str]) -> str | None:
        """Return the first of `hashes` that needs `add_version`."""
        return next((item for item in hashes if not self.has_version(calibration, item)), None)

    def has_version(self, calibration: Calibration, weights_hash: str) -> bool:
        return self.has_outputs(weights_hash, range(calibration.score_example_count))

    def has_outputs(self, weights_hash: str, offsets: range) -> bool:
        keys = self._list_keys(offsets)
        return weights_hash in self._outputs and self._get_entry(weights_hash).keys() >= set(keys)

    def extend_lineage(self, calibration: Calibration, lineage_hashes: Sequence[str]) -> list[str]:
        """Prepend the cached ancestors that the previous call knew, and remember the result."""
        known, oldest = self._scored_lineage, lineage_hashes[0]
        ancestors = known[: known.index(oldest)] if oldest in known else []
        cached = [item for item in ancestors if self.has_version(calibration, item)]
        self._scored_lineage = [*cached, *lineage_hashes][-MAX_STACK_LENGTH - 1 :]
        return self._scored_lineage

    def compute_outputs(self, version: HashedWeights, offsets: range) -> Sequence[Outputs]:
        """Return the outputs for each batch in `offsets`, evaluating those that are not cached."""
        self._evaluate_batches(version, offsets, lambda: True)
        return self.get_outputs(version.weights_hash, offsets)

    def get_outputs(self, weights_hash: str, offsets: range) -> Sequence[Outputs]:
        return [self._outputs[weights_hash][key] for key in self._list_keys(offsets)]

    def get_groups(self, offsets: range) -> Indices | None:
        if not isinstance(self._dataset, GroupedDataset):
            return None
        return self._dataset.get_groups(self._batch_indices[self._list_keys(offsets)].ravel())

    def _evaluate_batches(
        self, version: HashedWeights, offsets: range, may_run: Callable[[], bool]
    ) -> None:
        entry = self._get_entry(version.weights_hash)
        if not (keys := [key for key in self._list_keys(offsets) if key not in entry]):
            return
        batches = ((key, self._load_batch(key)) for key in keys if may_run())
        outputs = self._recorder.record_outputs(version.weights, batches)
        entry.update(outputs)
        self.forward_count += len(outputs) * self._batch_size

    def _load_batch(self, key: int) -> Batch:
        """Decode each batch once. Return a copy, because a task may modify it in place."""
        if key not in self._batches:
            self._batches[key] = self._dataset.load_batch(self._batch_indices[key])
        return cast(Batch, tree_map_only(Tensor, Tensor.clone, dict(self._batches[key])))

    def _list_keys(self, offsets: range) -> range:
        size = self._batch_size
        return range(offsets.start // size, math.ceil(offsets.stop / size))

    def _get_entry(self, weights_hash: str) -> dict[int, Outputs]:
        entry = self._outputs.setdefault(weights_hash, {})
        self._outputs.move_to_end(weights_hash)
        if len(self._outputs) > _MAX_VERSION_COUNT:
            self._outputs.popitem(last=False)
        return entry
