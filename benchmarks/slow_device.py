"""Measures the turns of a slow device in a network that creates one version each second.

python -m benchmarks.slow_device DIRECTORY --link 25/5

The device is `mirelay check` and `mirelay contribute` on one core, behind a shaped link. The model
has 25M parameters, and a step has the operations of two blocks of DINOv2-large on 32 photos. Three
replicas are real. The validator and the other accounts are scripted, and always ready.
"""

import asyncio
import contextlib
import json
import os
import sys
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.scripted_turns import ScriptedAuthor, accept_all_turns
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import upload_segment
from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.operator.genesis.model import InitialModel
from mirelay.protocol import commands
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.simulation.performance.hardware import BYTES_PER_MBIT, LinkProfile
from mirelay.simulation.performance.shaping import AccessLink
from mirelay.simulation.progress import wait_for_version
from mirelay.tasks.metric.blob import encode_metric
from mirelay.tasks.metric.measurement import measure_metric
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.recipe import create_recipe
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.public_limits import GateLimits
from mirelay.weights.segment import create_child, encode_turn, link_segments
from tests.support.models import create_specification
from tests.support.networks import connect_network, run_cluster

TASK_OPTIONS = {"image_size": 32, "hidden_size": 3200, "batch_size": 1024}
STEP_COUNT, FAST_ACCOUNT_COUNT, FIRST_VERSION = 4, 48, 24
INTERVAL_S, ROUND_TRIP_S, BITS_PER_PARAMETER = 1.0, 0.06, 0.63
PARAMETERS = {
    "pipeline_depth": 16,
    "centibits_per_parameter": round(100 * BITS_PER_PARAMETER),
    "lease_ms": 8000,
    "turn_timeout_ms": 60_000,
    "window_ms": 5000,
}


def create_model(task, data_path):
    runner = ModelRunner(task)
    weights = runner.create_initial_weights(0)
    metric = measure_metric(runner, weights, task.load_dataset(data_path), np.arange(256))
    settings = {
        "optimizer": "whitened-muon",
        "learning_rate": 0.1,
        "update_example_count": STEP_COUNT * TASK_OPTIONS["batch_size"],
    }
    limits = GateLimits(
        step_count=STEP_COUNT,
        max_step_count=STEP_COUNT,
        reference_norm=1e9,
        min_norm=0,
        max_norm=1e9,
        euclidean_norm=1,
        max_buffer_changes={},
    )
    recipe = create_recipe(task, settings)
    return InitialModel(weights, recipe, limits, "5" * 64, metric_blob=encode_metric(metric))


class FastChain:
    """What the scripted accounts share: one delta, the head, and the time of the last upload."""

    def __init__(self, network, weights):
        trained = weights.copy()
        trained.parameters += 1e-6 * np.random.default_rng(0).normal(size=len(weights.parameters))
        self.segments = encode_turn(weights, "0" * 64, 1, trained, BITS_PER_PARAMETER)[0]
        self.synchronizer = WeightsSynchronizer(
            network.client, network.directory / "weights", cache_size=3
        )
        self.submission_s = 0.0


class FastAuthor(ScriptedAuthor):
    def __init__(self, client, key, chain):
        super().__init__(client, key, lambda *head: asyncio.sleep(0))
        self._chain = chain

    async def _submit_delta(self, turn_id):
        chain, client, (version, parent_hash, _) = self._chain, self._client, self._head
        chain.synchronizer.add_record(self._reply.head)
        parent = await chain.synchronizer.get_weights(version)
        (segment,) = link_segments(parent.manifest, parent_hash, turn_id, chain.segments)
        child = await asyncio.to_thread(
            create_child, parent, [segment], parent_hash=parent_hash, turn_id=turn_id
        )
        child_hash = await asyncio.to_thread(child.compute_hash)
        chain.synchronizer.add_weights(child_hash, child)
        blob = await upload_segment(client, self._key, turn_id, version, segment)
        await asyncio.sleep(chain.submission_s + INTERVAL_S - time.monotonic())
        chain.submission_s = time.monotonic()
        request = commands.SubmitTurn(turn_id, version, parent_hash, (blob,), child_hash)
        await client.submit_request(self._key, request)


