"""The data, version 0 and the test scores that all arms of one workload and seed share."""

import functools
import math
import pickle

import numpy as np
import torch
from blake3 import blake3
from filelock import FileLock
from torch.nn import functional

from benchmarks.recipe_chain.workload import IGNORED_LABEL, compute_example_losses, load_workload
from mirelay.operator.initial_training import InitialTrainer
from mirelay.simulation.data.settings import DatasetSettings
from mirelay.simulation.data.split import split_dataset
from mirelay.tasks.backend import Backend
from mirelay.tasks.recipe_fitting import fit_recipe
from mirelay.tasks.runner import ModelRunner
from mirelay.tasks.skewed_collections import split_into_collections
from mirelay.validation.calibrator import calibrate_gate

CONCENTRATION = 0.3
NARROW_INTERVAL, NARROW_SIZE, NARROW_CLASS_SIZE = 10, 120, 114
TYPICAL_TURN_EXAMPLE_COUNT = 750  # Today's limits allow for four times as many.
MAX_INITIAL_STEP_COUNT = 1000
HEAD_PENALTY = 3.0  # On the squared norm of the weights, relative to the sum of the losses.


class Experiment:
    def __init__(self, directory, job, precision):
        self.directory, self.job, self.backend = directory, job, Backend(precision=precision)
        self.task, self.dataset = load_workload(directory / f"{job.workload}.pt")
        self.runner = ModelRunner(self.task)
        self.runner.training_backend = self.runner.evaluation_backend = self.backend
        settings = DatasetSettings(
            training_example_count=1024,
            secret_example_count=job.secret_example_count,
            test_example_count=len(self.dataset) // 10,
            cheater_example_count=len(self.dataset) // 15,
            size_exponent=1.8,
        )
        split = split_dataset(self.dataset, settings, job.seed)
        self.test_data, self.secret_data, self.training_data, self.cheater_data = map(
            self.dataset.select_examples, (split.test, split.secret, split.training, split.cheater)
        )
        self.training_indices = split.training
        self.collections = self._skew_collections(split.collections)[: job.max_collection_count]
        self.pretrained = self.runner.create_initial_weights(job.seed)

    def _skew_collections(self, collections):
        """Every tenth collection has 95% of its examples from one class or source."""
        generator = np.random.default_rng(self.job.seed)
        indices, narrow = generator.permutation(np.concatenate(collections)), []
        sizes = np.array([len(item) for item in collections[:-1]])  # The last is a remainder.
        sizes[NARROW_INTERVAL // 2 :: NARROW_INTERVAL] = NARROW_SIZE - NARROW_CLASS_SIZE
        for index in range(len(sizes)):
            sources = self.dataset.get_sources(indices)
            source = generator.choice(np.flatnonzero(np.bincount(sources) >= NARROW_SIZE))
            members = np.flatnonzero(sources == source)[: NARROW_CLASS_SIZE * is_narrow(index)]
            narrow.append(indices[members])
            indices = np.delete(indices, members)
        sizes = sizes[sizes.cumsum() <= len(indices)]
        mixed = split_into_collections(
            self.dataset, indices[: sizes.sum()], sizes, CONCENTRATION, generator
        )
        return [
            generator.permutation(np.concatenate(pair)) for pair in zip(narrow, mixed, strict=False)
        ]

    def _load_cached(self, key, compute_value):
        name = blake3(repr((self.job.workload, self.job.seed, len(self.secret_data), key)).encode())
        path = self.directory / f"{name.hexdigest(8)}.cache"
        with FileLock(path.with_suffix(".lock")):
            if not path.exists():
                path.write_bytes(pickle.dumps(compute_value()))
            return pickle.loads(path.read_bytes())

    def fit_old_recipe(self, overrides):
        arguments = self.runner, self.training_data, overrides
        return self._load_cached(
            ("recipe", overrides),
            lambda: fit_recipe(*arguments, seed=self.job.seed, pretrained_weights=self.pretrained),
        )

    def calibrate_old_gate(self, runner, recipe):
        """The new recipe needs a fitted head, so its warm-up gets examples that the head lacks."""
        job, weights, training_data = self.job, self.pretrained, self.training_data
        key = ["calibration", recipe, job.depth, job.bits_per_parameter]
        if job.recipe is None:
            pool = np.random.default_rng(job.seed).permutation(np.concatenate(self.collections))
            weights, training_data = self.initial_weights, self.dataset.select_examples(pool[:4096])
            key += [job.start, runner.rate, job.direction, job.prior_count, job.metric, len(pool)]
        calibrate = functools.partial(
            calibrate_gate,
            runner,
            recipe,
            training_data=training_data,
            secret_data=self.secret_data,
            turn_seconds=math.inf,
            bits_per_parameter=job.bits_per_parameter,
            seed=job.seed,
            pipeline_depth=job.depth,
            step_count=recipe.count_max_steps(TYPICAL_TURN_EXAMPLE_COUNT),
            initial_weights=weights,
        )
        return self._load_cached(key, lambda: calibrate().calibration)

    @functools.cached_property
    def initial_weights(self):
        train = self._train_like_init if self.job.start == "init" else self._fit_head
        weights = self.pretrained.copy()
        weights.parameters[:] = self._load_cached(self.job.start, lambda: train().parameters)
        return weights

    def _train_like_init(self):
        recipe, indices = self.fit_old_recipe({}), np.arange(len(self.training_data))
        trainer = InitialTrainer(self.runner, recipe, self.training_data, self.secret_data)
        return trainer.train_weights(
            self.pretrained, indices, MAX_INITIAL_STEP_COUNT, lambda _: None
        )[0]

    def _fit_head(self):
        """Fit a logistic regression. A language model keeps its pretrained head."""
        weights = self.pretrained.copy()
        if not self.task.is_classifier:
            return weights
        features = self._map_examples(
            weights,
            self.training_data,
            lambda model, batch: model.compute_features(batch["views"][:, 0]),
        ).float()
        tensors = weights.get_tensors()
        tensors["head.bias"][:] = 0
        head = torch.from_numpy(tensors["head.weight"]).zero_().requires_grad_()
        optimizer = torch.optim.LBFGS([head], max_iter=100, line_search_fn="strong_wolfe")

        def compute_objective():
            optimizer.zero_grad()
            objective = functional.cross_entropy(features @ head.T, self.training_data.labels)
            objective += HEAD_PENALTY * head.square().sum() / len(features)
            objective.backward()
            return objective

        optimizer.step(compute_objective)
        return weights

    def _map_examples(self, weights, dataset, function):
        batches = self.runner.load_batches(dataset, np.arange(len(dataset)))
        return torch.cat(self.runner.map_batches(weights, batches, function))

    def score_weights(self, weights):
        """Return the loss, the accuracy and a classifier's recalls on the test set."""

        def score_batch(model, batch):
            logits = model(batch["views"][:, 0])
            is_correct = (logits.argmax(dim=-1) == batch["labels"]).view(len(logits), -1)
            return torch.stack(
                [compute_example_losses(logits, batch["labels"]), is_correct.sum(1)], 1
            )

        losses, hit_counts = self._map_examples(weights, self.test_data, score_batch).T
        labels = self.test_data.labels
        accuracy = 100 * hit_counts.sum() / (labels != IGNORED_LABEL).sum()
        result = {"loss": float(losses.mean()), "accuracy": float(accuracy)}
        if self.task.is_classifier:
            result["recalls"] = (100 * labels.bincount(hit_counts) / labels.bincount()).tolist()
        return result


def is_narrow(collection_index):
    return collection_index % NARROW_INTERVAL == NARROW_INTERVAL // 2
