"""Shrinks any scenario file by the same limits, and gives it generated data."""

import tomllib

import safetensors.torch
import tomli_w
import torch

from benchmarks.real_tuning import merge_tables
from mirelay.protocol.config_files import load_config
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.smoke import datasets
from tests.smoke.datasets import ROOT_DIRECTORY
from tests.tasks import backbone_models, sequence_models

SCENARIO_PATHS = sorted(
    path.relative_to(ROOT_DIRECTORY).as_posix()
    for path in ROOT_DIRECTORY.glob("scenarios/**/*.toml")
)
TURN_COUNT = 4
_INITIAL_TRAINING_SECONDS = 12  # Six turns. After more, a tiny model has nothing to learn.

# The maximum of a key, in whichever table a file has it.
_LIMITS = {
    "replica_count": 3,
    "validator_count": 2,
    "turn_count": TURN_COUNT,
    "step_count": 16,
    "min_step_seconds": 0.01,
    "initial_training_seconds": _INITIAL_TRAINING_SECONDS,
    **dict.fromkeys(("thread_count", "validator_thread_count", "scoring_thread_count"), 1),
    "calibration_thread_count": 1,
    "scoring_interval": 3,
    "registered_count": 30,
    "online_count": 8,
    "download_count": 2,
    **dict.fromkeys(("reads_per_second", "writes_per_second"), 5),
    "count": 1,  # Of a series of faults.
    **dict.fromkeys(("at_seconds", "interval_seconds"), 0.5),
    **dict.fromkeys(("duration_seconds", "min_duration_seconds", "max_duration_seconds"), 1),
}
_OVERRIDES = {
    "turn_count": TURN_COUNT,
    "turn_seconds": 2,
    "step_count": 16,
    "population": {"honest_count": 2},
    "parameters": {"window_ms": 2000},
}
_DATASET_OVERRIDES = {
    "test_example_count": 128,
    "cheater_example_count": 512,
    "collection_count": 10,
    "min_collection_size": 256,
    "max_collection_size": 300,
}
_TEXT_OVERRIDES = {  # A turn of this task needs 1,024 examples.
    "task": {"options": {"width": 32, "depth": 1}},
    "dataset": dict.fromkeys(
        ("cheater_example_count", "min_collection_size", "max_collection_size"), 1024
    ),
}
_PHOTO_OVERRIDES = {
    "task": {"options": {"preset": "micro", "depth": 1, "image_size": 32, "patch_size": 8}}
}
# By built-in task or module: the function that writes its dataset, and further overrides.
_TASKS = {
    "synthetic-images": (None, {"task": {"options": dict(TINY_TASK_OPTIONS)}}),
    "photo-classes": (datasets.write_photo_dataset, _PHOTO_OVERRIDES),
    "masked-photos": (datasets.write_textured_dataset, _PHOTO_OVERRIDES),
    "next-byte": (datasets.write_text_dataset, _TEXT_OVERRIDES),
    "colorizer_task": (datasets.write_photo_dataset, {}),
    "resnet_task": (datasets.write_photo_dataset, {}),
    "fashion_tasks": (datasets.write_idx_dataset, {}),
}
_PRETRAINED_PATHS = ("scenarios/real/fine-tuning.toml",)


def _apply_limits(value, key=None):
    if isinstance(value, dict):
        return {name: _apply_limits(item, name) for name, item in value.items()}
    if isinstance(value, list):
        return [_apply_limits(item) for item in value]
    return min(value, _LIMITS[key]) if key in _LIMITS else value


def _save_speech_model(directory):
    """With a window of one second, the encoder is 30 times as fast."""
    transformers = backbone_models.import_library("transformers")
    sequence_models.save_speech_model(directory)
    transformers.WhisperForConditionalGeneration.from_pretrained(
        directory, max_source_positions=50, ignore_mismatched_sizes=True
    ).save_pretrained(directory)
    processor = transformers.WhisperProcessor.from_pretrained(directory)
    processor.feature_extractor = transformers.WhisperFeatureExtractor(chunk_length=1)
    processor.save_pretrained(directory)


def _shrink_split_scenario(table, path, overrides):
    task_name, directory = table["task"]["name"], path.with_name("model")
    torch.manual_seed(0)
    if task_name == "photo-classes":
        backbone_models.save_model(directory, "transformers", "vit")
    else:
        (sequence_models.save_chat_model if task_name == "chat" else _save_speech_model)(directory)
    table["task"]["options"] = {"language": "en"} if task_name == "speech" else {}
    table["dataset"]["initial_training_seconds"] = _INITIAL_TRAINING_SECONDS
    if table["dataset"].get("is_split"):
        data_path = datasets.write_split_dataset(task_name, path.with_name("data"))
    else:
        data_path = datasets.write_photo_dataset()
        table["dataset"] |= _DATASET_OVERRIDES | {"secret_example_count": 1024}
    path.write_text(tomli_w.dumps(merge_tables(merge_tables(table, _OVERRIDES), overrides)))
    return [path, "--data", data_path, "--checkpoint", directory]


def shrink_scenario(path, directory, **overrides):
    """Write the small scenario. Return its path, then any `--data` and `--checkpoint` options."""
    task = load_config(ROOT_DIRECTORY / path, Scenario).task
    table = _apply_limits(tomllib.loads((ROOT_DIRECTORY / path).read_text()))
    if task.pretrained_model:
        return _shrink_split_scenario(table, directory / path.rpartition("/")[2], overrides)
    write_dataset, task_overrides = _TASKS[task.name.partition(":")[0]]
    for key in ("machines", "remote_replicas"):  # tests/end_to_end covers further machines.
        table.pop(key, None)
    dataset_overrides = {"dataset": _DATASET_OVERRIDES} if write_dataset else {}
    for layer in (_OVERRIDES, dataset_overrides, task_overrides, overrides):
        table = merge_tables(table, layer)
    arguments = [directory / path.rpartition("/")[2]]
    arguments[0].write_text(tomli_w.dumps(table))
    if write_dataset:
        arguments += ["--data", write_dataset()]
    if path in _PRETRAINED_PATHS:
        arguments += ["--checkpoint", directory / "backbone.safetensors"]
        torch.manual_seed(0)
        model = load_task(task.name, table["task"]["options"]).create_model()
        safetensors.torch.save_file(model.state_dict(), arguments[-1])
    return arguments
