"""What a version and its newcomer cost the replicas and the archiver: CPU, disk and egress.

Usage: `python -m benchmarks.storage_costs DIRECTORY [--second-store OTHER_DISK]`, on Linux.
Author and validator are scripted. A newcomer is the real synchronizer with a limited downlink,
until it holds the head or its parent. DIRECTORY keeps the encoded turns for the next run.
"""

import argparse
import asyncio
import itertools
import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import psutil
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.network_client import ByteRange, NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.transfers import upload_segment
from mirelay.protocol import commands
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.weights.model_weights import Weights
from mirelay.weights.segment import encode_turn
from tests.support.models import create_specification, create_stub_model
from tests.support.networks import NetworkSession, connect_network, run_cluster

_CENTIBITS_PER_PARAMETER = 64
_DOWNLINK_BYTES_PER_S = 12_500_000


def encode_turns(weights: Weights, count: int, directory: Path) -> list[str]:
    """Write the segment of each turn, and return the weights hash of each version."""
    if not (path := directory / "hashes.json").exists():
        directory.mkdir(parents=True, exist_ok=True)
        noise = np.random.default_rng(1).standard_normal(len(weights.parameters), np.float32) / 100
        hashes = [weights.compute_hash()]
        for turn_id in range(1, count + 1):
            trained, bits = weights.copy(), _CENTIBITS_PER_PARAMETER / 100
            trained.parameters += np.roll(noise, turn_id)
            (segment,), weights = encode_turn(weights, hashes[-1], turn_id, trained, bits)
            (directory / str(turn_id)).write_bytes(segment)
            hashes.append(weights.compute_hash())
        path.write_text(json.dumps(hashes))
    return list(json.loads(path.read_text()))


def sample_usage(pid: int) -> np.ndarray:
    """Return the CPU seconds and the written megabytes of a process and its children."""
    processes = [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]
    rows = [(sum(item.cpu_times()[:2]), item.io_counters().write_bytes / 1e6) for item in processes]
    return np.array(np.sum(rows, axis=0))


async def join_network(network: NetworkSession, byte_counts: Counter[str]) -> float:
    start_s = time.monotonic()
    async with NetworkClient(network.invite, timeout_s=120) as client:
        client.link.downlink.max_bytes_per_s = _DOWNLINK_BYTES_PER_S
        get_byte_range = client.get_byte_range

        async def count_bytes(*arguments: Any, **keywords: Any) -> ByteRange:
            chunk = await get_byte_range(*arguments, **keywords)
            byte_counts["replicas"] += len(chunk.data)
            return chunk

        with (
            patch.object(client, "get_byte_range", count_bytes),
            tempfile.TemporaryDirectory(dir=network.directory) as name,
        ):
            synchronizer, version = WeightsSynchronizer(client, Path(name)), -2
            while (head := (await client.get_head()).version) > version + 1:
                await synchronizer.get_weights(version := head)
        byte_counts["all"] += client.link.downlink.total_bytes
    return time.monotonic() - start_s


async def start_archiver(network: NetworkSession, second_store: Path, stack: AsyncExitStack) -> int:
    arguments: list[object] = []
    for parent in (network.directory, second_store):
        store, app = stack.enter_context(tempfile.TemporaryDirectory(dir=parent)), web.Application()
        app.router.add_static("/", store)
        server = await stack.enter_async_context(TestServer(app, host="127.0.0.1"))
        arguments += [store, "--url", server.make_url("")]
    command, output = [sys.executable, "-m", "mirelay", "mirror"], network.directory / "archiver"
    arguments += ["--keep", 512, "--output", output, "-d", network.cluster.layout.directory]
    policy_command = [*command, "set-policy", *map(str, arguments)]
    await asyncio.to_thread(subprocess.run, policy_command, check=True, stdout=subprocess.DEVNULL)
    process = await asyncio.create_subprocess_exec(*command, "run", output)
    stack.push_async_callback(process.wait)
    stack.callback(process.terminate)
    return process.pid


async def measure_costs(
    cluster: LocalCluster, directory: Path, hashes: list[str], options: argparse.Namespace
) -> None:
    async with connect_network(cluster, directory) as network, AsyncExitStack() as stack:
        pids = {f"replica {i}": cluster.processes[Role.REPLICA, i].pid for i in range(3)}
        if options.second_store:
            pids["archiver"] = await start_archiver(network, options.second_store, stack)
        author = await network.add_contributor()
        voucher = network.operator.issue_voucher(10**6)
        await author.send_request(voucher.create_request(author.account_id))
        joins, byte_counts, start_s = [], Counter[str](), time.monotonic()
        for turn_id, (parent_hash, weights_hash) in enumerate(itertools.pairwise(hashes), 1):
            if (step := turn_id - 2 * SNAPSHOT_INTERVAL - 1) == 0:
                usages = {name: sample_usage(pid) for name, pid in pids.items()}
                start_s = time.monotonic()
            if step >= 0:
                await asyncio.sleep(start_s + step * options.interval_s - time.monotonic())
                joins.append(asyncio.create_task(join_network(network, byte_counts)))
            await author.start_turn()
            await author.wait_for_slot()
            segment = (options.directory / "turns" / str(turn_id)).read_bytes()
            blob = await upload_segment(author.client, author.key, turn_id, turn_id - 1, segment)
            await author.send_request(
                commands.SubmitTurn(turn_id, turn_id - 1, parent_hash, (blob,), weights_hash)
            )
            await network.validator.report_gate(turn_id)
            await network.validator.report_audit(turn_id)
        count, interval_s = len(joins), (time.monotonic() - start_s) / len(joins)
        durations_s = await asyncio.gather(*joins)
        for name, pid in pids.items():
            cpu_s, written_mb = (sample_usage(pid) - usages[name]) / count
            print(f"{name}: {cpu_s:.3f} CPU s and {written_mb:.1f} MB written for each version")
        for path in sorted(network.get_data_directory(0).root.iterdir()):
            files = [item for item in (path, *path.rglob("*")) if item.is_file()]
            print(f"  {path.name}: {sum(item.stat().st_size for item in files) / 1e6:.1f} MB")
        print(
            f"{count} newcomers, one in {interval_s:.2f} s, each ready after a median of "
            f"{np.median(durations_s):.1f} s and at most {max(durations_s):.1f} s, with "
            f"{byte_counts['all'] / count / 1e6:.1f} MB, of which the replicas sent "
            f"{byte_counts['replicas'] / byte_counts['all']:.1%}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--second-store", type=Path, help="starts the archiver")
    parser.add_argument("--parameter-count", type=int, default=25_000_000)
    parser.add_argument("--version-count", type=int, default=128, help="after a warm-up")
    parser.add_argument("--interval-s", type=float, default=2.0)
    options = parser.parse_args()
    model, directory = create_stub_model(options.parameter_count // 128), options.directory / "run"
    count = 2 * SNAPSHOT_INTERVAL + options.version_count
    hashes = encode_turns(model.weights, count, options.directory / "turns")[: count + 1]
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    with reserve_replicas(3) as replicas:
        parameters = {"centibits_per_parameter": _CENTIBITS_PER_PARAMETER, "lease_ms": 8000}
        specification = create_specification(
            directory, replicas, parameters, turn_seconds=15.0, pool_funding=10**6
        )
        with run_cluster(specification, model, directory) as cluster:
            asyncio.run(measure_costs(cluster, directory, hashes, options))


if __name__ == "__main__":
    main()
