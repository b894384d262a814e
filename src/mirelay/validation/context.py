"""The fixed inputs of the gate and the audit."""

from dataclasses import dataclass

from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import Dataset
from mirelay.validation.calibration import Calibration
from mirelay.validation.evaluator import ExampleMapper, map_examples_locally


@dataclass(frozen=True)
class ValidationContext:
    """Checks that run concurrently need separate contexts, because `runner` holds one model."""

    runner: ModelRunner
    calibration: Calibration
    secret_data: Dataset
    public_data: Dataset
    map_examples: ExampleMapper = map_examples_locally
