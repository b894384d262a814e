"""The first step of `network init`: train version 0 and calibrate the gate. Requires torch."""

from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from mirelay.operator.specification import NetworkSpecification
from mirelay.protocol.node_config import ConfigError
from mirelay.protocol.types import encode_canonical_json
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import Dataset, Task, TaskError
from mirelay.validation.calibration import Calibration
from mirelay.weights.model_weights import Weights


@dataclass(frozen=True)
class InitialModel:
    """Everything in the genesis record that needs torch. Several networks can share one."""

    weights: Weights
    calibration: Calibration
    secret_data_hash: str


def calibrate_model(
    specification: NetworkSpecification, on_progress: Callable[[float], None] | None = None
) -> InitialModel:
    """Train and measure the warm-up turns. `on_progress` receives the finished share."""
    specification.check_data_paths()
    # Other processes receive the options as JSON, so calibrate with exactly those values.
    options = msgspec.json.decode(encode_canonical_json(specification.task_options))
    task = load_task(specification.task, options)
    # Imported here, so that invalid settings are refused before torch loads.
    from mirelay.tasks.runner import ModelRunner
    from mirelay.validation.calibrator import calibrate

    secret_data = _load_dataset(task, specification, "secret_data")
    parameters = specification.create_uncalibrated_parameters()
    weights, calibration = calibrate(
        ModelRunner(task),
        training_data=_load_dataset(task, specification, "training_data"),
        secret_data=secret_data,
        public_data=_load_dataset(task, specification, "public_data"),
        turn_seconds=parameters.turn_duration_ms / 1000,
        bits_per_parameter=parameters.bits_per_parameter,
        seed=specification.seed,
        step_count=specification.step_count,
        on_progress=on_progress,
    )
    return InitialModel(weights, calibration, secret_data.compute_fingerprint())


def _load_dataset(task: Task, specification: NetworkSpecification, key: str) -> Dataset:
    try:
        return task.load_dataset(getattr(specification, key))
    except TaskError as error:
        raise ConfigError(f"{key} is invalid: {error}") from error
