"""The periodic refresh of a chain's metric and public limits."""

import logging
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from mirelay.protocol.steering import MAX_METRIC_BYTES, Steering
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.measurement import METRIC_EXAMPLE_COUNT, measure_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, TaskError
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import GateLimits, encode_limits
from mirelay.validation.rate_stability import is_rate_unstable
from mirelay.validation.rate_trials import USUAL_RATE
from mirelay.validation.references import measure_limits
from mirelay.validation.turn_settings import scale_learning_rate
from mirelay.weights.model_weights import Weights

_METRIC_VERSIONS = [4**exponent for exponent in range(1, 16)]

_logger = logging.getLogger(__name__)


def measure_steering(
    runner: ModelRunner,
    secret_data: Dataset,
    recipe: RecipeSettings,
    limits: GateLimits,
    previous: Steering,
    metric: Metric,
    head: Weights,
    version: int,
    generator: np.random.Generator,
    has_metric: bool,
    on_step: Callable[[], None] = lambda: None,
    *,
    has_failed_turns: bool = False,
    max_metric_bytes: int = MAX_METRIC_BYTES,
    raises_errors: bool = False,
) -> tuple[Steering, Metric | None]:
    """Return the record without its metric blob, and a new metric if one is due.

    `recipe` has the operator's rate. With `has_failed_turns`, a rate that diverges is halved.
    """
    steering, new_metric = replace(previous, version=version), None
    try:
        trial = scale_learning_rate(recipe, previous.rate_factor)
        arguments = runner, trial, metric, head, version, secret_data, generator
        # Retired rules raised the factor, to rates that are too high for a long chain.
        is_high = previous.rate_factor > 1 and (trial.learning_rate or 0) > 1.5 * USUAL_RATE
        # Cheaters can fail on purpose, so any other rate falls only if the trial fails too.
        needs_trial = has_failed_turns and recipe.learning_rate is not None
        if is_high or (
            needs_trial and is_rate_unstable(*arguments, limits.max_step_count, on_step)
        ):
            steering = replace(steering, rate_factor_micros=previous.halved_rate_factor_micros)
        if not has_metric or any(previous.version < item <= version for item in _METRIC_VERSIONS):
            indices = generator.permutation(len(secret_data))[:METRIC_EXAMPLE_COUNT]
            new_metric = measure_metric(runner, head, secret_data, indices, recipe.metric)
        if new_metric and (size_bytes := len(encode_metric(new_metric))) > max_metric_bytes:
            message = (
                f"a new metric has {size_bytes} bytes, and replicas accept {max_metric_bytes}; "
                "lower the recipe's metric.rank"
            )
            if raises_errors:
                raise CalibrationError(message)
            _logger.warning("Version %d keeps the previous metric: %s", version, message)
            new_metric = None
        limits = measure_limits(
            runner,
            scale_learning_rate(recipe, steering.rate_factor),
            new_metric or metric,
            head,
            version,
            secret_data,
            generator,
            step_count=limits.step_count,
            max_step_count=limits.max_step_count,
            bits_per_parameter=limits.bits_per_parameter,
            on_step=on_step,
            includes_longest_turn=has_failed_turns and not recipe.is_preconditioned,
        )
    except (CalibrationError, TaskError) as error:
        if raises_errors:
            raise
        _logger.warning("Version %d keeps the previous metric and limits: %s", version, error)
        return steering, None
    return replace(steering, limits_json=encode_limits(limits)), new_metric
