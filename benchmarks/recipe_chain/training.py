"""Trains turns and pooled baselines of both recipes in the product's `TrainingSession`."""

import dataclasses
import math

import numpy as np
import torch
from msgspec.structs import replace

from benchmarks.recipe_chain.library.logits import add_label_offset
from benchmarks.recipe_chain.library.metric import measure_metric
from benchmarks.recipe_chain.library.optimizer import create_preconditioned_training
from benchmarks.recipe_chain.workload import load_workload
from mirelay.tasks.recipe import RecipeSettings
from mirelay.tasks.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.runner import ModelRunner

DECAY_VERSION_COUNT = 20
MAX_METRIC_EXAMPLE_COUNT = 1024
POOLED_WARMUP_SHARE = 0.05


class PreconditionedRunner(ModelRunner):
    """Gives every session the new recipe, so that the product's cheaters train with it too."""

    def __init__(self, experiment):
        super().__init__(experiment.task)
        self.training_backend = self.evaluation_backend = experiment.backend
        self._experiment, job = experiment, experiment.job
        self.metric, self.rate = None, job.rate
        self.recipe = RecipeSettings(
            optimizer="task",
            batch_size=job.batch_size,
            warmup_step_count=1,
            decay_version_count=1 << 30,  # `rate` has the schedule.
            rebase_alpha=1 - 1 / job.depth,
        )

    def refresh_metric(self, weights, dataset=None):
        experiment, job = self._experiment, self._experiment.job
        dataset = dataset or experiment.training_data
        indices = np.arange(min(len(dataset), MAX_METRIC_EXAMPLE_COUNT))
        if job.metric_source not in ("operator", "local"):
            _, foreign = load_workload(experiment.directory / f"{job.metric_source}.pt")
            sample = np.random.default_rng(0).permutation(len(foreign))[indices]
            dataset = sample_labels(self, weights, foreign.select_examples(sample))
        self.metric = measure_metric(self, weights, dataset, indices, job.metric)

    def start_session(self, parent, dataset, indices, **options):
        job, compute_losses = self._experiment.job, options["compute_losses"]
        if self.task.is_classifier and job.mode == "relay":
            counts = (
                labels.bincount(minlength=self.task.class_count).tolist()
                for labels in (dataset.labels[indices], self._experiment.training_data.labels)
            )
            compute_losses = add_label_offset(compute_losses, *counts, job.prior_count)
        options["compute_losses"], options["create_optimizer"] = create_preconditioned_training(
            self.metric,
            compute_losses,
            rate=self.rate,
            direction=job.direction,
            backend=self.training_backend,
        )
        options["is_optimizer_per_tensor"] = False
        return super().start_session(parent, dataset, indices, **options)


def sample_labels(runner, weights, dataset, seed=0):
    """Return `dataset` with labels that are drawn from the model's predictions."""
    generator = torch.Generator().manual_seed(seed)

    def sample_batch(model, batch):
        probabilities = model(batch["views"][:, 0]).float().softmax(dim=-1)
        labels = probabilities.flatten(0, -2).multinomial(1, generator=generator)
        return labels.view(probabilities.shape[:-1])

    batches = runner.load_batches(dataset, np.arange(len(dataset)))
    return dataclasses.replace(
        dataset, labels=torch.cat(runner.map_batches(weights, batches, sample_batch))
    )


def compute_rate_factor(job, version):
    """The divisor accounts for the unpublished work of the pipeline's other members."""
    age = version + DECAY_VERSION_COUNT
    return (age / DECAY_VERSION_COUNT) ** -job.decay_power / (1 + 3 * (job.depth - 1) / age)


def train_turn(runner, recipe, versions, head_version, dataset, indices):
    """Spread the steps evenly over `versions`. The last step is on the last version."""
    if isinstance(runner, PreconditionedRunner):  # Its batches are equal, and read every example.
        step_count = math.ceil(len(indices) / recipe.batch_size)
        recipe = replace(recipe, batch_size=math.ceil(len(indices) / step_count))
    else:
        step_count = recipe.count_max_steps(len(indices))
    schedule = (np.arange(1, step_count + 1) * len(versions) - 1) // step_count
    current, seed = schedule[0], int(indices[0])
    with start_recipe_session(
        runner, recipe, versions[current], dataset, indices, seed=seed
    ) as session:
        for step_version in schedule:
            for index in range(current, step_version):
                session.rebase(versions[index], versions[index + 1], recipe.rebase_alpha)
            current = step_version
            run_recipe_step(session, recipe, head_version)
        return session.get_live_weights()


def train_pooled(experiment):
    """Train on shuffled examples with a linear warm-up and decay, and no correction for skew."""
    job, weights = experiment.job, experiment.initial_weights
    collections = experiment.collections if job.mode == "pooled" else []
    indices = np.concatenate([experiment.training_indices, *collections])
    indices = np.random.default_rng(job.seed).permutation(indices)
    if job.recipe is None:
        recipe = (runner := PreconditionedRunner(experiment)).recipe
    else:
        runner = experiment.runner
        recipe = experiment.fit_old_recipe(job.recipe | {"label_counts": []})
    step_count = job.epoch_count * len(indices) // recipe.batch_size
    steps = np.arange(step_count)
    factors = np.minimum((steps + 1) / (POOLED_WARMUP_SHARE * step_count), 1 - steps / step_count)
    generator = np.random.default_rng(job.seed)
    order = np.concatenate([generator.permutation(indices) for _ in range(job.epoch_count)])
    # The new optimizer has no state, so each stage can start a session with a new metric.
    boundaries = [step_count // share for share in (48, 12, 3)] if job.recipe is None else []
    for stage in filter(len, np.split(steps, boundaries)):
        if job.recipe is None:
            runner.refresh_metric(weights)
        unread = order[stage[0] * recipe.batch_size :]
        with start_recipe_session(
            runner, recipe, weights, experiment.dataset, unread, seed=int(stage[0])
        ) as session:
            for step in stage:
                session.run_step(float(factors[step]))
            weights = session.get_live_weights()
    return weights
