"""Compares a device with the CPU: a session of the default recipe, a rebase, and the gate.

python -m benchmarks.accelerator cuda classification fine-tuning masked-photos text
"""

import os
import timeit

import click
import numpy as np

from benchmarks.step import WORKLOADS, load_workload
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.compute.backend_environment import DEVICE_VARIABLE
from mirelay.tasks.compute.backend_selection import (
    select_evaluation_backend,
    select_training_backend,
)
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from tests.validation.offline_chain import get_chain

STEP_COUNT = 3  # Before the rebase, and again after it.


def run_session(runner, weights, dataset, backend):
    """Return the delta, the rebase's largest error, and the shortest step in seconds."""
    runner.training_backend, recipe = backend, create_recipe(runner.task)
    indices = np.arange(len(dataset))
    with start_recipe_session(runner, recipe, weights, dataset, indices, seed=0) as session:

        def run_steps():
            return timeit.repeat(
                lambda: run_recipe_step(session, recipe, 0), number=1, repeat=STEP_COUNT
            )

        run_steps()
        head = session.take_snapshot()
        session.rebase(weights, head, recipe.rebase_alpha)
        expected = head.parameters + recipe.rebase_alpha * (head.parameters - weights.parameters)
        rebase_error = np.abs(session.take_snapshot().parameters - expected).max()
        step_s = min(run_steps())
        return session.get_live_weights().parameters - weights.parameters, rebase_error, step_s


def report_sessions(name, device):
    runner, weights, dataset = workload = load_workload(name)
    expected = None
    for backend in (Backend(), Backend(device), Backend(device, "bfloat16")):
        delta, rebase_error, step_s = run_session(*workload, backend)
        expected = delta if expected is None else expected
        delta_error = np.linalg.norm(delta - expected) / np.linalg.norm(expected)
        print(f"{name}, {backend}: {step_s=:.4f} {delta_error=:.2g} {rebase_error=:.2g}")
    select_training_backend(*workload)
    select_evaluation_backend(runner, weights, dataset, delta_norm=np.linalg.norm(expected))
    print(f"{name} trains on {runner.training_backend}, evaluates on {runner.evaluation_backend}")


def report_gate(task_kind):
    chain = get_chain(task_kind)
    child = chain.train_child()
    reversed_child = chain.add_delta(chain.head.parameters - child.parameters)
    print(
        f"{task_kind} gate on {chain.runner.evaluation_backend}:",
        f"{chain.findings.count(None)} of {len(chain.findings)} honest turns accepted;",
        f"score {chain.score_child(child)}; reversed delta {chain.check_child(reversed_child)}",
    )


@click.command(help=__doc__)
@click.argument("device")
@click.argument("names", nargs=-1, type=click.Choice(list(WORKLOADS)))
def run_benchmark(device, names):
    for name in names:
        report_sessions(name, device)
    os.environ[DEVICE_VARIABLE] = device
    for task_kind in ("classifier", "autoencoder"):
        report_gate(task_kind)


if __name__ == "__main__":
    run_benchmark()
