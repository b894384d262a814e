import numpy as np
import pytest
import torch

from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.task import TaskError
from tests.tasks.example_tasks import create_dataset

INDICES = np.arange(4000)


@pytest.fixture
def task():
    return load_task("synthetic-images", TINY_TASK_OPTIONS)


def test_example_depends_only_on_seed_and_index(task, tmp_path):
    indices = np.array([999_999_999, 3, 70])
    batch = create_dataset(task, tmp_path, 1, 10**9).load_batch(indices)
    reversed_batch = create_dataset(task, tmp_path, 1, 10**9).load_batch(indices[::-1])
    other_batch = create_dataset(task, tmp_path, 2, 10**9).load_batch(indices)
    for name in ("images", "labels"):
        torch.testing.assert_close(batch[name], reversed_batch[name].flip(0))
    assert not torch.allclose(batch["images"], other_batch["images"])


def test_groups_equal_labels_and_flipping_changes_all(task, tmp_path):
    dataset = create_dataset(task, tmp_path, 1, label_noise=0.5)
    labels = dataset.load_batch(INDICES)["labels"].numpy()
    assert (dataset.get_groups(INDICES) == labels).all()
    assert (task.flip_labels(dataset).get_groups(INDICES) != labels).all()


def test_label_options_set_skew_and_noise(task, tmp_path):
    uniform, skewed, noisy = (
        create_dataset(task, tmp_path, 1, **options).get_groups(INDICES)
        for options in ({}, {"label_concentration": 0.1}, {"label_noise": 0.2})
    )
    assert np.bincount(uniform).max() < 200 < 600 < np.bincount(skewed).max()
    assert (uniform != noisy).mean() == pytest.approx(0.2, abs=0.03)


def test_fingerprint_identifies_content(task, tmp_path):
    first, same, other = (create_dataset(task, tmp_path, seed) for seed in (1, 1, 2))
    assert first.compute_fingerprint() == same.compute_fingerprint() != other.compute_fingerprint()


def test_model_ignores_color_cast(task, tmp_path):
    images = create_dataset(task, tmp_path, 1).load_batch(INDICES[:8])["images"]
    model, cast = task.create_model(), torch.tensor([0.7, 1.0, 2.0])[:, None, None]
    torch.testing.assert_close(model(images * cast + cast), model(images), atol=0.01, rtol=0)


def test_description_may_have_byte_order_mark_and_crlf(task, tmp_path):
    expected = create_dataset(task, tmp_path, 1).compute_fingerprint()
    path = tmp_path / "dataset-1.json"
    path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b",", b",\r\n"))
    assert task.load_dataset(path).compute_fingerprint() == expected


@pytest.mark.parametrize("content", [None, b"", b"\xff", b'{"format_version": 2}'])
def test_unreadable_description_error_names_the_path(task, tmp_path, content):
    path = tmp_path / "shard.json"
    if content is not None:
        path.write_bytes(content)
    with pytest.raises(TaskError, match=r"shard\.json"):
        task.load_dataset(path)


def test_out_of_range_arguments_are_refused(task, tmp_path):
    with pytest.raises(TaskError, match=r"\$\.label_noise"):
        create_dataset(task, tmp_path, 1, label_noise=2.0)
    with pytest.raises(TaskError, match="has 10 examples"):
        create_dataset(task, tmp_path, 1, 10).load_batch(np.array([10]))