async def run_fast_account(network, chain):
    account = await network.add_contributor()
    while True:
        if await account.try_request(commands.JoinQueue()) is None:
            await FastAuthor(account.client, account.key, chain).take_turn()
        await asyncio.sleep(INTERVAL_S)


async def run_command(core_id, state, *arguments):
    process = await asyncio.create_subprocess_exec(
        *("taskset", "-c", str(core_id), sys.executable, "-m", "mirelay", *arguments, "--json"),
        f"--directory={state.path}",
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        return (await process.communicate())[0]
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def measure_device(network, link_text, core_id, data_path, duration_s):
    client, directory = network.client, network.directory / f"device-{core_id}"
    down, up = (BYTES_PER_MBIT * float(item) for item in link_text.split("/"))
    link, state = AccessLink(LinkProfile(down, up, ROUND_TRIP_S)), StateDirectory(directory)
    invite = replace(network.invite, urls=await link.start_proxies(network.invite.urls))
    await join_network(state, invite, network.operator.issue_voucher(10_000))
    await wait_for_version(client, FIRST_VERSION)
    # The check has its own directory, so that the device starts without a snapshot.
    await join_network(check_state := StateDirectory(directory.with_suffix(".check")), invite, None)
    report = json.loads(await run_command(core_id, check_state, "check", data_path))
    start = await client.get_status()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s):
            await run_command(core_id, state, "contribute", data_path, "--allow-battery")
    await link.close()
    end, account = await client.get_status(), await client.get_account(state.load_key().public_key)
    turns = [await client.get_turn(turn_id) for turn_id in account.turn_ids]
    accepted = [turn for turn in turns if turn.version]
    handoffs_s = []
    for turn in accepted:
        previous = (await client.get_turn(turn.submission.previous_turn_id)).submission
        handoffs_s.append((turn.submission.time_ms - previous.time_ms) / 1000)
    return {
        "link": link_text,
        "check": {item["topic"]: [item["verdict"], item["detail"]] for item in report["findings"]},
        "versions_per_s": 1000 * (end.version - start.version) / (end.time_ms - start.time_ms),
        "first_assignment_s": (turns[0].assigned_ms - start.time_ms) / 1000 if turns else None,
        "turns": Counter("accepted" if turn.version else turn.state.value for turn in turns),
        "turns_per_fast_account": (end.version - start.version) / FAST_ACCOUNT_COUNT,
        "upload_bytes": [
            sum(blob.size_bytes for blob in turn.submission.segments) for turn in accepted
        ],
        "handoffs_s": handoffs_s,  # From the previous submission.
    }


async def measure_devices(cluster, directory, weights, links, core_ids, data_path, duration_s):
    async with connect_network(cluster, directory) as network:
        await network.validator.stop_polling()
        chain = FastChain(network, weights)

        async def report_devices():
            arguments = data_path, duration_s
            pairs = zip(links, core_ids, strict=True)
            for result in await asyncio.gather(
                *(measure_device(network, *pair, *arguments) for pair in pairs)
            ):
                click.echo(json.dumps(result))

        await run_until_first_exit(
            report_devices(),
            accept_all_turns(network.validator.client, network.validator.key),
            *(run_fast_account(network, chain) for _ in range(FAST_ACCOUNT_COUNT)),
        )


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--link", "links", multiple=True, default=["25/5"], help="One device, in Mbit/s.")
@click.option("--duration", "duration_s", default=300.0, help="Of `contribute`, in seconds.")
def main(directory, links, duration_s):
    core_ids = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, core_ids[len(links) :] or core_ids)
    (directory := directory.absolute()).mkdir()
    task, data_path = load_task("synthetic-images", TASK_OPTIONS), directory / "data.json"
    task.write_synthetic_dataset(data_path, seed=0, example_count=200_000)
    model = create_model(task, data_path)
    with reserve_replicas(3) as replicas:
        specification = create_specification(
            directory,
            replicas,
            PARAMETERS,
            task="synthetic-images",
            task_options=TASK_OPTIONS,
            turn_seconds=INTERVAL_S * PARAMETERS["pipeline_depth"],
            pool_funding=10**6,
        )
        with run_cluster(specification, model, directory) as cluster:
            arguments = links, core_ids[: len(links)], str(data_path), duration_s
            asyncio.run(measure_devices(cluster, directory, model.weights, *arguments))


if __name__ == "__main__":
    main()
