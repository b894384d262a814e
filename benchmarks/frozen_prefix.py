"""Compares training steps of `chat` or `speech` with a plain loop that trains the same layers.

python benchmarks/frozen_prefix.py network.toml float32|bfloat16
"""

import sys
import time
from pathlib import Path

import numpy as np
import torch
import transformers

from mirelay.operator.initial_model import load_model
from mirelay.operator.specification import NetworkSpecification
from mirelay.operator.staged_inputs import stage_inputs
from mirelay.protocol.config_files import load_config
from mirelay.tasks.backend import Backend
from mirelay.tasks.heap import retain_freed_memory
from mirelay.tasks.recipe import create_recipe
from mirelay.tasks.recipe_training import start_recipe_session

STEP_COUNT, ROUND_COUNT = 6, 3


def create_plain_step(task, dataset, indices, precision):
    auto_class = getattr(transformers, task.auto_class_name)
    model = auto_class.from_pretrained(task.backbone.name, dtype=torch.float32)
    model.requires_grad_(False)
    for name in task.trainable_modules:
        model.get_submodule(name).requires_grad_(True)
    parameters = [item for item in model.parameters() if item.requires_grad]
    optimizer = torch.optim.AdamW(parameters, 1e-4, fused=True)
    extractor = transformers.WhisperFeatureExtractor()

    def run_step(index):
        batch = dataset.load_batch(indices.reshape(STEP_COUNT, -1)[index])
        tokens = batch["tokens"].long()
        labels = tokens.where(batch["is_target"], -100)
        inputs = {"input_ids": tokens, "labels": labels}
        if task.name == "speech":
            samples = list(batch["samples"].numpy() / 32768)
            inputs = dict(extractor(samples, sampling_rate=16_000, return_tensors="pt"))
            inputs |= {"decoder_input_ids": tokens[:, :-1], "labels": labels[:, 1:]}
        with torch.autocast("cpu", enabled=precision == "bfloat16"):
            loss = model(**inputs, use_cache=False).loss
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()

    return run_step


def measure_step_seconds(run_step):
    run_step(0)
    start_time = time.perf_counter()
    for index in range(1, STEP_COUNT):
        run_step(index)
    return (time.perf_counter() - start_time) / (STEP_COUNT - 1)


def compare_loops(specification, precision):
    runner, weights = load_model(specification)
    runner.training_backend = runner.evaluation_backend = Backend(precision=precision)
    task, recipe = runner.task, create_recipe(runner.task)
    dataset = task.load_dataset(specification.training_data)
    indices = np.arange(STEP_COUNT * recipe.batch_size)
    run_plain_step = create_plain_step(task, dataset, indices, precision)

    def measure_session():
        with start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as session:
            return measure_step_seconds(lambda _: session.run_step())

    for _ in range(ROUND_COUNT):
        task.prefix_cache.clear_entries()
        seconds = {"plain": measure_step_seconds(run_plain_step), "uncached": measure_session()}
        runner.compute_losses(weights, dataset, indices)
        seconds["cached"] = measure_session()
        rates = (f"{name} {recipe.batch_size / value:.1f}" for name, value in seconds.items())
        print("Examples per second:", ", ".join(rates), flush=True)


if __name__ == "__main__":
    retain_freed_memory()
    with stage_inputs(load_config(Path(sys.argv[1]), NetworkSpecification)) as staged:
        compare_loops(staged, sys.argv[2])
