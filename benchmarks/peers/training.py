"""Trains a peer's clients with Mirelay's recipe, session, collections and CPU speeds.

`python -m benchmarks.peers.training INPUTS ADDRESS` serves one client. The process stays warm, so
that a peer which starts a process for each round does not import torch each time.
"""

import pickle
import sys
import time
from dataclasses import dataclass
from multiprocessing.connection import Listener
from pathlib import Path
from typing import NamedTuple

import numpy as np

from mirelay.simulation.baselines.runs import load_scenario_task
from mirelay.simulation.performance.hardware import draw_cpu_speed
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.compute.heap import retain_freed_memory
from mirelay.tasks.metric.blob import decode_metric
from mirelay.tasks.task import Dataset, Task
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validator.worker import fill_prefix_cache
from mirelay.weights.model_weights import Weights


@dataclass(frozen=True)
class PeerInputs:
    scenario: Scenario
    recipe: RecipeSettings
    weights: Weights
    collection_paths: list[Path]
    round_seconds: float
    client_count: int  # Of one round.
    metric_blob: bytes | None  # Of version 0.
    server_rate: float  # Scales the mean of a round's deltas.
    cache_path: Path  # Of the frozen layers' outputs.

    @property
    def max_round_count(self) -> int:
        return len(self.collection_paths) // self.client_count

    def create_weights(self, tensors: dict[str, np.ndarray]) -> Weights:
        """The peers transfer no frozen tensors."""
        return Weights.from_tensors(self.weights.manifest, self.weights.frozen | tensors)

    def share_cache(self, task: Task) -> None:
        if cache := getattr(task, "prefix_cache", None):
            cache.shared_path = self.cache_path
            cache.clear_entries()  # Closes the previous file.


class TrainedRound(NamedTuple):
    tensors: dict[str, np.ndarray]
    example_count: int
    duration_s: float  # At the collection's CPU speed.


class PeerTrainer:
    def __init__(self, inputs: PeerInputs) -> None:
        retain_freed_memory()
        self._inputs = inputs
        self._runner = ModelRunner(load_scenario_task(inputs.scenario, {}))
        task, blob = self._runner.task, inputs.metric_blob
        inputs.share_cache(task)
        self._metric = decode_metric(blob, inputs.weights.manifest) if blob else None
        self._collections: dict[int, Dataset] = {}
        dataset = task.load_dataset(inputs.collection_paths[0])
        select_training_backend(self._runner, inputs.weights, dataset)
        self._runner.evaluation_backend = self._runner.training_backend

    def prepare_collection(self, index: int) -> Dataset:
        """Compute the frozen layers off the clock, as a contributor does before its ticket."""
        if index not in self._collections:
            dataset = self._runner.task.load_dataset(self._inputs.collection_paths[index])
            fill_prefix_cache(self._runner, self._inputs.weights, dataset, np.arange(len(dataset)))
            self._collections[index] = dataset
        return self._collections[index]

    def train_collection(self, tensors: dict[str, np.ndarray], index: int) -> TrainedRound:
        """Stop at the round's time limit or at the epoch limit, whichever is first."""
        inputs, recipe, dataset = self._inputs, self._inputs.recipe, self.prepare_collection(index)
        parent = inputs.create_weights(tensors)
        indices = np.random.default_rng(index).permutation(len(dataset))
        speed, start_s, duration_s = draw_cpu_speed(inputs.scenario, index), time.thread_time(), 0.0
        with start_recipe_session(
            self._runner, recipe, parent, dataset, indices, seed=index, metric=self._metric
        ) as session:
            max_step_count = recipe.count_max_steps(len(dataset))
            while duration_s < inputs.round_seconds and session.step_count < max_step_count:
                run_recipe_step(session, recipe, index // inputs.client_count)
                duration_s = (time.thread_time() - start_s) / speed
            weights = session.take_snapshot()
        tensors = weights.omit_frozen().get_tensors()
        return TrainedRound(tensors, session.used_example_count, duration_s)


def serve_client(inputs: PeerInputs, address: str) -> None:
    trainer = PeerTrainer(inputs)
    for index in range(len(inputs.collection_paths)):
        trainer.prepare_collection(index)
    with Listener(address) as listener:
        while True:
            with listener.accept() as connection:
                tensors, index = connection.recv()
                start_s = time.monotonic()
                result = trainer.train_collection(tensors, index)
                time.sleep(max(0.0, start_s + result.duration_s - time.monotonic()))
                connection.send((result.tensors, result.example_count))


if __name__ == "__main__":
    serve_client(pickle.loads(Path(sys.argv[1]).read_bytes()), sys.argv[2])
