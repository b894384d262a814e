"""Loads the task that a genesis record describes. Importing this module imports torch."""

import msgspec

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.calibration import Calibration


def load_network_task(specification: TaskSpecification) -> tuple[ModelRunner, Calibration]:
    """This runs the code that `specification.name` refers to, so the caller must trust it."""
    task = load_task(specification.name, msgspec.json.decode(specification.options_json))
    return ModelRunner(task), msgspec.json.decode(specification.calibration_json, type=Calibration)
