"""Trains turns like those of contributors on the operator's data: skewed, uneven and overlapped."""

import math
import time
from collections.abc import Sequence

import numpy as np

from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset, GroupedDataset, Indices, SourcedDataset
from mirelay.validation.calibration import CalibrationError
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn

_MAX_POOL_SIZE = 1 << 17
_MAX_STEP_COUNT = 10_000
_TIMED_TURN_SHARE = 0.25
_MIN_GROUP_SHARE = 1e-12  # Other groups fill a collection whose own groups are exhausted.


def count_timed_steps(turn_seconds: float, step_seconds: float) -> int:
    return math.ceil(min(turn_seconds / step_seconds, _MAX_STEP_COUNT))


class CollectionSampler:
    """Reuses an example only when fewer than a quarter of them would remain unused."""

    def __init__(self, dataset: Dataset, random_generator: np.random.Generator) -> None:
        self._random_generator = random_generator
        count = min(len(dataset), _MAX_POOL_SIZE)
        self._indices = indices = random_generator.choice(len(dataset), count, replace=False)
        if isinstance(dataset, GroupedDataset):
            groups = dataset.get_groups(indices)
        else:
            groups = (
                dataset.get_sources(indices) if isinstance(dataset, SourcedDataset) else 0 * indices
            )
        _, self._groups, self._group_sizes = np.unique(
            groups, return_inverse=True, return_counts=True
        )
        self._unused = np.arange(count)

    def draw_collection(self, size: int, concentration: float) -> Indices:
        """The shares of the groups follow a Dirichlet distribution with mean `concentration`."""
        if concentration == 0:
            return self._draw_group(size)
        generator, sizes = self._random_generator, self._group_sizes
        if len(self._unused) - size < len(self._indices) / 4:
            self._unused = np.arange(len(self._indices))
        shares = generator.dirichlet(concentration * sizes / sizes.mean()) + _MIN_GROUP_SHARE
        rates = (shares / sizes)[self._groups[self._unused]]
        order = np.argsort(generator.exponential(1 / rates))
        selected, self._unused = np.split(self._unused[order], [size])
        return generator.permutation(self._indices[selected])

    def _draw_group(self, max_size: int) -> Indices:
        """Return examples of one group only."""
        group = self._random_generator.choice(self._groups)
        return self._indices[np.flatnonzero(self._groups == group)[:max_size]]


class WarmupTrainer:
    """Every turn has the learning rate of `version`."""

    def __init__(
        self,
        runner: ModelRunner,
        recipe: RecipeSettings,
        dataset: Dataset,
        *,
        version: int,
        bits_per_parameter: float,
        random_generator: np.random.Generator,
    ) -> None:
        self._runner, self._recipe, self._dataset = runner, recipe, dataset
        self._version, self._bits_per_parameter = version, bits_per_parameter
        self._random_generator = random_generator

    def measure_step_count(self, weights: Weights, turn_seconds: float) -> int:
        """Return the number of steps that this machine runs in `turn_seconds`."""
        return count_timed_steps(turn_seconds, self.measure_step_seconds(weights, turn_seconds))

    def measure_step_seconds(self, weights: Weights, turn_seconds: float) -> float:
        indices = np.arange(min(len(self._dataset), _MAX_POOL_SIZE))
        arguments = self._runner, self._recipe, weights, self._dataset, indices
        durations: list[float] = []
        with start_recipe_session(*arguments, seed=0) as session:
            run_recipe_step(session, self._recipe, self._version)  # The first step is slower.
            while sum(durations) < _TIMED_TURN_SHARE * turn_seconds and len(durations) < 16:
                start_time = time.perf_counter()
                run_recipe_step(session, self._recipe, self._version)
                durations.append(time.perf_counter() - start_time)
        return sum(durations) / len(durations)

    def train_turn(self, versions: Sequence[Weights], indices: Indices, step_count: int) -> Weights:
        """Return the decoded child of the last of `versions`, which share the steps equally."""
        recipe, seed = self._recipe, int(self._random_generator.integers(1 << 62))
        arguments = self._runner, recipe, versions[0], self._dataset, indices
        with start_recipe_session(*arguments, seed=seed) as session:
            for index, version in enumerate(versions):
                if index:
                    session.rebase(versions[index - 1], version, recipe.rebase_alpha)
                while session.step_count < step_count * (index + 1) // len(versions):
                    run_recipe_step(session, recipe, self._version)
            trained = session.get_live_weights()
        if not np.isfinite(trained.parameters).all():
            raise CalibrationError(
                "a warm-up turn produced NaN or infinity; "
                "lower the learning rate or check training_data"
            )
        parent = versions[-1]
        return encode_turn(parent, parent.compute_hash(), 1, trained, self._bits_per_parameter)[1]
