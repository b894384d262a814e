"""Paired comparisons of two models on a growing random sample."""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from mirelay.tasks.runner import Losses, ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.weights.model_weights import Weights

# Bounds the memory that decoded examples occupy.
_MAX_CHUNK_SIZE = 1024

# Maps example indices and a seed to an array whose axis 1 has one entry per index.
ExampleFunction = Callable[[Indices, int], Losses]
# Returns the result of the function for the indices and the seed. It may divide the indices and
# obtain some results from other validators, so every forward pass of the gate goes through it.
ExampleMapper = Callable[[ExampleFunction, Indices, int], Losses]


def map_examples_locally(function: ExampleFunction, indices: Indices, seed: int) -> Losses:
    return function(indices, seed)


@dataclass(frozen=True)
class Estimate:
    """Statistics of the per-example difference between the losses of two models."""

    mean: float
    deviation: float
    example_count: int

    @property
    def standard_error(self) -> float:
        return self.deviation / math.sqrt(self.example_count)

    @property
    def effect(self) -> float:
        """The mean in standard deviations, which does not depend on the scale of a delta."""
        return self.mean / self.deviation if self.deviation > 0 else 0.0


class Evaluator:
    """Draws the examples for the checks of one turn, and counts their cost."""

    def __init__(
        self,
        runner: ModelRunner,
        random_generator: np.random.Generator,
        map_examples: ExampleMapper = map_examples_locally,
    ) -> None:
        self._runner = runner
        self._map_examples = map_examples
        self._random_generator = random_generator
        self.example_count = 0

    @property
    def forward_count(self) -> int:
        return 2 * self.example_count

    def draw_indices(self, dataset: Dataset, max_count: int) -> Indices:
        """Return distinct indices in random order. Repeats would overstate the evidence."""
        count = min(max_count, len(dataset))
        return self._random_generator.choice(len(dataset), count, replace=False)

    def compute_loss_pairs(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        indices: Indices,
        logit_scales: Sequence[float] = (),
    ) -> Losses:
        """Return losses of shape (2, examples, scales), with equal randomness for both models."""

        def compute_losses(indices: Indices, seed: int) -> Losses:
            batches = list(self._runner.load_batches(dataset, indices))
            return np.stack(
                [
                    self._runner.compute_batch_losses(
                        weights, batches, seed=seed, logit_scales=logit_scales
                    )
                    for weights in models
                ]
            )

        seed = int(self._random_generator.integers(1 << 63))
        losses = self._map_examples(compute_losses, indices, seed)
        self.example_count += len(indices)
        is_finite = np.isfinite(losses).all(axis=(1, 2))
        if not is_finite.all():
            raise CheckFailedError(
                ReasonCode.NON_FINITE,
                f"The loss is not finite on some of {len(indices)} examples.",
                # If both models fail, the cause may be the data or an earlier turn.
                is_conclusive=bool(is_finite.any()),
            )
        return losses

    def iterate_estimates(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        indices: Indices,
        *,
        initial_count: int,
        logit_scales: Sequence[float] = (),
    ) -> Iterator[Estimate]:
        """Estimate the first model's loss minus the second's on growing prefixes of `indices`.

        Each estimate uses the one of `logit_scales` that minimizes the sum of both losses.
        """
        chunks: list[Losses] = []
        count = 0
        while count < len(indices):
            chunk_size = min(max(initial_count, count // 4), _MAX_CHUNK_SIZE)
            chunk_indices = indices[count : count + chunk_size]
            chunks.append(self.compute_loss_pairs(models, dataset, chunk_indices, logit_scales))
            count += len(chunk_indices)
            losses = np.concatenate(chunks, axis=1)
            first, second = losses[:, :, losses.sum(axis=(0, 1)).argmin()]
            differences = first - second
            yield Estimate(float(differences.mean()), float(differences.std()), count)

    def compute_estimate(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        example_count: int,
        logit_scales: Sequence[float] = (),
    ) -> Estimate:
        """Estimate the first model's loss minus the second's on one sample of a fixed size."""
        indices = self.draw_indices(dataset, example_count)
        *_, estimate = self.iterate_estimates(
            models, dataset, indices, initial_count=example_count, logit_scales=logit_scales
        )
        return estimate
