"""Checks that a new process, like a validator or a contributor, computes the operator's results.

Importing this module imports torch. As a program, it is that new process.
"""

import os
import pickle
import subprocess
import sys
from pathlib import Path

import numpy as np

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.inputs import TrainingInputs, load_specified_task
from mirelay.operator.genesis.staging import create_work_directory
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.task import Dataset
from mirelay.tasks.training.runner import Losses, ModelRunner
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import load_weights, save_weights

_MAX_EXAMPLE_COUNT = 32
_RELATIVE_TOLERANCE = 1e-4  # Of the mean loss. Both processes run the float32 reference backend.


def check_new_process(
    specification: NetworkSpecification, inputs: TrainingInputs, weights: Weights
) -> None:
    """Require that process to get this process's fingerprint, and its losses of `weights`."""
    with create_work_directory() as name:
        save_weights(weights, Path(name, "weights"))
        process = subprocess.run(
            [sys.executable, "-P", "-m", __name__, name],
            input=pickle.dumps(specification),
            capture_output=True,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            check=False,
        )
        if process.returncode:
            last_line = process.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise ConfigError(
                "A new process cannot evaluate the validators' copy of secret_data, and exits "
                f"with {process.returncode}: {last_line}"
            )
        actual_hash, losses = pickle.loads(Path(name, "result").read_bytes())
    if actual_hash != (secret_data_hash := inputs.secret_data.compute_fingerprint()):
        raise ConfigError(
            f"secret_data had hash {secret_data_hash}, but validators would get {actual_hash}. "
            "Either the file changed, or compute_fingerprint depends on the process or the path."
        )
    expected_losses = _evaluate_sample(inputs.runner, weights, inputs.secret_data)
    tolerance = _RELATIVE_TOLERANCE * float(np.abs(np.nan_to_num(expected_losses)).mean())
    if not np.allclose(losses, expected_losses, rtol=0, atol=tolerance, equal_nan=True):
        raise ConfigError(
            "Two processes compute different losses from the same weights and examples. The task "
            "has random state outside the model's state_dict(), such as a buffer with "
            "persistent=False. Register it as a persistent buffer, or create it from a fixed seed."
        )


def _evaluate_sample(runner: ModelRunner, weights: Weights, dataset: Dataset) -> Losses:
    count = min(_MAX_EXAMPLE_COUNT, runner.task.recipe.batch_size)
    indices = np.linspace(0, len(dataset) - 1, count, dtype=np.int64)
    with GlobalRandomState(0).activate():
        return runner.compute_losses(weights, dataset, indices)


def _write_result(specification: NetworkSpecification, directory: Path) -> None:
    runner = ModelRunner(load_specified_task(specification))
    dataset = runner.task.load_dataset(specification.secret_data)
    losses = _evaluate_sample(runner, load_weights(directory / "weights"), dataset)
    (directory / "result").write_bytes(pickle.dumps((dataset.compute_fingerprint(), losses)))


if __name__ == "__main__":
    _write_result(pickle.load(sys.stdin.buffer), Path(sys.argv[1]))
