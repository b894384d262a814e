"""Decodes the recipe and the calibration of a turn. Importing this module does not import torch."""

from mirelay.protocol.network import RecipeRecord
from mirelay.tasks.recipe import RecipeSettings, create_recipe, decode_recipe
from mirelay.tasks.task import Task
from mirelay.validation.calibration import Calibration, decode_calibration


def load_turn_settings(task: Task, record: RecipeRecord) -> tuple[RecipeSettings, Calibration]:
    if record.recipe_json is None:
        recipe = create_recipe(task, {"optimizer": "task", "learning_rate": None})
    else:
        recipe = decode_recipe(record.recipe_json)
    return recipe, decode_calibration(record.calibration_json)
