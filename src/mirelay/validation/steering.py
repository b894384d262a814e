"""Measures the next learning rate, metric and public limits of a chain."""

import logging
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from mirelay.protocol.steering import Steering
from mirelay.protocol.types import to_micros
from mirelay.tasks.metric.metric import Metric
from mirelay.tasks.task import Dataset, TaskError
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import GateLimits, encode_limits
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
) -> tuple[Steering, Metric | None]:
    """Return the record without its metric blob, and a new metric if one is due.

    `recipe` has the operator's rate. `versions` are consecutive, and end with `version`.
    """
    unchanged = replace(previous, version=version)
    try:
        rate_factor, new_metric = steer_recipe(
            runner,
            recipe,
            secret_data,
            versions,
            version=version,
            previous_version=previous.version,
            rate_factor=previous.rate_factor,
            has_metric=has_metric,
            generator=generator,
        )
        micros = previous.clip_rate_factor(to_micros(rate_factor))
        steering = replace(unchanged, rate_factor_micros=micros)
        limits = measure_limits(
            runner,
            scale_learning_rate(recipe, steering.rate_factor),
            new_metric or metric,
            versions[-1],
            version,
            secret_data,
            generator,
            step_count=limits.step_count,
            max_step_count=limits.max_step_count,
            bits_per_parameter=limits.bits_per_parameter,
            on_step=on_step,
        )
    except (CalibrationError, TaskError) as error:
        _logger.warning("Version %d keeps the previous rate and limits: %s", version, error)
        return unchanged, None
    return replace(steering, limits_json=encode_limits(limits)), new_metric
