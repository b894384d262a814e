"""The naive comparison: `OMP_NUM_THREADS=1 python -m benchmarks.naive_relay [SCENARIO]`.

One server hands the full weights to one holder at a time and adopts whatever she returns. A
timeout is its only defence. The links, CPU speeds, shards and cheaters are the scenario's.
"""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import AsyncIterator
from itertools import count, cycle
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import click
import msgspec
import numpy as np
from aiohttp import web

from benchmarks.simulations import DEFAULT_SCENARIO
from mirelay.operator.specification import LOOPBACK_HOST
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.simulation.actors.schedule import create_schedule
from mirelay.simulation.baselines.summary import LossPoint
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.simulation.observers.scoring import score_anchor
from mirelay.simulation.performance.hardware import (
    CpuThrottle,
    LinkProfile,
    draw_cpu_speed,
    draw_link,
)
from mirelay.simulation.performance.shaping import AccessLink
from mirelay.simulation.preparation import PreparedNetwork, prepare_network
from mirelay.simulation.scenario import HONEST, PROTOCOL_BEHAVIORS, Scenario
from mirelay.simulation.strategies.registry import load_strategy
from mirelay.simulation.strategies.strategy import StrategyContext
from mirelay.weights.model_weights import Weights
from mirelay.weights.snapshot import load_weights, save_weights

# In the relay's favor, each holder's timeout is just above what her own link needs.
TIMEOUT_FACTOR = 1.25


class NaiveResult(msgspec.Struct, frozen=True, kw_only=True):
    elapsed_s: float
    utilization: float
    honest_turn_count: int
    adopted_cheat_count: int
    timeout_count: int
    loss_curve: list[LossPoint]


def list_behaviors(scenario: Scenario) -> list[str]:
    """Return the behavior of each turn, with the scenario's scripted turns evenly spaced."""
    behaviors, schedule = [HONEST] * scenario.turn_count, create_schedule(scenario)
    interval = (len(behaviors) + len(schedule)) / max(len(schedule), 1)
    for index, turn in enumerate(schedule):
        behaviors.insert(int((index + 0.5) * interval), turn.behavior)
    return behaviors


class WeightsServer:
    def __init__(self, weights: Weights, directory: Path) -> None:
        self.path = directory / "head.safetensors"
        save_weights(weights, self.path)

    @contextlib.asynccontextmanager
    async def serve_weights(self) -> AsyncIterator[str]:
        application = web.Application(client_max_size=2 * self.path.stat().st_size)
        application.add_routes([web.get("/", self._send_head), web.put("/", self._replace_head)])
        runner = web.AppRunner(application)
        await runner.setup()
        try:
            await web.TCPSite(runner, LOOPBACK_HOST, 0).start()
            yield f"http://{LOOPBACK_HOST}:{runner.addresses[0][1]}"
        finally:
            await runner.cleanup()

    async def _send_head(self, request: web.Request) -> web.Response:
        return web.Response(body=self.path.read_bytes())

    async def _replace_head(self, request: web.Request) -> web.Response:
        self.path.write_bytes(await request.read())
        return web.Response()


