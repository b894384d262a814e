"""The operator's checks for overlap accept datasets as tasks and users really write them."""

import numpy as np
import pytest

from mirelay.operator.genesis.checks import check_datasets
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.text.dataset import load_text
from tests.validation.offline_chain import ClusterDataset

LICENCE = (
    "Permission is granted to use, copy, modify and distribute this text for any purpose.\n" * 4
)


def create_text(directory, seeds):
    directory.mkdir()
    for seed in seeds:
        letters = np.random.default_rng(seed).integers(ord("a"), ord("z"), 32_768, np.uint8)
        (directory / f"{seed}.txt").write_text(LICENCE + letters.tobytes().decode())
    return load_text(directory, 64)


def test_text_may_share_a_licence_but_no_file(tmp_path):
    training_data = create_text(tmp_path / "training", range(16))
    check_datasets(training_data, create_text(tmp_path / "secret", range(16, 24)))
    with pytest.raises(ConfigError, match="of secret_data is also in training_data"):
        check_datasets(training_data, create_text(tmp_path / "overlapping", range(15, 23)))


@pytest.mark.parametrize(
    "convert_vectors",
    [lambda tensor: tensor.tolist(), lambda tensor: tensor.numpy(), lambda tensor: {"a": [tensor]}],
    ids=["list", "array", "nested"],
)
def test_examples_are_recognized_in_values_that_are_not_tensors(convert_vectors):
    class ConvertedDataset(ClusterDataset):
        def load_batch(self, indices):
            vectors = convert_vectors(super().load_batch(indices)["vectors"])
            return {"vectors": vectors, "count": len(indices), "name": "rows", "mask": None}

        def compute_fingerprint(self):
            return f"{id(self):x}"

    training_data = ConvertedDataset(1, 2048)
    check_datasets(training_data, ConvertedDataset(2, 1024))
    with pytest.raises(ConfigError, match="of secret_data is also in training_data"):
        check_datasets(training_data, ConvertedDataset(1, 2048))
