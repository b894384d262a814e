import dataclasses
import math

import numpy as np
import pytest
import safetensors.torch
import torch

from mirelay.tasks.data.example_ids import count_shared_examples, list_example_ids
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.photos.options import PRESETS
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.snapshot import save_weights
from tests.tasks.photo_files import create_image, write_photos
from tests.tasks.training_steps import list_rate_factors, run_steps

OPTIONS = {"image_size": 16, "patch_size": 4, "batch_size": 8}
CLASS_OPTIONS = OPTIONS | {"patch_size": 8, "class_names": ["dark", "light"]}


@pytest.fixture(scope="module")
def masked_runner():
    return ModelRunner(load_task("masked-photos", OPTIONS))


@pytest.fixture(scope="module")
def class_runner():
    return ModelRunner(load_task("photo-classes", CLASS_OPTIONS))


def write_classes(directory, seeds):
    for name, offset in (("dark", 0), ("light", 128)):
        (directory / name).mkdir(parents=True)
        table = [value // 2 + offset for value in range(256)] * 3
        for seed in seeds:
            create_image(seed).point(table).save(directory / name / f"MARKER-{seed}.jpg")
    return directory


@pytest.mark.parametrize("runner_name", ["masked_runner", "class_runner"])
def test_turn_lowers_the_loss_on_other_photos(request, tmp_path, runner_name):
    runner = request.getfixturevalue(runner_name)
    training_data = runner.task.load_dataset(write_classes(tmp_path / "training", range(32)))
    test_data = runner.task.load_dataset(write_classes(tmp_path / "test", range(32, 48)))
    parent = runner.create_initial_weights(0)
    child = run_steps(runner, parent, training_data, np.arange(64), list_rate_factors(12))
    before, after = (runner.compute_mean_loss(weights, test_data) for weights in (parent, child))
    assert after < before


def test_memory_savings_do_not_change_the_trained_weights(tmp_path, monkeypatch):
    def compute_trained_hashes(is_optimizer_per_tensor):
        task = load_task("masked-photos", OPTIONS | {"preset": "micro"})
        task.recipe = dataclasses.replace(
            task.recipe, is_optimizer_per_tensor=is_optimizer_per_tensor
        )
        runner, dataset = ModelRunner(task), task.load_dataset(tmp_path)
        parent = runner.create_initial_weights(0)
        # The second turn would reveal a hook that the first one did not remove.
        return [
            run_steps(runner, parent, dataset, np.arange(8), list_rate_factors(3)).compute_hash()
            for _ in range(2)
        ]

    write_photos(tmp_path, range(8))
    expected_hashes = compute_trained_hashes(False)
    monkeypatch.setitem(PRESETS, "micro", PRESETS["micro"]._replace(max_stored_input_bytes=0))
    monkeypatch.setattr("mirelay.tasks.training.session._MIN_EARLY_UPDATE_SIZE", 1000)
    assert compute_trained_hashes(True) == expected_hashes


def test_flipping_labels_leaves_the_original_dataset_unchanged(class_runner, tmp_path):
    dataset = class_runner.task.load_dataset(write_classes(tmp_path, range(2)))
    flipped = class_runner.task.flip_labels(dataset).load_batch(np.arange(4))
    original = dataset.load_batch(np.arange(4))
    assert flipped["images"].equal(original["images"])
    assert flipped["labels"].equal(1 - original["labels"])


def test_presets_range_up_to_200_million_parameters():
    with torch.device("meta"):
        models = [load_task("masked-photos", {"preset": name}).create_model() for name in PRESETS]
    counts = [sum(parameter.numel() for parameter in model.parameters()) for model in models]
    assert [round(count / 1e6) for count in counts] == [0, 3, 6, 23, 91, 199]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"preset": "huge"}, "expected one of micro, mini, tiny"),
        ({"image_size": 20}, "multiple of patch_size=8"),
        ({"class_names": ["Cat", "cat"]}, "'Cat' and 'cat'"),
        ({"class_names": ["a/b", "c"]}, r"class_names\[0\]"),
        ({"classes": []}, "unknown field `classes`"),
    ],
)
def test_invalid_option_is_named(options, expected_message):
    with pytest.raises(TaskError, match=expected_message):
        load_task("photo-classes", CLASS_OPTIONS | options)


def test_ids_survive_additions_and_tag_edits(masked_runner, tmp_path):
    first = masked_runner.task.load_dataset(write_photos(tmp_path, range(4)))
    write_photos(tmp_path / "new", [3, 4])
    create_image(0).save(tmp_path / "0.jpg", comment="rated five stars")
    second = masked_runner.task.load_dataset(tmp_path)
    assert set(list_example_ids(first)) < set(list_example_ids(second))
    assert (len(second), count_shared_examples(first, second)) == (5, 4)


