"""Read latency of one replica with a large model, while it rebuilds the newcomers' snapshot.

Usage: `python -m benchmarks.snapshot_rebuild`, on Linux. It needs 4 GB of temporary disk space.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import upload_segment
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol import commands
from mirelay.protocol.api import SNAPSHOT_INTERVAL
from mirelay.protocol.network import Role
from mirelay.protocol.records import Turn
from mirelay.protocol.tokens import Invite
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.weights.model_weights import FloatArray, Weights
from tests.support.models import create_specification, create_stub_model
from tests.support.networks import WRITE_COUNTER_FILE, connect_network
from tests.support.segment_encoder import SegmentEncoder

_SEGMENT_BITS_PER_PARAMETER = (0.56, 0.48, 0.4, 0.32, 0.24, 0.16, 0.08)  # 56 MB at 200M.
_READER_PROCESS_COUNT = 2
_READS_PER_CLIENT_SECOND = 10
_IDLE_DURATION_S = 5.0


def encode_segments(parent: Weights, turn: Turn, noise: FloatArray) -> tuple[list[bytes], Weights]:
    encoder, trained = SegmentEncoder(parent, turn.parent_hash, turn.turn_id), parent.copy()
    segments = []
    for bits in _SEGMENT_BITS_PER_PARAMETER:
        trained.parameters += noise
        segments.append(encoder.encode_segment(trained, int(bits * len(noise) / 8)))
    return segments, encoder.published


async def accept_turns(cluster: LocalCluster, directory: Path, weights: Weights) -> str:
    """Return the weights hash of the first version after 0 that newcomers start from."""
    noise = 0.01 * np.random.default_rng(1).standard_normal(len(weights.parameters), np.float32)
    async with connect_network(cluster, directory) as network:
        member, validator = await network.add_contributor(), network.validator
        for _ in range(SNAPSHOT_INTERVAL):
            turn = await member.start_turn()
            segments, weights = await asyncio.to_thread(encode_segments, weights, turn, noise)
            references = tuple(
                [
                    await upload_segment(
                        member.client, member.key, turn.turn_id, turn.parent_version, s
                    )
                    for s in segments
                ]
            )
            await member.send_request(
                commands.SubmitTurn(
                    turn.turn_id,
                    turn.parent_version,
                    turn.parent_hash,
                    references,
                    weights.compute_hash(),
                )
            )
            await validator.report_gate(turn.turn_id)
            await validator.report_audit(turn.turn_id)
    return weights.compute_hash()


async def send_reads(invite: Invite, stop_event: asyncio.Event) -> list[tuple[float, float]]:
    """Return each read's scheduled time, and its latency from that time."""
    samples = []
    async with NetworkClient(invite) as client:
        reads = (client.get_head, client.get_status, lambda: client.get_versions(1, 1))
        await client.get_head()
        due_s = time.monotonic()
        while not stop_event.is_set():
            due_s += random.expovariate(_READS_PER_CLIENT_SECOND)
            await asyncio.sleep(due_s - time.monotonic())
            await random.choice(reads)()
            samples.append((due_s, time.monotonic() - due_s))
    return samples


def run_reader(invite: Invite, client_count: int, stop_path: Path) -> list[tuple[float, float]]:
    stop_event = asyncio.Event()

    async def run_clients() -> list[tuple[float, float]]:
        tasks = [asyncio.create_task(send_reads(invite, stop_event)) for _ in range(client_count)]
        await asyncio.to_thread(wait_for_file, stop_path)
        stop_event.set()
        return [sample for samples in await asyncio.gather(*tasks) for sample in samples]

    return asyncio.run(run_clients())


def wait_for_file(path: Path) -> None:
    while not path.exists():
        time.sleep(0.05)


def measure_rebuild(invite: Invite, snapshot_path: Path, stop_path: Path, read_rate: int) -> None:
    client_count = read_rate // _READS_PER_CLIENT_SECOND // _READER_PROCESS_COUNT
    wait_for_file(snapshot_path)
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(_READER_PROCESS_COUNT, context) as executor:
        futures = [
            executor.submit(run_reader, invite, client_count, stop_path)
            for _ in range(_READER_PROCESS_COUNT)
        ]
        time.sleep(2 * _IDLE_DURATION_S)  # The readers start in the first half.
        start_s = time.monotonic()
        snapshot_path.unlink()
        wait_for_file(snapshot_path)
        end_s = time.monotonic()
        stop_path.touch()
        times_s, latencies_s = np.array([item for future in futures for item in future.result()]).T
    stop_path.unlink()
    phases = {"idle": (start_s - _IDLE_DURATION_S, start_s), "rebuild": (start_s, end_s)}
    for name, (first_s, last_s) in phases.items():
        latencies_ms = 1000 * latencies_s[(times_s >= first_s) & (times_s < last_s)]
        p50, p99, maximum = np.percentile(latencies_ms, (50, 99, 100))
        print(
            f"{name}: {last_s - first_s:.1f} s, p50 {p50:.1f} ms, p99 {p99:.1f} ms, "
            f"maximum {maximum:.0f} ms, load average {os.getloadavg()[0]:.0f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameter-count", type=int, default=200_000_000)
    parser.add_argument("--core-count", type=int, default=3, help="of the replica")
    parser.add_argument("--reads-per-second", type=int, default=1000)
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    model = create_stub_model(options.parameter_count // 128)
    cores = sorted(os.sched_getaffinity(0))[-options.core_count :]
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        directory = Path(name)
        specification = create_specification(directory, replicas, {"centibits_per_parameter": 300})
        layout = write_network(specification, model, directory / "network")
        path = layout.get_config_path(Role.REPLICA, 0)
        path.write_text(f'write_counter_file = "{WRITE_COUNTER_FILE}"\n{path.read_text()}')
        with LocalCluster(layout) as cluster:
            taskset = ["taskset", "-c", ",".join(map(str, cores))]
            cluster.start_command(Role.REPLICA, 0, taskset + cluster.get_command(Role.REPLICA, 0))
            weights_hash = asyncio.run(accept_turns(cluster, directory, model.weights))
            data_directory = DataDirectory(layout.get_data_directory(Role.REPLICA, 0))
            snapshot_path = data_directory.snapshot_directory / f"{weights_hash}.safetensors"
            for _ in range(options.repeat_count):
                measure_rebuild(
                    cluster.invite, snapshot_path, directory / "stop", options.reads_per_second
                )


if __name__ == "__main__":
    main()
