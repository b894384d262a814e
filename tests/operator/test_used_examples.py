"""Examples that are equal by chance do not count as reused."""

import numpy as np
import pytest
import torch

from mirelay.operator.used_examples import UsedExamples
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.text.dataset import load_text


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


@pytest.mark.parametrize(
    "new_duplicate_count",
    [
        0,
        pytest.param(
            100,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="F58: copied rows in both datasets look like discrete data",
            ),
        ),
    ],
)
def test_copied_rows_do_not_hide_reuse(tmp_path, new_duplicate_count):
    used = UsedExamples(tmp_path)
    used.save_record("first", IntegerDataset([*range(3500), *range(500)]))
    values = [*range(3125, 4625), *range(4000, 4000 + new_duplicate_count)]
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(IntegerDataset(values), "second")


@pytest.mark.parametrize("sequence_length", [16, 64, 100])
@pytest.mark.parametrize("offset", [1, 32, 83])
def test_shifted_text_is_refused_and_boilerplate_is_not(tmp_path, sequence_length, offset):
    generator = np.random.default_rng(0)
    header = generator.bytes(50).hex()
    first, second = (
        "".join(header + generator.bytes(size).hex() for size in generator.integers(900, 1100, 99))
        for _ in range(2)
    )

    def load_dataset(text):
        (tmp_path / "text.txt").write_text(text)
        return load_text(tmp_path, sequence_length)

    used = UsedExamples(tmp_path)
    used.save_record("first", load_dataset(first))
    used.require_unused(load_dataset(second[offset:]), "second")
    for text in (first[offset:], first[offset:50_000] + second):
        with pytest.raises(ConfigError, match="already used"):
            used.require_unused(load_dataset(text), "second")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="F58: repetitive text hides shifted reuse"
)
def test_shifted_part_of_repetitive_text_is_refused(tmp_path):
    generator, used = np.random.default_rng(0), UsedExamples(tmp_path)
    first, second = (generator.bytes(50_000).hex() + 2 * generator.bytes(9001).hex() for _ in "12")
    (tmp_path / "text.txt").write_text(first)
    used.save_record("first", load_text(tmp_path, 64))
    (tmp_path / "text.txt").write_text(first[1:20_000] + second)
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(load_text(tmp_path, 64), "second")
