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
from mirelay.tasks.training.recipe import RecipeSettings
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights


@dataclass(frozen=True)
class PeerInputs:
    scenario: Scenario
    recipe: RecipeSettings
    weights: Weights
    collection_paths: list[Path]
    round_seconds: float
    client_count: int  # Of one round.

    @property
    def max_round_count(self) -> int:
        return len(self.collection_paths) // self.client_count


class TrainedRound(NamedTuple):
    tensors: dict[str, np.ndarray]
    example_count: int
    duration_s: float  # At the collection's CPU speed.


class PeerTrainer:
    def __init__(self, inputs: PeerInputs) -> None:
        retain_freed_memory()
        self._inputs = inputs
        self._runner = ModelRunner(load_scenario_task(inputs.scenario, {}))
        self._collections = list(map(self._runner.task.load_dataset, inputs.collection_paths))
        select_training_backend(self._runner, inputs.weights, self._collections[0])

    def train_collection(self, tensors: dict[str, np.ndarray], index: int) -> TrainedRound:
        """Stop at the round's time limit or at the epoch limit, whichever is first."""
        inputs, recipe, dataset = self._inputs, self._inputs.recipe, self._collections[index]
        parent = Weights.from_tensors(self._runner.manifest, tensors)
        indices = np.random.default_rng(index).permutation(len(dataset))
        speed, start_s, duration_s = draw_cpu_speed(inputs.scenario, index), time.thread_time(), 0.0
        with start_recipe_session(
            self._runner, recipe, parent, dataset, indices, seed=index
        ) as session:
            max_step_count = recipe.count_max_steps(len(dataset))
            while duration_s < inputs.round_seconds and session.step_count < max_step_count:
                run_recipe_step(session, recipe, index // inputs.client_count)
                duration_s = (time.thread_time() - start_s) / speed
            weights = session.take_snapshot()
        return TrainedRound(weights.get_tensors(), session.used_example_count, duration_s)


def serve_client(trainer: PeerTrainer, address: str) -> None:
    with Listener(address) as listener:
        while True:
            with listener.accept() as connection:
                tensors, index = connection.recv()
                start_s = time.monotonic()
                result = trainer.train_collection(tensors, index)
                time.sleep(max(0.0, start_s + result.duration_s - time.monotonic()))
                connection.send((result.tensors, result.example_count))


if __name__ == "__main__":
    serve_client(PeerTrainer(pickle.loads(Path(sys.argv[1]).read_bytes())), sys.argv[2])
