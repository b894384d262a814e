"""A small classification task, and calibrated chains that are built once per test process."""

import dataclasses
import functools
import math

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.recipe_fitting import fit_recipe
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.task import TrainingRecipe
from mirelay.validation.calibration import adapt_calibration
from mirelay.validation.calibrator import calibrate_gate
from mirelay.validation.gate import check_submission
from mirelay.validation.output_cache import HashedWeights, OutputCache
from mirelay.validation.score import score_turn
from mirelay.validation.warmup import CollectionSampler, WarmupTrainer
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset

STEP_COUNT = 24
BITS_PER_PARAMETER = 2.25
CLASS_COUNT = 8
FEATURE_COUNT = 32


class ClusterDataset:
    """Each class consists of 32 Gaussian clusters."""

    def __init__(self, seed, example_count):
        self._seed = seed
        centers = np.random.default_rng(0).normal(size=(32 * CLASS_COUNT, FEATURE_COUNT))
        generator = np.random.default_rng([seed, 1])
        clusters = generator.integers(len(centers), size=example_count)
        self._vectors = torch.from_numpy(generator.normal(centers[clusters], 0.5)).float()
        self.labels = clusters % CLASS_COUNT

    def __len__(self):
        return len(self.labels)

    def load_batch(self, indices):
        return {"vectors": self._vectors[indices], "labels": torch.from_numpy(self.labels[indices])}

    def get_groups(self, indices):
        return self.labels[indices]

    def compute_fingerprint(self):
        return f"{self._seed:x}"


class ClusterTask:
    """A plain cross-entropy, with no optional ability."""

    def __init__(self, learning_rate=0.003):
        optimizer = functools.partial(torch.optim.AdamW, lr=learning_rate, fused=True)
        self.recipe = TrainingRecipe(optimizer, batch_size=64, epoch_count=2)

    def create_model(self):
        return nn.Sequential(nn.Linear(FEATURE_COUNT, 256), nn.ReLU(), nn.Linear(256, CLASS_COUNT))

    def compute_losses(self, model, batch, generator):
        return functional.cross_entropy(model(batch["vectors"]), batch["labels"], reduction="none")


def run_calibration(task, dataset_type=ClusterDataset, **overrides):
    arguments = {
        "training_data": dataset_type(1, 8192),
        "secret_data": dataset_type(2, 1024),
        "turn_seconds": math.inf,
        "bits_per_parameter": BITS_PER_PARAMETER,
        "seed": 0,
        "step_count": STEP_COUNT,
    } | overrides
    runner = ModelRunner(task)
    recipe = fit_recipe(runner, arguments["training_data"], {}, seed=0)
    return runner, recipe, calibrate_gate(runner, recipe, **arguments)


def hash_weights(weights):
    return HashedWeights(weights.compute_hash(), weights)


class Chain:
    """Twelve skewed turns of uneven length. Tests must not append to it."""

    def __init__(self, task, dataset_type):
        self.runner, self.recipe, result = run_calibration(task, dataset_type)
        self.initial_calibration, self.warnings = result.calibration, result.warnings
        self.versions, self.findings = [result.weights], []
        self._dataset_type = dataset_type
        self.cache = self.create_cache()
        for seed, step_count in enumerate([STEP_COUNT, 4, STEP_COUNT // 2] * 4, start=100):
            child = self.train_child(seed, step_count)
            self.findings.append(self.check_child(child))
            self.versions.append(child)

    @property
    def head(self):
        return self.versions[-1]

    @property
    def calibration(self):
        return adapt_calibration(self.initial_calibration, self.recipe, len(self.versions) - 1)

    def create_cache(self):
        return OutputCache(self.runner, self._dataset_type(2, 1024), seed=0)

    def train_child(self, seed=3, step_count=STEP_COUNT, dataset=None, concentration=0.3):
        dataset, generator = dataset or self._dataset_type(seed, 8192), np.random.default_rng(seed)
        trainer = WarmupTrainer(
            self.runner,
            self.recipe,
            dataset,
            version=len(self.versions) - 1,
            bits_per_parameter=BITS_PER_PARAMETER,
            random_generator=generator,
        )
        size = step_count * self.recipe.batch_size // self.recipe.epoch_limit
        indices = CollectionSampler(dataset, generator).draw_collection(size, concentration)
        return trainer.train_turn(self.versions[-2:], indices, step_count)

    def add_delta(self, delta):
        parameters = (self.head.parameters + delta).astype(np.float32)
        return dataclasses.replace(self.head.copy(), parameters=parameters)

    def compute_delta(self, start, stop):
        return self.versions[stop].parameters - self.versions[start].parameters

    def check_child(self, child, check=check_submission, cache=None):
        versions = hash_weights(self.head), hash_weights(child)
        return check(cache or self.cache, self.calibration, *versions)

    def score_child(self, child, cache=None):
        cache, lineage = cache or self.cache, list(map(hash_weights, [*self.versions, child]))
        for version in lineage:
            cache.add_version(self.calibration, version)
        return score_turn(cache, self.calibration, [item.weights_hash for item in lineage])


@functools.cache
def get_chain(task_kind):
    if task_kind == "classifier":
        return Chain(ClusterTask(), ClusterDataset)
    return Chain(MaskedAutoencoderTask(), VectorDataset)
