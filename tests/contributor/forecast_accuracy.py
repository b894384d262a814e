"""Prints the predicted and the actual wait and reward of 200 first turns, as lines of JSON.

Usage: `python -m tests.contributor.forecast_accuracy ONLINE_COUNT`.
"""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from mirelay.contributor.pay_forecast import CollectionSize, forecast_pay
from tests.contributor import network as network_module
from tests.contributor.network import run_network, write_dataset
from tests.contributor.scripted import ScriptedOptions

TURN_COUNT = 200


async def measure_turn(network, index):
    size = int(128 * 24 ** np.random.default_rng(index).random())
    state, step_times = await network.create_account(f"account-{index}"), []
    path = write_dataset(network.directory / f"{index}.json", 10 + index, size)

    async def record_step_time():
        step_times.append(time.monotonic())

    overview, page = await network.client.get_overview(), await network.client.get_network_page()
    max_reward = overview.ledger.status.parameters.max_reward
    forecast = forecast_pay(page.pay.recent_rewards, CollectionSize(size), max_reward)
    start_time = time.monotonic()
    await network.contribute(state, ScriptedOptions(data_path=path, before_step=record_step_time))
    turn_id = (await network.get_account(state)).turn_ids[0]
    turn = await network.wait_for_turn(
        turn_id, lambda turn: turn.audit or turn.deferral or turn.settlement
    )
    result = {"size": size, "forecast": forecast, "reward": turn.reward or 0}
    result |= {"wait": overview.wait, "wait_s": step_times[0] - start_time}
    print(msgspec.json.encode(result).decode(), flush=True)


async def measure_turns(directory, online_count):
    indices = iter(range(TURN_COUNT))

    async def run_contributors():
        for index in indices:
            await measure_turn(network, index)

    async with run_network(directory, lease_ms=20_000) as network:
        await asyncio.gather(*(run_contributors() for _ in range(online_count)))


if __name__ == "__main__":
    network_module.TIMEOUT_S = 900  # It covers the wait in the queue.
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_turns(Path(name), int(sys.argv[1])))
