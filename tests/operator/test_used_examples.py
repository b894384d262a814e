"""Examples that are equal by chance do not count as reused."""

from collections import UserDict, UserList

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from mirelay.operator.genesis.creation import check_network, create_initial_model
from mirelay.operator.secret_data.used_examples import UsedExamples, require_disjoint_datasets
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.text.dataset import load_text
from tests.operator.regression_network import write_regression_specification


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


@pytest.mark.parametrize("new_duplicate_count", [0, 100])
def test_copied_rows_do_not_hide_reuse(tmp_path, new_duplicate_count):
    used = UsedExamples(tmp_path)
    used.save_record("first", IntegerDataset([*range(3500), *range(500)]))
    values = [*range(3125, 4625), *range(4000, 4000 + new_duplicate_count)]
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(IntegerDataset(values), "second")


@pytest.mark.slow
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


def test_shifted_part_of_repetitive_text_is_refused(tmp_path):
    generator, used = np.random.default_rng(0), UsedExamples(tmp_path)
    first, second = (generator.bytes(50_000).hex() + 2 * generator.bytes(9001).hex() for _ in "12")
    (tmp_path / "text.txt").write_text(first)
    used.save_record("first", load_text(tmp_path, 64))
    (tmp_path / "text.txt").write_text(first[1:20_000] + second)
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(load_text(tmp_path, 64), "second")


def write_word_files(directory, generator, file_count, prefix=""):
    """Write text whose phrases follow Zipf's law, so that short sequences are equal by chance."""
    vocabulary = np.random.default_rng(0)
    phrases = [vocabulary.bytes(size).hex() + " " for size in vocabulary.integers(4, 16, 100_000)]
    directory.mkdir(exist_ok=True)
    for index in range(file_count):
        ranks = generator.zipf(1.1, 200) % len(phrases)
        (directory / f"{prefix}{index}.txt").write_text("".join(phrases[rank] for rank in ranks))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("sequence_length", "first_line"),
    [
        (16, ""),
        (64, "A new line\n"),
        (16, "A new line\n"),
    ],
)
def test_reused_files_are_refused_and_chance_matches_are_not(tmp_path, sequence_length, first_line):
    generator, used = np.random.default_rng(1), UsedExamples(tmp_path)
    write_word_files(first := tmp_path / "first", generator, 100)
    write_word_files(second := tmp_path / "second", generator, 50)
    for path in first.iterdir():  # Repeats within a file raise the estimate of chance matches.
        path.write_text(path.read_text() + 4 * (generator.bytes(150).hex() + " "))
    used.save_record("first", load_text(first, sequence_length))
    used.require_unused(load_text(second, sequence_length), "second")
    for index in range(3):
        (second / f"old-{index}.txt").write_text(first_line + (first / f"{index}.txt").read_text())
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(load_text(second, sequence_length), "second")


@pytest.mark.parametrize("check_specification", [check_network, create_initial_model])
def test_init_refuses_secret_text_that_is_shifted_training_text(tmp_path, check_specification):
    text = np.random.default_rng(0).bytes(300_000).hex()
    for name, content in (("training", text), ("secret", "A new line\n" + text[:100_000])):
        (tmp_path / name).mkdir()
        (tmp_path / name / "text.txt").write_text(content)
    specification = replace(
        write_regression_specification(tmp_path, ""),
        task="next-byte",
        task_file=None,
        training_data=tmp_path / "training",
        secret_data=tmp_path / "secret",
    )
    with pytest.raises(ConfigError, match="of secret_data is also in training_data"):
        check_specification(specification)


def test_overlap_of_datasets_without_ids_is_refused():
    training_data = IntegerDataset(range(4000))
    require_disjoint_datasets(training_data, IntegerDataset(range(4000, 5024)))
    with pytest.raises(ConfigError, match="also in training_data"):
        require_disjoint_datasets(training_data, IntegerDataset(range(3900, 4924)))


def create_wide_tensor(values):
    return torch.sparse_coo_tensor(
        values[None], torch.ones(len(values)), [2**40], check_invariants=True
    )


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    "convert_values",
    [
        torch.Tensor.to_sparse,
        create_wide_tensor,
        lambda values: values[None].to_sparse_csr(),
        lambda values: torch.nested.nested_tensor([values], layout=torch.jagged),
        lambda values: torch.nested.nested_tensor([values]),
        lambda values: torch.quantize_per_tensor(values.float(), 1, 0, torch.qint32),
        lambda values: values.float().to_mkldnn(),
        lambda values: torch.masked.masked_tensor(values, values >= 0),
        lambda values: values.to(torch.complex32),
        lambda values: UserDict(values=values),
        lambda values: UserList([values, values.repeat(2)]),
    ],
    ids=[
        "coo",
        "wide",
        "csr",
        "jagged",
        "nested",
        "quantized",
        "mkldnn",
        "masked",
        "complex32",
        "mapping",
        "sequence",
    ],
)
def test_sparse_examples_are_recognized(tmp_path, convert_values):
    class SparseDataset(IntegerDataset):
        def load_batch(self, indices):
            return {"values": convert_values(super().load_batch(indices)["values"])}

    used = UsedExamples(tmp_path)
    used.save_record("first", SparseDataset(range(200)))
    used.require_unused(SparseDataset(range(200, 400)), "second")
    with pytest.raises(ConfigError, match="already used"):
        used.require_unused(SparseDataset(range(100, 300)), "second")


def test_large_dataset_without_ids_cannot_be_reused(tmp_path):
    used = UsedExamples(tmp_path)
    used.save_record("first", IntegerDataset(range(5_000_000)))
    for start in range(0, 8192, 1024):
        with pytest.raises(ConfigError, match="already used"):
            used.require_unused(IntegerDataset(range(start, start + 1024)), "second")
    used.require_unused(IntegerDataset(range(-1024, 0)), "second")


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="F1907: only a sample is hashed"
)
def test_dataset_of_a_billion_examples_without_ids_cannot_be_reused(tmp_path):
    class RangeDataset:
        def __len__(self):
            return 10**9

        def load_batch(self, indices):
            return {"values": torch.tensor(indices)}

    used = UsedExamples(tmp_path)
    used.save_record("first", RangeDataset())
    for start in range(0, 8192, 1024):
        with pytest.raises(ConfigError, match="already used"):
            used.require_unused(IntegerDataset(range(start, start + 1024)), "second")
