"""Times the gates and audits of real validator processes on photos, and reports their memory.

    python -m benchmarks.validator PHOTOS --preset large

PHOTOS has one directory per class. Turns, gates and audits run one after another, so each has all
cores of the machine. With `--overlap`, the next gate arrives while audits are still running.
"""

import argparse
import asyncio
import json
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import torch

from mirelay.operator.genesis.creation import create_initial_model
from mirelay.protocol.network import Role
from mirelay.protocol.records import TurnState
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.compute.thread_environment import create_thread_environment
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe_training import run_recipe_step, start_recipe_session
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validator.usage import load_usage
from mirelay.weights.segment import encode_turn
from tests.support.models import create_specification
from tests.support.networks import connect_network, run_cluster
from tests.validation.offline_chain import draw_collection

PHOTO_COUNTS = {"secret_data": 1024, "training_data": 2048, "private": 8192}


def split_photos(source, directory, generator):
    paths = iter(generator.permutation(sorted(source.glob("*/*.jpg"))))
    for name, count in PHOTO_COUNTS.items():
        for _, path in zip(range(count), paths, strict=False):
            (directory / name / path.parent.name).mkdir(parents=True, exist_ok=True)
            shutil.copy(path, directory / name / path.parent.name)
    return {name: directory / name for name in PHOTO_COUNTS}


async def wait_for_turn(client, turn_id, condition):
    while not condition(turn := await client.get_turn(turn_id)):  # noqa: ASYNC110
        await asyncio.sleep(0.01)
    return turn


async def measure_turns(network, parent, train_turn, arguments):
    contributor, client, gate_times_s = await network.add_contributor(), network.client, []
    voucher = network.operator.issue_voucher(100_000)
    await contributor.send_request(voucher.create_request(contributor.account_id))
    for _ in range(arguments.turn_count):
        turn = await contributor.start_turn()
        segments, child = await asyncio.to_thread(train_turn, parent, turn)
        result = segments, child.compute_hash()
        contributor.encode_delta = lambda _, result=result: asyncio.sleep(0, result)
        request = await contributor.upload_turn(turn)
        start_time = time.monotonic()
        await contributor.send_request(request)
        turn = await wait_for_turn(
            client, turn.turn_id, lambda turn: turn.state is not TurnState.SUBMITTED
        )
        gate_times_s.append(time.monotonic() - start_time)
        line = f"Turn {turn.turn_id} {turn.state} after {gate_times_s[-1]:.3f} s"
        if turn.version is not None:
            parent = child
            if not arguments.overlap:
                turn = await wait_for_turn(client, turn.turn_id, lambda turn: turn.audit)
                audit_s = time.monotonic() - start_time - gate_times_s[-1]
                line += f", audit {audit_s:.3f} s, reward {turn.reward}"
        print(line, flush=True)
    print("Gate p50, p95, maximum:", np.percentile(gate_times_s, [50, 95, 100]).round(3))
    print((await client.get_status()).evaluation)


async def run_benchmark(arguments, directory):
    generator = np.random.default_rng(arguments.seed)
    paths = split_photos(arguments.photos, directory, generator)
    class_names = sorted(path.name for path in paths["private"].iterdir())
    options = {"preset": arguments.preset, "class_names": class_names}
    runner = ModelRunner(task := load_task("photo-classes", options))
    dataset = task.load_dataset(paths.pop("private"))
    select_training_backend(runner, runner.create_initial_weights(0), dataset)

    def train_turn(parent, turn):
        indices = draw_collection(dataset, 256, 0.3, generator)
        with start_recipe_session(
            runner, recipe, parent, dataset, indices, seed=turn.turn_id
        ) as session:
            for _ in range(arguments.step_count):
                run_recipe_step(session, recipe, turn.parent_version)
            trained = session.get_live_weights()
        return encode_turn(parent, turn.parent_hash, turn.turn_id, trained, 2.25)

    with reserve_replicas(1) as replicas:
        specification = create_specification(
            directory,
            replicas,
            {"pipeline_depth": 4, "window_ms": 180_000},
            task="photo-classes",
            task_options=options,
            turn_seconds=arguments.turn_seconds,
            step_count=arguments.step_count,
            validator_count=arguments.validator_count,
            seed=arguments.seed,
            recipe=arguments.recipe,
            **paths,
        )
        model = create_initial_model(specification)
        recipe = model.recipe
        with run_cluster(specification, model, directory) as cluster:
            environment = create_thread_environment(torch.get_num_threads())
            for index in range(arguments.validator_count):
                cluster.start_node(Role.VALIDATOR, index, environment=environment)
            async with connect_network(cluster, directory, is_validator_scripted=False) as network:
                await measure_turns(network, model.weights, train_turn, arguments)
            for index in range(arguments.validator_count):
                print(load_usage(cluster.layout.get_data_directory(Role.VALIDATOR, index)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photos", type=Path)
    parser.add_argument("--preset", default="large")
    parser.add_argument("--turn-count", type=int, default=20)
    parser.add_argument("--turn-seconds", type=float, default=180)
    parser.add_argument("--step-count", type=int, default=12)
    parser.add_argument("--validator-count", type=int, default=3)
    parser.add_argument("--recipe", type=json.loads, default={}, help="Overrides, as JSON.")
    parser.add_argument("--overlap", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(run_benchmark(parser.parse_args(), Path(name)))


if __name__ == "__main__":
    main()
