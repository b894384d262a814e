"""Loads the task that a genesis record describes. Importing this module imports torch."""

from pathlib import Path

from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.pinning import load_pinned_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.cached.calibration import Calibration, decode_calibration


def load_network_task(
    specification: TaskSpecification, task_file: Path | None = None
) -> tuple[ModelRunner, Calibration]:
    """This runs a custom task's code, if it has the pinned hash. The caller must trust it."""
    task = load_pinned_task(specification, task_file)
    return ModelRunner(task), decode_calibration(specification.calibration_json)