def test_pack_equals_its_directory_and_has_no_names(class_runner, masked_runner, tmp_path):
    task, pack_path = class_runner.task, tmp_path / "pack"
    task.pack_dataset(write_classes(tmp_path / "photos", range(3)), pack_path)
    directory, pack = task.load_dataset(tmp_path / "photos"), task.load_dataset(pack_path)
    assert pack.compute_fingerprint() == directory.compute_fingerprint()
    torch.testing.assert_close(pack.load_batch(np.arange(6)), directory.load_batch(np.arange(6)))
    content = pack_path.read_bytes()
    assert b"MARKER" not in content
    with pytest.raises(TaskError, match="expected a photo pack with"):
        masked_runner.task.load_dataset(pack_path)
    pack_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    assert task.load_dataset(pack_path).compute_fingerprint() != pack.compute_fingerprint()
    pack_path.write_bytes(content[:-1])
    with pytest.raises(TaskError, match="neither a directory of photo files nor a photo pack"):
        task.load_dataset(pack_path)


def test_classifier_starts_from_an_exported_masked_model(masked_runner, tmp_path, caplog):
    path, pretrained = tmp_path / "model.safetensors", masked_runner.create_initial_weights(1)
    save_weights(pretrained, path)
    assert load_checkpoint(masked_runner, path, 0).compute_hash() == pretrained.compute_hash()
    assert not caplog.text
    runner = ModelRunner(load_task("photo-classes", CLASS_OPTIONS | OPTIONS))
    tensors, expected = load_checkpoint(runner, path, 0).get_tensors(), pretrained.get_tensors()
    assert tensors.keys() - expected.keys() == {"head.weight", "head.bias"}
    assert all((tensors[name] == expected[name]).all() for name in tensors.keys() & expected.keys())
    assert "reinitialized" in caplog.text


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"norm.bias": None}, "norm.bias is missing"),
        ({"norm.bias": torch.zeros(3)}, r"norm.bias has shape \(3,\), expected \(192,\)"),
        ({"norm.bias": torch.full((192,), math.nan)}, "norm.bias contains NaN"),
        ({"pos_embed": torch.zeros(1, 4, 192)}, r"pos_embed has shape \(1, 4, 192\)"),
        ({"blocks.6.norm1.bias": torch.zeros(1)}, "blocks.6.norm1.bias is not in the model"),
    ],
)
def test_checkpoint_mismatch_names_the_tensor(class_runner, tmp_path, changes, expected_message):
    state = class_runner.task.create_model().bfloat16().state_dict() | changes
    tensors = {name: tensor for name, tensor in state.items() if tensor is not None}
    safetensors.torch.save_file(tensors, tmp_path / "model")
    with pytest.raises(TaskError, match=f"Mismatched tensors: 1, including: {expected_message}"):
        load_checkpoint(class_runner, tmp_path / "model", 0)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn])
def test_checkpoint_may_have_low_precision_and_one_name_of_a_tied_tensor(tmp_path, dtype):
    runner = ModelRunner(load_task("tests.tasks.example_tasks:MaskedAutoencoderTask", {}))
    tensors = runner.task.create_model().to(dtype).state_dict()
    del tensors["3.weight"]
    safetensors.torch.save_file(tensors, tmp_path / "model")
    loaded = load_checkpoint(runner, tmp_path / "model", 0).get_tensors()
    assert (loaded["3.weight"] == tensors["6.weight"].float().numpy()).all()
    torch.save(tensors, tmp_path / "model.pt")
    with pytest.raises(TaskError, match="as a safetensors file"):
        load_checkpoint(runner, tmp_path / "model.pt", 0)


def test_position_embeddings_of_another_image_size_are_resampled(class_runner, tmp_path):
    state = class_runner.task.create_model().state_dict()
    positions = state["pos_embed"] = torch.full((1, 1 + 14 * 14, 192), 5.0)
    positions[0, 1:, :2] = torch.cartesian_prod(*[torch.linspace(-1, 1, 14)] * 2)
    safetensors.torch.save_file(state, tmp_path / "model")
    loaded = load_checkpoint(class_runner, tmp_path / "model", 0).get_tensors()["pos_embed"]
    expected = [[5, 5], [-0.5, -0.5], [-0.5, 0.5], [0.5, -0.5], [0.5, 0.5]]
    np.testing.assert_allclose(loaded[0, :, :2], expected, atol=0.05)


def test_depth_overrides_the_preset():
    assert len(load_task("masked-photos", OPTIONS | {"depth": 1}).create_model().blocks) == 1


@torch.no_grad()
def test_untrained_classifier_attends_to_near_patches():
    torch.manual_seed(0)
    options = {"class_names": ["a", "b"], "depth": 1, "image_size": 32}
    model = load_task("photo-classes", options).create_model()
    block = model.blocks[0]
    queries, keys, _ = block.attn.qkv(block.norm1(model.pos_embed[0, 1:])).chunk(3, dim=1)
    first_row_scores = (keys[:4] @ queries[0]).tolist()
    assert first_row_scores == sorted(first_row_scores, reverse=True)
