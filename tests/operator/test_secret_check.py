"""A secret dataset is refused unless validators can evaluate every example that they read."""

import numpy as np
import pytest

from mirelay.operator.genesis.creation import check_network, create_initial_model
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.operator.secret_data.secret_check import load_secret_file
from mirelay.protocol.config_files import ConfigError
from tests.operator.regression_network import create_rows, write_regression_specification


@pytest.mark.parametrize("run_command", [create_initial_model, check_network])
def test_nan_outside_the_gate_sample_is_refused(tmp_path, run_command):
    specification = write_regression_specification(tmp_path, initial_training_seconds=1200)
    rows = np.load(specification.secret_data)
    rows[np.random.default_rng(0).choice(1024, 1024, replace=False)[-1], 3] = np.nan
    np.save(specification.secret_data, rows)
    with pytest.raises(ConfigError, match="not finite on 1 of the 1024 examples"):
        run_command(specification)


def test_secret_file_is_hashed_and_evaluated(tmp_path):
    specification = write_regression_specification(tmp_path)
    runner, path = load_training_inputs(specification).runner, specification.secret_data
    weights = runner.create_initial_weights(0)
    dataset, secret_data_hash = load_secret_file(runner, weights, path)
    assert secret_data_hash == runner.task.load_dataset(path).compute_fingerprint()
    with pytest.raises(ConfigError, match="but the ledger commits to 0000"):
        load_secret_file(runner, weights, path, "0" * 64)
    for rows, message in ((dataset.rows[:, :32], "IndexError"), (dataset.rows[:9], "9 examples")):
        np.save(path, rows)
        with pytest.raises(ConfigError, match=message):
            load_secret_file(runner, weights, path)
    path.write_bytes(b"")
    with pytest.raises(ConfigError, match="is invalid"):
        load_secret_file(runner, weights, path)


@pytest.mark.parametrize(
    "index",
    [np.random.default_rng(0).permutation(100_000)[1023], 99_999],
    ids=["published-evaluation", "backend-selection"],
)
def test_nan_in_a_large_dataset_is_refused(tmp_path, index):
    specification, rows = write_regression_specification(tmp_path), create_rows(100_000, seed=3)
    rows[index, 0] = np.nan
    np.save(specification.secret_data, rows)
    runner = load_training_inputs(specification).runner
    with pytest.raises(ConfigError, match="not finite"):
        load_secret_file(runner, runner.create_initial_weights(0), specification.secret_data)


# In evaluation mode, it overflows until the running mean is near 1,000.
_OVERFLOW_SOURCE = """
class InputLayer(nn.BatchNorm1d):
    def __init__(self):
        super().__init__(32, momentum=0.5)

    def forward(self, rows):
        return super().forward(rows + 1000).exp().log1p()
"""


@pytest.mark.slow
def test_overflow_of_the_untrained_model_is_accepted(tmp_path):
    specification = write_regression_specification(
        tmp_path, _OVERFLOW_SOURCE, initial_training_seconds=6000
    )
    check_network(specification)
    assert np.isfinite(create_initial_model(specification).training.quality.loss)