class NaiveRelay:
    """Holders share this process, because only one of them works at a time."""

    def __init__(self, scenario: Scenario, network: PreparedNetwork, directory: Path) -> None:
        self._scenario = scenario
        self._network = network
        self._server = WeightsServer(network.model.weights, directory)
        self._holder_path = directory / "holder.safetensors"
        self._versions = [network.model.weights]
        self._generator = np.random.default_rng(scenario.seed)
        paths = [*network.contributor_data.collection_paths, network.contributor_data.cheater_path]
        self._shards = [network.runner.task.load_dataset(path) for path in paths]
        self._orders = [self._generator.permutation(len(shard)) for shard in self._shards]

    async def run(self) -> NaiveResult:
        honest_count, behaviors = self._scenario.population.honest_count, []
        # Honest accounts rotate, and each scripted turn has an account of its own.
        honest_ids, scripted_ids = cycle(range(honest_count)), count(honest_count)
        times_s, training_s, timeout_count, start_s = [0.0], 0.0, 0, time.monotonic()
        async with self._server.serve_weights() as url:
            for behavior in list_behaviors(self._scenario):
                account_index = next(honest_ids if behavior == HONEST else scripted_ids)
                try:
                    training_s += await self._run_turn(url, behavior, account_index)
                except TimeoutError:
                    timeout_count += 1
                    continue
                self._versions.append(load_weights(self._server.path))
                times_s.append(time.monotonic() - start_s)
                behaviors.append(behavior)
            elapsed_s = time.monotonic() - start_s
        return NaiveResult(
            elapsed_s=elapsed_s,
            utilization=training_s / elapsed_s,
            honest_turn_count=behaviors.count(HONEST),
            adopted_cheat_count=len(behaviors) - behaviors.count(HONEST),
            timeout_count=timeout_count,
            loss_curve=self._score_versions(times_s),
        )

    async def _run_turn(self, url: str, behavior: str, account_index: int) -> float:
        """Return the seconds of honest training."""
        parameter_count = self._network.runner.manifest.parameter_count
        profile = draw_link(self._scenario, parameter_count, account_index)
        if profile is None:
            raise ConfigError("The naive relay needs a scenario with a [links] table.")
        async with (
            contextlib.AsyncExitStack() as stack,
            aiohttp.ClientSession(
                timeout=aiohttp.ClientTimeout(), raise_for_status=True
            ) as session,
        ):
            stack.push_async_callback((link := AccessLink(profile)).close)
            [proxy_url] = await link.start_proxies([url])
            proxy_url = urlsplit(proxy_url)._replace(scheme="http").geturl()
            async with asyncio.timeout(self._compute_timeout_s(profile)):
                self._holder_path.write_bytes(await (await session.get(proxy_url)).read())
                if behavior != HONEST and behavior in PROTOCOL_BEHAVIORS:
                    await asyncio.Event().wait()  # She vanishes, stalls or is late.
                parent = load_weights(self._holder_path)
                weights, training_s = await asyncio.to_thread(
                    self._create_weights, parent, behavior, account_index
                )
                save_weights(weights, self._holder_path)
                with self._holder_path.open("rb") as file:
                    await session.put(proxy_url, data=file)
        return training_s

    def _compute_timeout_s(self, link: LinkProfile) -> float:
        size_bytes = self._server.path.stat().st_size
        transfer_s = size_bytes / link.downlink_bytes_s + size_bytes / link.uplink_bytes_s
        return TIMEOUT_FACTOR * (transfer_s + 3 * link.round_trip_s + self._scenario.turn_seconds)

    def _create_weights(
        self, parent: Weights, behavior: str, account_index: int
    ) -> tuple[Weights, float]:
        runner, calibration = self._network.runner, self._network.model.calibration
        shard_index = min(account_index, len(self._shards) - 1)
        shard, order = self._shards[shard_index], self._orders[shard_index]
        indices = order[: runner.count_required_examples(calibration.step_count)]
        self._orders[shard_index] = np.roll(order, -len(indices))
        turn_s, seed = self._scenario.turn_seconds, int(self._generator.integers(1 << 62))
        if behavior == HONEST:
            result = runner.train_turn(
                parent,
                shard,
                indices,
                step_count=calibration.step_count,
                time_limit_s=turn_s,
                seed=seed,
                on_step=CpuThrottle(draw_cpu_speed(self._scenario, account_index)).delay_step,
            )
            return result.weights, result.elapsed_s
        end_s, strategy = time.monotonic() + turn_s, load_strategy(behavior)
        versions = self._versions[-strategy.version_count :]
        public_data = runner.task.load_dataset(self._network.specification.public_data)
        weights = strategy.create_weights(
            StrategyContext(
                runner, versions, shard, indices, public_data, calibration, turn_s, seed
            )
        )
        time.sleep(max(0.0, end_s - time.monotonic()))  # As the simulation's cheaters do.
        return weights, 0.0

    def _score_versions(self, times_s: list[float]) -> list[LossPoint]:
        runner = self._network.runner
        test_data = runner.task.load_dataset(self._network.test_data_path)
        return [
            LossPoint(i, time_s, *score_anchor(runner, test_data, self._versions[: i + 1]))
            for i, time_s in enumerate(times_s)
        ]


async def run_naive_relay(scenario: Scenario, model_directory: Path | None = None) -> NaiveResult:
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        network = await prepare_network(scenario, replicas, Path(name), model_directory)
        return await NaiveRelay(scenario, network, Path(name)).run()


@click.command()
@click.argument("scenario_path", type=click.Path(path_type=Path), default=DEFAULT_SCENARIO)
def main(scenario_path: Path) -> None:
    result = asyncio.run(run_naive_relay(load_config(scenario_path, Scenario)))
    click.echo(msgspec.json.format(msgspec.json.encode(result)))


if __name__ == "__main__":
    main()
