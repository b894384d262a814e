"""Paired comparisons of two models on a growing random sample."""

import functools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.polynomial.polynomial import polyvander

from mirelay.tasks.runner import Losses, ModelRunner
from mirelay.tasks.task import Dataset, Indices
from mirelay.validation.failures import CheckFailedError, ReasonCode
from mirelay.weights.model_weights import Weights

# Bounds the memory that decoded examples occupy.
_MAX_CHUNK_SIZE = 4096

# A loss is smooth in the logarithm of the logit scale, so five scales determine a fine grid.
_LOG_SCALES = np.linspace(-1, 1, 5)
_LOGIT_SCALES = tuple((2**_LOG_SCALES).tolist())
_SCALE_INTERPOLATION = np.linalg.solve(
    polyvander(_LOG_SCALES, 4).T, polyvander(np.linspace(-1, 1, 81), 4).T
)

# The second model of a slope sees only a sample of the examples with a lower cross-entropy.
_EASY_LOSS = 0.2
_MIN_PROBABILITY = 0.1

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
        self.forward_count = 0

    def draw_indices(self, dataset: Dataset, max_count: int) -> Indices:
        """Return distinct indices in random order. Repeats would overstate the evidence."""
        count = min(max_count, len(dataset))
        return self._random_generator.choice(len(dataset), count, replace=False)

    def compute_loss_pairs(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        indices: Indices,
        *,
        is_normalized: bool = False,
    ) -> Losses:
        """Return losses of shape (2, examples, scales), with equal randomness for both models.

        If `is_normalized`, the losses ignore what needs no training to correct: BatchNorm uses
        batch statistics in place of its buffers, and there is a column for each logit scale.
        """
        compute_losses = functools.partial(self._compute_loss_pairs, models, dataset, is_normalized)
        seed = int(self._random_generator.integers(1 << 63))
        losses = self._map_examples(compute_losses, indices, seed)
        self.example_count += len(indices)
        # An example that the second model skipped has equal losses.
        self.forward_count += len(indices) + int((losses[0] != losses[1]).any(axis=1).sum())
        is_finite = np.isfinite(losses).all(axis=(1, 2))
        if not is_finite.all():
            raise CheckFailedError(
                ReasonCode.NON_FINITE,
                f"The loss is not finite on some of {len(indices)} examples.",
                # If both models fail, the cause may be the data or an earlier turn.
                is_conclusive=bool(is_finite.any()),
            )
        return losses

    def _compute_loss_pairs(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        is_normalized: bool,
        indices: Indices,
        seed: int,
    ) -> Losses:
        compute_losses = functools.partial(
            self._runner.compute_batch_losses,
            seed=seed,
            logit_scales=_LOGIT_SCALES if is_normalized else (),
            use_batch_statistics=is_normalized and len(indices) > 1,
        )
        batches = list(self._runner.load_batches(dataset, indices))
        first = compute_losses(models[0], batches)
        has_logits = first.shape[1] > 1
        if not (has_logits and self._runner.has_independent_losses):
            return np.stack([first, compute_losses(models[1], batches)])
        # A confident, correct prediction has almost no slope. Weighting the differences of the
        # sampled examples by their inverse probability keeps the mean unbiased.
        probabilities = (first[:, len(_LOGIT_SCALES) // 2] / _EASY_LOSS).clip(_MIN_PROBABILITY, 1)
        is_sampled = np.random.default_rng(seed).random(len(indices)) < probabilities
        second = first.copy()
        if is_sampled.any():
            losses = compute_losses(
                models[1], self._runner.load_batches(dataset, indices[is_sampled])
            )
            second[is_sampled] += (losses - first[is_sampled]) / probabilities[is_sampled, None]
        return np.stack([first, second])

    def iterate_estimates(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        indices: Indices,
        *,
        initial_count: int,
        is_normalized: bool = False,
    ) -> Iterator[Estimate]:
        """Estimate the first model's loss minus the second's on growing prefixes of `indices`."""
        chunks: list[Losses] = []
        count = 0
        while count < len(indices):
            # Each chunk reloads both models, so the chunks are few and their batches are full.
            multiple = max(1, (count // initial_count + 1) // 2)
            chunk_size = min(multiple * initial_count, _MAX_CHUNK_SIZE)
            chunk_indices = indices[count : count + chunk_size]
            chunks.append(
                self.compute_loss_pairs(models, dataset, chunk_indices, is_normalized=is_normalized)
            )
            count += len(chunk_indices)
            yield create_estimate(np.concatenate(chunks, axis=1))

    def compute_estimate(
        self,
        models: tuple[Weights, Weights],
        dataset: Dataset,
        example_count: int,
        *,
        is_normalized: bool = False,
    ) -> Estimate:
        """Estimate the first model's loss minus the second's on one sample of a fixed size."""
        indices = self.draw_indices(dataset, example_count)
        *_, estimate = self.iterate_estimates(
            models, dataset, indices, initial_count=example_count, is_normalized=is_normalized
        )
        return estimate


def create_estimate(loss_pairs: Losses) -> Estimate:
    """Compare two models at the logit scale that minimizes the sum of their losses."""
    interpolation = _SCALE_INTERPOLATION if loss_pairs.shape[2] > 1 else np.ones((1, 1))
    best_index = (loss_pairs.sum(axis=(0, 1)) @ interpolation).argmin()
    differences = (loss_pairs[0] - loss_pairs[1]) @ interpolation[:, best_index]
    return Estimate(float(differences.mean()), float(differences.std()), len(differences))
