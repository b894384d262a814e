"""Repeats a job without the few secret examples on which an accepted version raises."""

from collections.abc import Callable, Iterable
from concurrent.futures import CancelledError
from functools import partial

import numpy as np

from mirelay.protocol.types import T
from mirelay.tasks.data.subsets import create_subset
from mirelay.tasks.task import Dataset, Indices
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_sample import evaluate_parts, select_evaluation_indices
from mirelay.weights.model_weights import Weights


def run_without_raising_examples(
    runner: ModelRunner,
    secret_data: Dataset,
    versions: Iterable[Weights],
    function: Callable[[Dataset], T],
) -> T:
    """Return `function(secret_data)`. After an error, call it again with a subset.

    That has the examples of the published evaluation on which none of `versions` raises.
    """
    try:
        return function(secret_data)
    except CancelledError:
        raise
    except Exception:  # A custom task can raise any type.
        indices = select_evaluation_indices(secret_data)
        for weights in versions:
            indices = _remove_raising_indices(runner, secret_data, weights, indices)
        if len(indices) == len(secret_data):
            raise
    return function(create_subset(secret_data, indices))


def _remove_raising_indices(
    runner: ModelRunner, secret_data: Dataset, weights: Weights, indices: Indices
) -> Indices:
    parts = evaluate_parts(partial(runner.compute_losses, weights, secret_data), indices)
    return np.concatenate([part for part, losses in parts if losses is not None])
