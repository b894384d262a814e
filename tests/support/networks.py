"""Networks of real replica processes, and the clients that a test uses on them."""

from contextlib import AsyncExitStack, asynccontextmanager, contextmanager
from dataclasses import dataclass

import aiohttp
import msgspec

from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.administration import Operator
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol.api import MIN_INDEX_HEADER
from mirelay.protocol.entries import (
    STORED_ENTRY_DECODER,
    decode_entry,
)
from mirelay.protocol.errors import ErrorBody
from mirelay.protocol.network import Role
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.weights.snapshot import load_weights
from tests.ledger.promise_oracle import PromiseOracle
from tests.support.actors import ScriptedContributor, ScriptedValidator
from tests.support.models import create_specification, create_stub_model
from tests.support.waiting import TIMEOUT_S, wait_until

INITIAL_BALANCE = 2000
WRITE_COUNTER_FILE = "write-counter"

_TINY_EXAMPLE_COUNTS = {"training_data": 50_000, "secret_data": 50_000}
_TINY_STEP_COUNT = 24


@contextmanager
def run_replicas(directory, replica_count, parameters=None, worker_count=None):
    """Yield a cluster of replicas with the hand-made model. The test is its validator."""
    with reserve_replicas(replica_count) as replicas:
        specification = create_specification(directory, replicas, parameters)
        with run_cluster(specification, create_stub_model(), directory, worker_count) as cluster:
            yield cluster


@contextmanager
def run_tiny_task(directory, replica_count, parameters=None):
    """Yield a cluster of replicas and a real validator, calibrated on the tiny image task."""
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    paths = {key: directory / f"{key}.json" for key in _TINY_EXAMPLE_COUNTS}
    for seed, (key, example_count) in enumerate(_TINY_EXAMPLE_COUNTS.items()):
        task.write_synthetic_dataset(paths[key], seed=seed, example_count=example_count)
    with reserve_replicas(replica_count) as replicas:
        specification = create_specification(
            directory,
            replicas,
            parameters,
            task="synthetic-images",
            task_options=dict(TINY_TASK_OPTIONS),
            step_count=_TINY_STEP_COUNT,
            turn_seconds=60.0,  # The step count ends each turn, also on a loaded machine.
            **paths,
        )
        with run_cluster(specification, create_initial_model(specification), directory) as cluster:
            cluster.start_nodes(Role.VALIDATOR)
            yield cluster


@contextmanager
def run_cluster(specification, model, directory, worker_count=None):
    layout = write_network(specification, model, directory / "network")
    for index in range(len(specification.replicas)):
        # The default path is in shared memory, where it would outlive the test.
        path = layout.get_config_path(Role.REPLICA, index)
        path.write_text(f'write_counter_file = "{WRITE_COUNTER_FILE}"\n{path.read_text()}')
        if worker_count is not None:
            path.write_text(f"worker_count = {worker_count}\n{path.read_text()}")
    with LocalCluster(layout) as cluster:
        cluster.start_nodes(Role.REPLICA)
        yield cluster


@asynccontextmanager
async def connect_network(cluster, directory, *, is_validator_scripted=True):
    """Yield a `NetworkSession` once the cluster serves and its pool is funded."""
    await cluster.wait_until_serving()
    async with AsyncExitStack() as stack:
        network = NetworkSession(cluster, directory, stack)
        network.client = await stack.enter_async_context(network.create_client())
        network.http = await stack.enter_async_context(aiohttp.ClientSession())
        await network.operator.apply_initial_funding()
        if is_validator_scripted:
            network.validator = ScriptedValidator(cluster.layout, directory / "validator")
            await stack.enter_async_context(network.validator.client)
            stack.push_async_callback(network.validator.stop_polling)
            network.validator.start_polling()
        yield network
        cluster.check_processes()


@dataclass(frozen=True)
class RawResponse:
    status: int
    body: bytes

    def decode_error(self):
        error = msgspec.json.decode(self.body, type=ErrorBody)
        assert self.status == error.code.http_status
        return error


