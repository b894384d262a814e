"""Decodes the recipe and the limits of a turn. Importing this module does not import torch."""

from contextlib import suppress

from msgspec.structs import replace

from mirelay.protocol.network import RecipeRecord
from mirelay.protocol.steering import Steering
from mirelay.tasks.task import Task
from mirelay.tasks.training.recipe import RecipeSettings, create_recipe, decode_recipe
from mirelay.validation.calibration import CalibrationError
from mirelay.validation.public_limits import GateLimits, decode_limits


def load_turn_settings(
    task: Task, record: RecipeRecord, steering: Steering | None = None
) -> tuple[RecipeSettings, GateLimits]:
    """Without `steering`, return the operator's own settings."""
    steering = steering or Steering()
    if record.recipe_json is None:
        recipe = create_recipe(task, {"optimizer": "task", "learning_rate": None})
    else:
        recipe = decode_recipe(record.recipe_json)
    limits = decode_current_limits(record.calibration_json, steering)
    return scale_learning_rate(recipe, steering.rate_factor), limits


def decode_current_limits(calibration_json: str, steering: Steering) -> GateLimits:
    """The ledger accepts any `limits_json`, and an invalid one must not stop the next report."""
    if steering.limits_json:
        with suppress(CalibrationError):
            return decode_limits(steering.limits_json)
    return decode_limits(calibration_json)


def scale_learning_rate(recipe: RecipeSettings, factor: float) -> RecipeSettings:
    return replace(recipe, learning_rate=recipe.learning_rate and factor * recipe.learning_rate)
