"""A partly trained classifier with its metric."""

import numpy as np

from benchmarks.recipe_chain.library.metric import MetricSettings, measure_metric
from benchmarks.recipe_chain.library.optimizer import create_preconditioned_training
from mirelay.tasks.runner import ModelRunner
from tests.validation.offline_chain import ClusterDataset, ClusterTask


class ClusterModel:
    def __init__(self):
        self.runner = runner = ModelRunner(ClusterTask())
        self.dataset, indices = ClusterDataset(1, 1024), np.arange(1024)
        arguments = runner.create_initial_weights(0), ClusterDataset(0, 1024), indices
        self.parent = runner.train_turn(
            *arguments, step_count=48, time_limit_s=np.inf, seed=0
        ).weights
        self.metric = measure_metric(runner, self.parent, self.dataset, indices, MetricSettings())

    def train_child(self, dataset, indices, *, rate=0.3, direction="natural", loss_factor=1):
        """Run one step on all of `indices`."""
        compute_losses, create_optimizer = create_preconditioned_training(
            self.metric,
            lambda *arguments: loss_factor * self.runner.task.compute_losses(*arguments),
            rate=rate,
            direction=direction,
            backend=self.runner.training_backend,
        )
        with self.runner.start_session(
            self.parent,
            dataset,
            indices,
            seed=0,
            batch_size=len(indices),
            compute_losses=compute_losses,
            create_optimizer=create_optimizer,
            is_optimizer_per_tensor=False,
        ) as session:
            session.run_step()
            return session.get_live_weights()
