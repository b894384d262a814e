"""The cache of frozen layers, with photo models and with a custom task's model."""

import os
import sys

import numpy as np
import pytest
import torch

from mirelay.contributor.cache_filling import CacheFiller
from mirelay.tasks.compute import backend_selection
from mirelay.tasks.photos.augmentation import select_views
from tests.support.tasks.backbones import LIBRARIES, load_inputs
from tests.support.tasks.prefix_cache import INPUTS, CachedModel
from tests.tasks.backbone_models import save_model
from tests.tasks.photo_files import create_image
from tests.tasks.sequence_models import predict_text, train_weights


def test_each_input_is_computed_once_until_a_buffer_changes():
    cached = CachedModel()
    assert cached.run_model(INPUTS[::2]) == (3, True)
    assert cached.run_model(INPUTS) == (3, True)
    assert cached.run_model(INPUTS.flip(0)) == (0, True)
    cached.weights.buffers["blocks.0.1.running_mean"] += 1
    assert cached.run_model(INPUTS) == (6, True)


def test_model_that_reads_an_earlier_block_is_not_cached():
    cached = CachedModel(has_skip_connection=True)
    assert [cached.run_model(INPUTS)[0] for _ in range(2)] == [6, 6]


def test_shared_file_serves_another_cache(tmp_path):
    first, second = CachedModel(), CachedModel()
    first.cache.shared_path = second.cache.shared_path = tmp_path / "entries"
    assert [item.run_model(INPUTS) for item in (first, second)] == [(6, True), (0, True)]


def test_full_disk_costs_only_time():
    cached, inputs = CachedModel(), torch.linspace(-1, 1, 16_000).view(-1, 4)
    cached.cache._get_connection().execute("PRAGMA max_page_count = 1")
    assert cached.run_model(inputs) == (4000, True)
    count, is_equal = cached.run_model(inputs)
    assert is_equal
    assert 0 < count < 4000


@pytest.mark.skipif(sys.platform != "linux", reason="It reads /proc.")
def test_entries_are_in_a_private_file_without_a_name():
    cached, previous_descriptors = CachedModel(), list_unlinked_files()
    cached.cache._add_entry(b"key", torch.ones(4 << 20))
    (status,) = (
        item for key, item in list_unlinked_files().items() if key not in previous_descriptors
    )
    assert status.st_size > 8 << 20
    assert status.st_mode & 0o077 == 0
    cached.cache.clear_entries()
    assert list_unlinked_files().keys() <= previous_descriptors.keys()


def list_unlinked_files():
    with os.scandir("/proc/self/fd") as entries:
        statuses = [entry.stat() for entry in entries if entry.is_file()]
    return {item.st_ino: item for item in statuses if item.st_nlink == 0}


@pytest.mark.parametrize("library", LIBRARIES)
def test_filled_photos_train_without_the_frozen_layers(tmp_path, monkeypatch, library):
    (tmp_path / "photos/blue").mkdir(parents=True)
    create_image(1).save(path := tmp_path / "photos/blue/photo.png")
    runner, weights, dataset = load_inputs(save_model(tmp_path / "model", library, "vit"))
    expected, filler = train_weights(runner, weights, dataset, 20), CacheFiller(runner)
    filler.clear_cache()
    assert [filler.cache_next_batch(weights, dataset, np.arange(2)) for _ in "ab"] == [True, False]
    monkeypatch.delattr("mirelay.tasks.pretrained.prefix_cache.compute_output")
    actual = train_weights(runner, weights, dataset, 20)
    losses = (runner.compute_mean_loss(item, dataset) for item in (actual, expected))
    np.testing.assert_allclose(*losses, atol=1e-3)
    assert predict_text(runner, actual, path).splitlines()[0].endswith("% blue")


def test_backends_are_compared_without_cache_misses(tmp_path, monkeypatch):
    runner, weights, dataset = load_inputs(save_model(tmp_path / "model", "transformers", "vit"))
    cache, practice = runner.task.prefix_cache, backend_selection._practice_evaluation

    def practice_with_fixed_times(*arguments):
        byte_count, (_, results) = cache.byte_count, practice(*arguments)
        return 100 if cache.byte_count > byte_count else 1 + arguments[-1].is_optimized, results

    monkeypatch.setattr(backend_selection, "_practice_evaluation", practice_with_fixed_times)
    backend_selection.select_evaluation_backend(runner, weights, dataset)
    assert not runner.evaluation_backend.is_optimized


def test_views_depend_only_on_the_photo():
    generator = torch.Generator().manual_seed(0)
    image = torch.randint(256, (1, 32, 32, 3), generator=generator, dtype=torch.uint8)
    views = select_views(image.expand(32, -1, -1, -1), 2, generator, is_strong=True).unique(dim=0)
    assert sorted(view.equal(image[0]) for view in views) == [False, True]


def test_directory_keeps_intact_entries_of_one_dataset(tmp_path):
    def count_computed_rows(dataset_hash):
        cached = CachedModel()
        cached.cache.open_directory(tmp_path / "cache", dataset_hash)
        count, is_correct = cached.run_model(INPUTS)
        cached.cache.clear_entries()
        assert is_correct
        return count

    assert [count_computed_rows(name) for name in "aaba"] == [6, 0, 6, 6]
    (tmp_path / "cache" / "a.sqlite").write_bytes(b"damaged" * 1000)
    assert [count_computed_rows("a") for _ in range(2)] == [6, 0]
