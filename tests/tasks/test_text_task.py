import math

import numpy as np
import pytest
import safetensors.numpy
import torch

from mirelay.tasks.data.example_ids import count_shared_examples
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from tests.tasks.training_steps import list_rate_factors, run_steps

OPTIONS = {"sequence_length": 16, "width": 32, "depth": 1, "batch_size": 8, "learning_rate": 0.02}


@pytest.fixture(scope="module")
def task():
    return load_task("next-byte", OPTIONS)


def write_lines(path, numbers, **options):
    """Each line is one sequence of 16 bytes. Return the file's directory."""
    path.parent.mkdir(parents=True, exist_ok=True)
    text = "".join(f"café line {number:04}\n" for number in numbers)
    path.write_text(text, **{"encoding": "utf-8"} | options)
    return path.parent


def read_sources(dataset):
    indices = np.arange(len(dataset))
    numbers = [int(bytes(row[-5:].tolist())) for row in dataset.load_batch(indices)["sequences"]]
    return dict(zip(numbers, dataset.get_sources(indices).tolist(), strict=True))


def test_turn_lowers_the_loss_on_other_text(task, tmp_path):
    training_data = task.load_dataset(write_lines(tmp_path / "a" / "a.txt", range(0, 64, 2)))
    test_data = task.load_dataset(write_lines(tmp_path / "b" / "b.txt", range(1, 64, 2)))
    runner = ModelRunner(task)
    parent = runner.create_initial_weights(0)
    child = run_steps(runner, parent, training_data, np.arange(32), list_rate_factors(20))
    before, after = (runner.compute_mean_loss(weights, test_data) for weights in (parent, child))
    assert after < before / 2


def test_prediction_depends_only_on_preceding_bytes(task):
    sequences = torch.zeros(2, 16, dtype=torch.uint8)
    sequences[1, 5] = 1
    first, second = task.create_model()(sequences)
    assert first.isclose(second, atol=1e-5).all(dim=1).tolist() == [True] * 6 + [False] * 10


def test_losses_and_accuracy_of_known_logits(task):
    def model(sequences):
        logits = torch.zeros(*sequences.shape, 256)
        logits[:, :, 7] = math.log(255)  # A probability of 1/2.
        return logits

    batch = {"sequences": torch.tensor([[7, 7], [7, 8]], dtype=torch.uint8)}
    expected = torch.tensor([math.log(2), math.log(2 * 510) / 2])
    losses, metrics = task.compute_metrics(model, batch, None)
    for actual in (task.compute_losses(model, batch, None), losses):
        torch.testing.assert_close(actual, expected)
    assert metrics["accuracy"].tolist() == [1, 0.5]


@pytest.mark.parametrize("newline", ["\r\n", "\r"])
def test_byte_order_mark_and_line_endings_do_not_change_the_examples(task, tmp_path, newline):
    clean = write_lines(tmp_path / "clean" / "a.txt", range(4))
    other = write_lines(
        tmp_path / "other" / "B.MD", range(4), encoding="utf-8-sig", newline=newline
    )
    assert len({task.load_dataset(path).compute_fingerprint() for path in (clean, other)}) == 1


def test_copies_count_once_and_ids_survive_additions(task, tmp_path):
    write_lines(tmp_path / "letters" / "a.txt", [0, 1])
    first = task.load_dataset(tmp_path)
    write_lines(tmp_path / "letters" / "a.txt", [0, 1, 2])
    write_lines(tmp_path / "letters" / "old" / "b.rst", [3])
    write_lines(tmp_path / "notes.md", [1, 4])
    for excluded_name in (".hidden.txt", ".Trash/a.txt", "passwords.csv"):
        write_lines(tmp_path / excluded_name, [9])
    second = task.load_dataset(tmp_path)
    assert read_sources(second) == {0: 0, 1: 0, 2: 0, 3: 0, 4: 1}
    assert (len(second), count_shared_examples(first, second)) == (5, 2)


def test_pack_equals_its_directory_and_has_no_names(task, tmp_path):
    directory, pack_path = write_lines(tmp_path / "text" / "MARKER.txt", [0]), tmp_path / "pack"
    write_lines(directory / "second.txt", [1])
    task.pack_dataset(directory, pack_path)
    pack = task.load_dataset(pack_path)
    assert pack.compute_fingerprint() == task.load_dataset(directory).compute_fingerprint()
    assert read_sources(pack) == {0: 0, 1: 1}
    assert b"MARKER" not in pack_path.read_bytes()
    with pytest.raises(TaskError, match=r"expected uint8 sequences of shape \(N, 64\)"):
        load_task("next-byte", {}).load_dataset(pack_path)
    safetensors.numpy.save_file({"weights": np.zeros(1)}, pack_path)
    with pytest.raises(TaskError, match="expected a text pack"):
        task.load_dataset(pack_path)


def test_unusable_input_names_the_cause(task, tmp_path, monkeypatch):
    path = tmp_path / "a.txt"
    with pytest.raises(TaskError, match="does not exist"):
        task.load_dataset(path)
    path.write_text("too short")
    with pytest.raises(TaskError, match=r"no text file .* at least sequence_length=16"):
        task.load_dataset(tmp_path)
    with pytest.raises(TaskError, match="neither a directory of text files nor a text pack"):
        task.load_dataset(path)
    with pytest.raises(TaskError, match=r"a\.txt as UTF-8"):
        task.load_dataset(write_lines(path, [0], encoding="utf-16"))
    monkeypatch.setattr("mirelay.tasks.text.dataset.MAX_TEXT_BYTES", 31)
    assert len(task.load_dataset(write_lines(path, [0]))) == 1
    with pytest.raises(TaskError, match=r"b\.txt, the text files exceed 31 bytes"):
        task.load_dataset(write_lines(tmp_path / "b.txt", [1]))
