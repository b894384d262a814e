"""Network specifications, and a hand-made model that needs no torch."""

import msgspec
import numpy as np

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.model import InitialModel
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights

POOL_FUNDING = 10_000
DATA_KEYS = ("training_data", "secret_data")

# No timeout fires unless a test overrides it, however loaded the machine is.
TEST_PARAMETERS = {
    "lease_ms": 120_000,
    "pipeline_depth": 1,  # A second scripted contributor waits for its own turn.
    "turn_timeout_ms": 300_000,
    "gate_timeout_ms": 300_000,
    "window_ms": 500,
}


class _PartialCalibration(msgspec.Struct):
    """Only real validators and contributors read the other fields of `Calibration`."""

    step_count: int = 1


def create_stub_model(row_count=64):
    manifest = Manifest(
        (
            TensorSpec("weight", (row_count, 128), "float32", TensorRole.PARAMETER),
            TensorSpec("mean", (64,), "float32", TensorRole.BUFFER),
        )
    )
    weights = Weights.allocate(manifest)
    weights.parameters[:] = np.random.default_rng(0).standard_normal(manifest.parameter_count)
    return InitialModel(
        weights, RecipeSettings(optimizer="task"), _PartialCalibration(), secret_data_hash="5" * 64
    )


def create_specification(directory, replicas, parameters=None, **fields):
    """Write placeholder data files to `directory`, unless `fields` names real ones."""
    for key in DATA_KEYS:
        if key not in fields:
            fields[key] = directory / f"{key}.txt"
            fields[key].write_text(key)
    defaults = {
        "name": "test",
        "task": "stub",
        "turn_seconds": 1.0,
        "initial_training_seconds": 0,
        "validator_count": 1,
        "pool_funding": POOL_FUNDING,
    }
    parameters = TEST_PARAMETERS | (parameters or {})
    return NetworkSpecification(replicas=replicas, parameters=parameters, **defaults | fields)
