"""Compares a pretrained task's training steps with a plain loop that trains the same layers.

python benchmarks/frozen_prefix.py chat HuggingFaceTB/SmolLM2-135M-Instruct training.jsonl
"""

import argparse
import itertools
import json
import os
import pkgutil
import tempfile
import time
from pathlib import Path

import numpy as np
import torch
import transformers

from mirelay.tasks.compute.backend_environment import AUTOMATIC, PRECISION_VARIABLE
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.pretrained.sources import ModelSource, download_model
from mirelay.tasks.pretrained.tuning import configure_tuning
from mirelay.tasks.registry import MODEL_IMPORTERS, load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import start_recipe_session
from mirelay.tasks.training.runner import ModelRunner


def create_plain_inputs(batch):
    if "images" in batch:
        pixels = batch["images"].permute(0, 3, 1, 2) / 127.5 - 1
        return {"pixel_values": pixels, "labels": batch["labels"]}
    tokens = batch["tokens"].long()
    labels = tokens.where(batch["is_target"], -100)
    if not batch["samples"].numel():
        return {"input_ids": tokens, "labels": labels, "use_cache": False}
    features = transformers.WhisperFeatureExtractor()(
        list(batch["samples"].numpy() / 32768), sampling_rate=16_000, return_tensors="pt"
    )
    return dict(features, decoder_input_ids=tokens[:, :-1], labels=labels[:, 1:], use_cache=False)


def create_plain_step(task, directory, batches, precision):
    """Its inputs are prepared in advance, as by a data loader on another core."""
    if hasattr(task, "class_names"):
        model = transformers.AutoModelForImageClassification.from_pretrained(
            directory, num_labels=len(task.class_names), ignore_mismatched_sizes=True
        )
    else:
        model = getattr(transformers, task.auto_class_name).from_pretrained(directory)
    model = configure_tuning(
        model.float(), task.trainable_modules, task.lora_rank, trains_head=task.trains_head
    )
    parameters = [item for item in model.parameters() if item.requires_grad]
    optimizer = torch.optim.AdamW(parameters, 1e-4, fused=True)
    inputs = itertools.cycle(list(map(create_plain_inputs, batches)))

    def run_step():
        with torch.autocast("cpu", enabled=precision == "bfloat16"):
            loss = model(**next(inputs)).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()

    return run_step


def measure_step_seconds(loops, step_count):
    """The loops alternate after each step, so that all meet the same load. The first is untimed."""
    seconds = dict.fromkeys(loops, 0)
    for index in range(step_count):
        for name, run_step in loops.items():
            start_time = time.perf_counter()
            run_step()
            seconds[name] += bool(index) * (time.perf_counter() - start_time) / (step_count - 1)
    return seconds


def import_task(arguments, checkpoint):
    name, data = arguments.model, arguments.data
    source = ModelSource(Path(name), "local") if Path(name).is_dir() else download_model(name)
    options = arguments.task_options
    if arguments.task == "photo-classes":
        options["class_names"] = sorted(path.name for path in data.iterdir())
    import_model = pkgutil.resolve_name(MODEL_IMPORTERS[arguments.task])
    options = import_model(source, options, checkpoint, 0, data)
    runner = ModelRunner(load_task(arguments.task, options))
    return source, runner, load_checkpoint(runner, checkpoint, 0), runner.task.load_dataset(data)


def compare_loops(arguments, source, runner, weights, dataset):
    task, step_count = runner.task, arguments.step_count
    recipe = create_recipe(task, {"optimizer": "adamw", "learning_rate": 1e-4})
    indices = np.random.default_rng(0).permutation(len(dataset))[: step_count * recipe.batch_size]
    batches = map(dataset.load_batch, indices.reshape(step_count, recipe.batch_size))
    run_plain_step = create_plain_step(task, source.directory, batches, arguments.precision)

    os.environ[PRECISION_VARIABLE] = "float32" if arguments.precision == "float32" else AUTOMATIC
    select_training_backend(runner, weights, dataset)
    print("Backend:", runner.training_backend)
    for _ in range(arguments.round_count):
        task.prefix_cache.clear_entries()
        with (
            start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as first,
            start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as second,
        ):
            loops = {"plain": run_plain_step, "uncached": first.run_step, "cached": second.run_step}
            seconds = measure_step_seconds(loops, step_count)
        rates = (f"{name} {recipe.batch_size / value:.1f}" for name, value in seconds.items())
        print("Examples per second:", ", ".join(rates), flush=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=MODEL_IMPORTERS)
    parser.add_argument("model", help="A name on the hub, or a directory.")
    parser.add_argument("data", type=Path)
    parser.add_argument("--task-options", type=json.loads, default={})
    parser.add_argument("--precision", choices=("float32", "bfloat16"), default="bfloat16")
    parser.add_argument("--step-count", type=int, default=6)
    parser.add_argument("--round-count", type=int, default=3)
    return parser.parse_args()


if __name__ == "__main__":
    retain_freed_memory()
    with tempfile.TemporaryDirectory() as directory_name:
        parsed = parse_arguments()
        compare_loops(parsed, *import_task(parsed, Path(directory_name, "checkpoint")))
