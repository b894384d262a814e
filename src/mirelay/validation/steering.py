"""Measures the next learning rate, metric and public limits of a chain."""

import logging
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from mirelay.protocol.steering import MAX_METRIC_BYTES, Steering
from mirelay.protocol.types import to_micros
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, TaskError
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import GateLimits, encode_limits
from mirelay.validation.rate_stability import MAX_STABLE_RATE, is_rate_unstable
from mirelay.validation.rate_steering import steer_recipe
from mirelay.validation.references import measure_limits
from mirelay.validation.turn_settings import scale_learning_rate
from mirelay.weights.model_weights import Weights

_logger = logging.getLogger(__name__)


def measure_steering(
    runner: ModelRunner,
    secret_data: Dataset,
    recipe: RecipeSettings,
    limits: GateLimits,
    previous: Steering,
    metric: Metric,
    versions: Sequence[Weights],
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

    `recipe` has the operator's rate. `versions` are consecutive, and end with `version`.
    With `has_failed_turns`, the rate does not rise, and the versions before the last are ignored.
    """
    head, steering = versions[-1], replace(previous, version=version)
    lower_factor = previous.clip_rate_factor(0)

    def compute_rate(record: Steering) -> float:
        return record.rate_factor * (recipe.learning_rate or 0) * recipe.is_preconditioned

    def is_unstable(record: Steering, trial_metric: Metric) -> bool:
        trial = scale_learning_rate(recipe, record.rate_factor)
        arguments = runner, trial, trial_metric, head, version, secret_data, generator
        return is_rate_unstable(*arguments, limits.max_step_count, on_step)

    try:
        if has_failed_turns and recipe.is_preconditioned:
            # Cheaters can fail on purpose, so a moderate rate falls only if the trial fails too.
            is_high = previous.rate_factor > 1 or compute_rate(previous) > MAX_STABLE_RATE
            if (is_high and previous.version == version) or is_unstable(previous, metric):
                steering = replace(steering, rate_factor_micros=lower_factor)
        rate_factor, new_metric = steer_recipe(
            runner,
            recipe,
            secret_data,
            [head] if has_failed_turns else versions,
            version=version,
            previous_version=previous.version,
            rate_factor=steering.rate_factor,
            has_metric=has_metric,
            generator=generator,
        )
        if new_metric and (size_bytes := len(encode_metric(new_metric))) > max_metric_bytes:
            message = (
                f"a new metric has {size_bytes} bytes, and replicas accept {max_metric_bytes}; "
                "lower the recipe's metric.rank"
            )
            if raises_errors:
                raise CalibrationError(message)
            _logger.warning("Version %d keeps the previous metric: %s", version, message)
            new_metric = None
        factor = previous.clip_rate_factor(to_micros(rate_factor))
        result = replace(steering, rate_factor_micros=factor)
        needs_trial = not has_failed_turns and compute_rate(result) > MAX_STABLE_RATE
        if needs_trial and is_unstable(result, new_metric or metric):
            factor = previous.rate_factor_micros if factor > previous.rate_factor_micros else 0
            result = replace(result, rate_factor_micros=previous.clip_rate_factor(factor))
        if result.rate_factor < steering.rate_factor:
            steering = result  # `adapt_limits` follows it, even if the next measurement fails.
        limits = measure_limits(
            runner,
            scale_learning_rate(recipe, result.rate_factor),
            new_metric or metric,
            head,
            version,
            secret_data,
            generator,
            step_count=limits.step_count,
            max_step_count=limits.max_step_count,
            bits_per_parameter=limits.bits_per_parameter,
            on_step=on_step,
        )
    except (CalibrationError, TaskError) as error:
        if raises_errors:
            raise
        _logger.warning("Version %d keeps the previous metric and limits: %s", version, error)
        return steering, None
    return replace(result, limits_json=encode_limits(limits)), new_metric
