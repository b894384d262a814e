"""The entry point of an actor process."""

import asyncio
import gc
import logging
import math
import shutil
import sys
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory
from mirelay.contributor.work import InsufficientDataError
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.simulation.actors.behaviors import run_behavior
from mirelay.simulation.actors.config import AccountPlan, ActorConfig
from mirelay.simulation.actors.pooled_contributor import SlowDeviceError
from mirelay.simulation.cluster.client_process import run_client
from mirelay.simulation.history import CollectionServed, HistoryWriter
from mirelay.simulation.machines.stages import Stage, StageBarrier
from mirelay.simulation.progress import wait_for_version
from mirelay.simulation.recorder import ExchangeRecorder
from mirelay.simulation.scenario import HONEST, VANISH
from mirelay.tasks.registry import load_task


async def run_actor(config: ActorConfig, history: HistoryWriter) -> None:
    invite = StateDirectory(Path(config.accounts[0].state_directory)).load_invite()
    if config.accounts[0].behavior not in (HONEST, VANISH):
        # Opening a large dataset at a cheater's release would delay its ticket by many turns.
        task = load_task(config.task.name, config.task.options)
        task.load_dataset(Path(config.accounts[0].data_path))
    async with asyncio.TaskGroup() as tasks, NetworkClient(invite, timeout_s=math.inf) as client:
        for plan in config.accounts:
            if config.is_pool_member:
                await _serve_collection(client, plan, config, history)
            else:
                await wait_for_version(client, plan.release_version)
                tasks.create_task(_run_account(plan, config, history))


async def _serve_collection(
    client: NetworkClient, plan: AccountPlan, config: ActorConfig, history: HistoryWriter
) -> None:
    try:
        await _run_account(plan, config, history)
    except (InsufficientDataError, SlowDeviceError):
        history.write_record(CollectionServed(plan.seed, is_refused=True))
    else:
        history.write_record(CollectionServed(plan.seed, is_refused=False))
    # Otherwise the run's disk use would grow by several models with each contributor.
    shutil.rmtree(StateDirectory(Path(plan.state_directory)).weights_directory, ignore_errors=True)
    if (voucher := plan.stage_voucher) is not None:
        barrier = StageBarrier(client, config.name, lambda _: voucher)
        await barrier.announce_stage(Stage.COLLECTIONS_SERVED)


async def _run_account(plan: AccountPlan, config: ActorConfig, history: HistoryWriter) -> None:
    directory = StateDirectory(Path(plan.state_directory))
    recorder = ExchangeRecorder(history, directory.path.name)
    with directory.lock_device() as device:
        async with directory.create_client(timeout_s=math.inf, observer=recorder) as client:
            key = directory.load_key()
            await client.submit_request(key, plan.voucher.create_request(key.public_key))
            try:
                await run_behavior(client, device, plan, config, history)
            except RequestError as error:
                # Its voucher covers the initial deposit, which a visitor of the run can raise.
                deposit = (await client.get_parameters()).deposit
                is_raised = deposit > (await client.get_genesis()).parameters.deposit
                if not (is_raised and error.code is ErrorCode.INSUFFICIENT_FUNDS):
                    raise
                logging.getLogger(__name__).warning("The account leaves: %s", error)
    gc.collect()  # The accounts of one process must not keep the weights of finished ones.
    if plan.colluder is not None:
        await _run_account(plan.colluder, config, history)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    try:
        run_client(run_actor, ActorConfig)
    except* OSError as group:
        sys.exit(f"Error: {group.exceptions[0]}")  # As `mirelay contribute` reports it.
