"""A real replica and validator inside the test's event loop, which saves importing torch again."""

import asyncio
import contextlib
import math
import tempfile
from pathlib import Path

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import join_network
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.replica.server import run_replica
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.validator.process import run_validator
from tests.contributor.scripted import STEP_COUNT, ScriptedContributor, ScriptedOptions
from tests.support.shared_files import cache_across_workers

EXAMPLES_PER_TURN = STEP_COUNT * 128
BALANCE = 1000
TIMEOUT_S = 120


def write_dataset(path, seed, example_count, **options):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    task.write_synthetic_dataset(path, seed=seed, example_count=example_count, **options)
    return path


def create_specification(directory, replicas):
    return NetworkSpecification(
        name="test",
        task="synthetic-images",
        task_options=dict(TINY_TASK_OPTIONS),
        training_data=write_dataset(directory / "training.json", 1, 10 * EXAMPLES_PER_TURN),
        secret_data=write_dataset(directory / "secret.json", 2, 16_384),
        turn_seconds=60,  # `step_count` ends each turn, so load does not shorten it.
        step_count=STEP_COUNT,
        initial_training_seconds=0,
        replicas=replicas,
        pool_funding=10_000,
        parameters={"lease_ms": 4000, "turn_timeout_ms": 120_000, "window_ms": 500},
    )


@cache_across_workers
def calibrate_once():
    with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
        return create_initial_model(create_specification(Path(name), replicas))


@contextlib.asynccontextmanager
async def run_in_background(coroutine):
    """Cancel the task at the end of the block, and raise its error if it had one."""
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


@contextlib.asynccontextmanager
async def open_device(state, observer=None):
    """Yield the client and the locked device with which a contributor process starts."""
    with state.lock_device() as device:
        async with state.create_client(timeout_s=math.inf, observer=observer) as client:
            yield client, device


class Network:
    def __init__(self, directory, layout, client):
        self.directory = directory
        self.operator = Operator.load(layout.directory)
        self.client = client
        self._layout = layout
        self._replicas = {}
        self.validator_config = load_config(
            layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig
        )

    async def start_replica(self, index):
        config = load_config(self._layout.get_config_path(Role.REPLICA, index), ReplicaConfig)
        counter_path = self.directory / f"counter-{index}"
        config = msgspec.structs.replace(config, write_counter_file=counter_path)
        self._replicas[index] = contextlib.AsyncExitStack()
        await self._replicas[index].enter_async_context(run_in_background(run_replica(config)))

    async def stop_replica(self, index):
        await self._replicas[index].aclose()

    def run_validator(self):
        return run_in_background(run_validator(self.validator_config))

    async def create_account(self, name="account", balance=BALANCE):
        state = StateDirectory(self.directory / name)
        await join_network(state, self.operator.invite, self.operator.issue_voucher(balance))
        return state

    def create_options(self, turn_count=4, seed=0, **options):
        path = self.directory / f"private-{seed}.json"
        write_dataset(path, 4 + seed, turn_count * EXAMPLES_PER_TURN)
        return ScriptedOptions(data_path=path, **options)

    async def contribute(
        self,
        state,
        options=None,
        contributor_type=ScriptedContributor,
        turn_count=1,
        max_deposit=None,
    ):
        """Run one contributor process from start to exit, and return its receipts."""
        receipts = []
        async with open_device(state) as (client, device):
            options = options or self.create_options()
            contributor = contributor_type(client, device, options, receipts.append)
            await asyncio.wait_for(contributor.run(turn_count, max_deposit), TIMEOUT_S)
        return receipts

    async def get_account(self, state):
        return await self.client.get_account(state.load_key().public_key)

    async def wait_for_turn(self, turn_id, condition=lambda turn: turn.settlement):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition(turn := await self.client.get_turn(turn_id)):
                await self.client.get_head(min_index=self.client.index + 1)
        return turn


@contextlib.asynccontextmanager
async def run_network(
    directory,
    *,
    replica_count=1,
    validator_count=None,
    has_validator=True,
    adapt_specification=None,
    **parameters,
):
    """Yield a funded network. `parameters` override those of the specification.

    `adapt_specification` returns the specification of another task, which is then calibrated.
    """
    async with contextlib.AsyncExitStack() as stack:
        replicas = stack.enter_context(reserve_replicas(replica_count))
        specification = create_specification(directory, replicas)
        specification = msgspec.structs.replace(specification, validator_count=validator_count)
        specification.parameters.update(parameters)
        if adapt_specification is None:
            model = calibrate_once()
        else:
            specification = adapt_specification(specification)
            model = create_initial_model(specification)
        layout = write_network(specification, model, directory / "network")
        client = await stack.enter_async_context(NetworkClient(layout.load_invite()))
        network = Network(directory, layout, client)
        for index in range(replica_count):
            await network.start_replica(index)
            stack.push_async_callback(network.stop_replica, index)
        await network.operator.apply_initial_funding()
        if has_validator:
            await stack.enter_async_context(network.run_validator())
        yield network
