"""Trains a turn's parent on secret examples, to show what honest training does to it."""

import logging
import math
from collections.abc import Callable
from concurrent.futures import CancelledError
from typing import NamedTuple

import numpy as np

from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.validation.public_checks import measure_delta, shrink_child
from mirelay.validation.public_limits import GateLimits
from mirelay.validation.raising_examples import run_without_raising_indices
from mirelay.validation.secret_sample import SecretSample
from mirelay.weights.model_weights import FloatArray, Weights
from mirelay.weights.segment import encode_turn

_HELD_OUT_COUNT = 256
_OUTLIER_SHARE = 0.05
_FIRST_EXPONENT = 3  # The stock client trains at least 8 steps if its examples suffice.

_logger = logging.getLogger(__name__)


class ReferenceTurn(NamedTuple):
    delta: FloatArray
    """After `step_count` steps, before the codec."""
    harm: float
    """The largest rise of the mean loss after `step_count` steps, and encoded within one epoch.

    Each is that of held-out examples, up to that of the turn's own, because the harm of memorizing
    a few secret examples would excuse any submission (journal/bugs/F2160-codec-stops-chain.md).
    """
    is_complete: bool = True
    """False if a later step failed, so that `harm` is only a lower bound."""


def train_reference_turn(
    runner: ModelRunner,
    recipe: RecipeSettings,
    limits: GateLimits,
    metric: Metric,
    secret_data: Dataset,
    parent: Weights,
    parent_version: int,
    on_step: Callable[[], None] = lambda: None,
    *,
    is_longest: bool = False,
    is_upper_bound: bool = False,
) -> ReferenceTurn | None:
    """Train `step_count` steps with fixed seeds. `is_longest` adds those that repeat no example.

    `is_upper_bound` adds the others too, so that it covers a gate that had a larger dataset.
    Return None if one of the first `step_count` steps fails on `parent`.
    """
    order = np.random.default_rng(0).permutation(len(secret_data))
    held_out, pool = np.split(order, [_HELD_OUT_COUNT])
    # Beyond one epoch it memorizes, and the codec's error of that large delta harms any example.
    max_count = limits.max_step_count if is_longest else limits.step_count
    encoded_count = max_count if is_upper_bound else min(max_count, len(pool) // recipe.batch_size)
    powers = (1 << exponent for exponent in range(_FIRST_EXPONENT, encoded_count.bit_length()))
    step_counts = sorted({*powers, limits.step_count, encoded_count} - {0})
    delta, max_harm = None, 0.0

    def average_harms(harms: Losses) -> float:
        """One outlier whose loss falls could otherwise hide the harm to all other examples."""
        floor = np.quantile(harms, _OUTLIER_SHARE) if is_upper_bound else -math.inf
        return float(np.maximum(harms, floor).mean())

    def train_examples(indices: Indices) -> None:
        nonlocal delta, max_harm
        samples = [
            SecretSample(runner, secret_data, parent, part, 0)
            for part in (held_out, indices[:_HELD_OUT_COUNT])
        ]
        with start_recipe_session(
            runner, recipe, parent, secret_data, indices, seed=0, metric=metric
        ) as session:
            for step_count in step_counts:
                while session.step_count < step_count:
                    on_step()
                    run_recipe_step(session, recipe, parent_version)
                child = trained = session.get_live_weights()
                if step_count <= encoded_count:
                    child = _encode_child(limits, metric, parent, trained)
                elif (size := measure_delta(metric, parent, trained)).norm > limits.max_norm:
                    child = shrink_child(limits, parent, trained, size)
                harm = min(average_harms(sample.measure_harms(child)) for sample in samples)
                max_harm = max(max_harm, harm)
                if step_count == limits.step_count:
                    delta = trained.parameters - parent.parameters

    indices = pool[: max_count * recipe.batch_size]
    try:
        run_without_raising_indices(runner, secret_data, parent, indices, train_examples)
    except CancelledError:
        raise
    except Exception:  # A custom task can raise any type.
        _logger.exception("The reference turn on version %d failed.", parent_version)
        return None if delta is None else ReferenceTurn(delta, max_harm, is_complete=False)
    return None if delta is None else ReferenceTurn(delta, max_harm)


def _encode_child(limits: GateLimits, metric: Metric, parent: Weights, trained: Weights) -> Weights:
    """Return what a stock client would submit. The codec's error grows with the delta's norm."""
    child = encode_turn(parent, "0" * 64, 1, trained, limits.bits_per_parameter)[1]
    if (delta := measure_delta(metric, parent, child)).norm <= limits.max_norm:
        return child
    child = shrink_child(limits, parent, child, delta)
    return encode_turn(parent, "0" * 64, 1, child, limits.bits_per_parameter)[1]
