"""Examples that are equal by chance do not count as reused."""

import numpy as np
import pytest
import torch

from mirelay.operator.used_examples import UsedExamples
from mirelay.protocol.config_files import ConfigError


class IntegerDataset(list):
    def load_batch(self, indices):
        return {"values": torch.tensor([self[index] for index in indices])}


@pytest.mark.parametrize("value_count", [5000, 100_000, 10_000_000])
def test_discrete_data_is_refused_only_if_it_is_reused(tmp_path, value_count):
    first, second = np.random.default_rng(0).integers(value_count, size=(2, 2000)).tolist()
    used = UsedExamples(tmp_path)
    used.save_record("first", IntegerDataset(first))
    used.require_unused(IntegerDataset(second), "second")
    with pytest.raises(ConfigError, match="already used in the dataset first"):
        used.require_unused(IntegerDataset(first[:1000] + second[:1000]), "second")