class NetworkSession:
    def __init__(self, cluster, directory, stack):
        self.cluster = cluster
        self.directory = directory
        self.invite = cluster.invite
        self.operator = Operator.load(cluster.layout.directory)
        self._stack = stack
        self._ssl_context = create_client_context(self.invite.ca_pem)
        self._clients = []

    @property
    def checkpoint(self):
        """The newest entry that any client has seen."""
        return max(self._clients, key=lambda client: client.index).checkpoint

    def get_data_directory(self, replica_id):
        return DataDirectory(self.cluster.layout.get_data_directory(Role.REPLICA, replica_id))

    def create_client(self):
        self._clients.append(NetworkClient(self.invite, timeout_s=TIMEOUT_S))
        return self._clients[-1]

    async def add_contributor(self):
        client = await self._stack.enter_async_context(self.create_client())
        contributor = ScriptedContributor(client, self.directory / f"client-{len(self._clients)}")
        self._stack.push_async_callback(contributor.stop_polling)
        voucher = self.operator.issue_voucher(INITIAL_BALANCE)
        await contributor.send_request(voucher.create_request(contributor.key.public_key))
        return contributor

    async def accept_turn(self, contributor):
        """Run one turn up to its acceptance, and return it."""
        turn = await contributor.start_turn()
        await contributor.submit_turn(turn)
        await self.validator.report_gate(turn.turn_id)
        return await self.wait_for_turn(turn.turn_id, lambda turn: turn.version)

    async def pay_turn(self, contributor):
        turn = await self.accept_turn(contributor)
        await self.validator.report_audit(turn.turn_id)
        return await self.wait_for_turn(turn.turn_id, lambda turn: turn.settlement)

    async def wait_for_turn(self, turn_id, is_expected):
        await self.synchronize()
        return await wait_until(lambda: self.client.get_turn(turn_id), is_expected)

    async def wait_for_settlement(self, turn_id):
        return (await self.wait_for_turn(turn_id, lambda turn: turn.settlement)).settlement

    async def synchronize(self):
        """Make every client read at least what the leader has applied, and return that head."""
        leader_id = await self.cluster.wait_until_serving()
        index = (await self.client.get_replica_status(leader_id)).applied_index
        heads = [await client.get_head(min_index=index) for client in self._clients]
        return heads[0]

    async def send_raw(self, replica_id, method, path, headers=None, **options):
        """Send one request to one replica's public port, without retries."""
        url = self.invite.urls[replica_id] + path
        headers = {MIN_INDEX_HEADER: str(self.client.index), **(headers or {})}
        async with self.http.request(
            method, url, ssl=self._ssl_context, headers=headers, **options
        ) as response:
            return RawResponse(response.status, await response.read())

    async def fetch_raw(self, replica_id, path):
        """Return the first answer of one replica that is not a temporary refusal."""
        return await wait_until(
            lambda: self.send_raw(replica_id, "GET", path), lambda response: response.status != 503
        )

    async def check_weights(self, replica_id):
        """Require the replica to rebuild every version, with the hash that the ledger records."""
        for version in await self.client.get_versions(0):
            response = await self.fetch_raw(replica_id, f"/v1/versions/{version.version}/weights")
            path = self.directory / "rebuilt.safetensors"
            path.write_bytes(response.body)
            assert load_weights(path).compute_hash() == version.weights_hash

    async def audit_ledger(self):
        """Export and verify the ledger, check the promises at every index, and return it."""
        await self.synchronize()
        path = self.directory / "ledger.jsonl"
        await export_ledger(self.client, path)
        lines = path.read_bytes().splitlines()
        verify_ledger(lines)
        entries = [decode_entry(STORED_ENTRY_DECODER.decode(line)) for line in lines]
        oracle = PromiseOracle(entries[0])
        for entry in entries[1:]:
            oracle.check_entry(entry)
        return entries


def list_events(entries, event_type):
    return [event for entry in entries for event in entry.events if isinstance(event, event_type)]
