"""A small classification task, and gated chains that are built once per test process."""

import copy
import dataclasses
import functools

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.recipe_fitting import fit_recipe
from mirelay.tasks.training.recipe_training import train_recipe_turn
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.gate import Acceptance, draw_sample, find_severe_harm, judge_child
from mirelay.validation.public_checks import check_public_limits, measure_delta
from mirelay.validation.public_limits import adapt_limits
from mirelay.validation.recent_copies import COPY_VERSION_COUNT, CopyDetector
from mirelay.validation.references import measure_limits
from mirelay.validation.secret_gradient import (
    GRADIENT_INTERVAL,
    compute_secret_gradient,
)
from mirelay.weights.average import RunningAverage
from mirelay.weights.segment import encode_turn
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
        self.clusters = clusters = generator.integers(len(centers), size=example_count)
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


def draw_collection(dataset, size, concentration, generator):
    """The shares of the classes follow a Dirichlet distribution. With 0, there is one class."""
    if not hasattr(dataset, "get_groups"):
        return generator.permutation(len(dataset))[:size]
    labels = dataset.get_groups(np.arange(len(dataset)))
    if concentration == 0:
        return np.flatnonzero(labels == generator.choice(labels))[:size]
    rates = (generator.dirichlet([concentration] * (labels.max() + 1)) + 1e-12)[labels]
    return generator.permutation(np.argsort(generator.exponential(1 / rates))[:size])


def train_version_0(task, dataset_type=ClusterDataset, **overrides):
    """Return the runner, the recipe, the weights, the metric and the limits."""
    runner, training_data, secret_data = (
        ModelRunner(task),
        dataset_type(1, 8192),
        dataset_type(2, 1024),
    )
    recipe = fit_recipe(runner, training_data, overrides, seed=0)
    weights = runner.create_initial_weights(0)
    for indices in np.split(np.arange(4096), 8):
        weights = train_recipe_turn(
            runner, recipe, [weights], 0, training_data, indices, metric=None
        )
    metric = measure_metric(runner, weights, secret_data, np.arange(1024))
    generator = np.random.default_rng(0)
    limits = measure_limits(
        runner, recipe, metric, weights, 0, secret_data, generator, step_count=STEP_COUNT
    )
    return runner, recipe, weights, metric, limits


class Chain:
    """Twelve skewed turns of uneven length. Tests may change only the result of `copy_chain`."""

    def __init__(self, task, dataset_type):
        self.runner, self.recipe, weights, self.metric, self.limits = train_version_0(
            task, dataset_type
        )
        self.versions, self.secret_data = [weights], dataset_type(2, 1024)
        self._dataset_type = dataset_type
        self.refresh_gate()
        self.findings = []
        for seed, step_count in enumerate([STEP_COUNT, 4, STEP_COUNT // 2] * 4, start=100):
            self.findings.append(self.check_child(child := self.train_child(seed, step_count)))
            self.append_version(child)

    @property
    def head(self):
        return self.versions[-1]

    def copy_chain(self):
        return copy.copy(self)

    def append_version(self, child):
        self.versions = [*self.versions, child]
        self.limits = adapt_limits(self.limits, self.recipe, len(self.versions) - 1)
        if len(self.versions) % GRADIENT_INTERVAL == 1:
            self.refresh_gate()

    def refresh_gate(self):
        generator = np.random.default_rng(version := len(self.versions) - 1)
        arguments = self.runner, self.recipe, self.metric, self.head, version, self.secret_data
        self.limits = measure_limits(*arguments, generator, step_count=STEP_COUNT)
        average = RunningAverage(self.versions[0].copy())
        for weights in self.versions[1:]:
            average.add_weights(weights)
        self.gradient = compute_secret_gradient(
            self.runner, average.weights, self.secret_data, generator
        )

    def train_child(self, seed=3, step_count=STEP_COUNT, dataset=None, concentration=0.3):
        dataset, generator = dataset or self._dataset_type(seed, 8192), np.random.default_rng(seed)
        size = step_count * self.recipe.batch_size // self.recipe.epoch_limit
        indices = draw_collection(dataset, size, concentration, generator)
        arguments = self.runner, self.recipe, self.versions[-2:], len(self.versions) - 1
        return self.apply_codec(
            train_recipe_turn(*arguments, dataset, indices, metric=self.metric, seed=seed)
        )

    def apply_codec(self, trained):
        return encode_turn(self.head, "0" * 64, 1, trained, BITS_PER_PARAMETER)[1]

    def add_delta(self, delta):
        parameters = (self.head.parameters + delta).astype(np.float32)
        return dataclasses.replace(self.head.copy(), parameters=parameters)

    def compute_delta(self, start, stop):
        return self.versions[stop].parameters - self.versions[start].parameters

    def measure_child(self, child):
        """Return the last arguments of most checks."""
        return self.head, child, measure_delta(self.metric, self.head, child)

    def run_self_check(self, child):
        norm = self.metric.compute_delta_norm(self.head, child)
        return check_public_limits(self.limits, self.head, child, norm)

    def judge_child(self, child, refusal_count=0, seed=0):
        generator = np.random.default_rng([len(self.versions), seed])
        detector = CopyDetector(len(child.parameters), generator)
        ancestors = [*map(detector.sample_weights, self.versions[-COPY_VERSION_COUNT:])]
        sample = draw_sample(self.runner, self.secret_data, self.limits, self.head, generator)
        delta = self.measure_child(child)[2]
        is_copy = np.isfinite(delta.norm) and detector.is_copy(
            ancestors, child, self.limits.min_copy_cosines[0]
        )
        options = {"is_copy": is_copy, "refusal_count": refusal_count}
        return judge_child(self.limits, sample, child, delta, self.gradient, **options)

    def check_child(self, child, refusal_count=0, seed=0):
        """Return the gate's finding, or None if it accepts `child` at any scale."""
        verdict = self.judge_child(child, refusal_count, seed)
        return None if isinstance(verdict, Acceptance) else verdict

    def submit_children(self, children):
        """Append what the gate accepts, and return each scale in percent, or 0."""
        percents, refusal_count = [], 0
        for seed, child in enumerate(children):
            verdict = self.judge_child(child, refusal_count, seed)
            if is_accepted := isinstance(verdict, Acceptance):
                self.append_version(verdict.version)
            percents.append(verdict.scale_percent if is_accepted else 0)
            refusal_count = 0 if is_accepted else refusal_count + 1
        return percents

    def challenge_child(self, child):
        return find_severe_harm(self.runner, self.secret_data, self.limits, self.head, child)


@functools.cache
def get_chain(task_kind):
    if task_kind == "classifier":
        return Chain(ClusterTask(), ClusterDataset)
    return Chain(MaskedAutoencoderTask(), VectorDataset)
