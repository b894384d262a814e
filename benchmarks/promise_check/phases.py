"""The phases of a run: random faults, maintenance, an archive that is lost, and a restore."""

import asyncio
import contextlib
import json
import signal
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable

from aiohttp import web

from benchmarks.promise_check import actors
from benchmarks.promise_check.checker import Json
from benchmarks.promise_check.faults import FaultInjector, wait_until_current
from benchmarks.promise_check.network import CONTRIBUTORS, REPLICAS, VALIDATORS, Network
from benchmarks.promise_check.recorder import Client, Recorder, compute_weights_hash

_MIN_HEAD_FOR_ARCHIVE = 128 + 320


class Phases:
    def __init__(self, network: Network, invite: str, recorder: Recorder) -> None:
        self.network = network
        self.recorder = recorder
        self.client = Client(recorder)
        self._invite = invite
        self._batches: list[list[Json]] = []
        self.is_archive_online = True
        self._archived_count = 0

    async def wait_for_status(self, condition: Callable[[Json], object]) -> Json:
        async with asyncio.timeout(600):
            while not condition(status := await self.client.fetch_json("/v1/status")):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        return status

    async def wait_for_versions(self, version_count: int) -> None:
        version = (await self.client.fetch_json("/v1/head"))["version"] + version_count
        await self.wait_for_status(lambda status: status["version"] >= version)

    async def join_contributors(self) -> None:
        async def join_network(seed: int, name: str) -> None:
            self.network.write_dataset(name, seed, 5_000_000)
            _, voucher = await self.network.run_command("network", "voucher", 100_000)
            options = ("--voucher", voucher.strip(), "--directory", name)
            await self.network.run_command("join", self._invite, *options)

        await self.network.run_command("network", "fund")
        await asyncio.gather(*(join_network(*item) for item in enumerate(CONTRIBUTORS, 10)))

    @contextlib.asynccontextmanager
    async def run_load(self, is_finished: asyncio.Event) -> AsyncIterator[None]:
        """`is_finished` ends only the scripted holders, who slow the chain down."""
        network, recorder = self.network, self.recorder
        for name in CONTRIBUTORS:
            network.start_node(name)
        clients = [Client(recorder) for _ in range(10)]
        _, tokens = await network.run_command("network", "voucher", 10**5, "--count", len(clients))
        await asyncio.gather(*map(Client.redeem_voucher, clients, tokens.split()))
        account_ids, replica_ids = [item.account_id for item in clients], list(recorder.replica_ids)
        loops = [self._restart_exited_nodes(), actors.run_challenger(clients.pop())]
        recipe_record = await self.client.fetch_json("/v1/recipes/0")
        data_path = network.write_dataset("scripted", 3, 500_000)
        holders = {
            index: actors.ScriptedHolder(clients.pop(), data_path, recipe_record)
            for index in (0, 2, 5)
        }
        loops += [holder.run_turns(index, is_finished) for index, holder in holders.items()]
        loops += map(actors.run_writer, clients)
        for replica_id in replica_ids:
            stateless_client = Client(recorder, is_monotonic=False)
            loops.append(actors.run_reader(stateless_client, [replica_id], account_ids))
            loops.append(actors.run_reader(Client(recorder), replica_ids, account_ids))
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(loop) for loop in loops]
            yield
            for task in tasks:
                task.cancel()
        await asyncio.gather(*map(network.stop_node, CONTRIBUTORS))

    async def _restart_exited_nodes(self) -> None:
        """A contributor exits by design after three turns in a row that cost a fee."""
        while True:
            await asyncio.sleep(0.2)
            for name in self.network.list_exited_nodes():
                self.recorder.record_assertion("no server exits", name in CONTRIBUTORS, name)
                self.network.start_node(name)

    async def operate_until(self, is_finished: asyncio.Event) -> None:
        while not is_finished.is_set():
            await asyncio.sleep(8)
            await self.export_payouts()
            await self._revert_version([(await self.client.fetch_json("/v1/head"))["version"]])

    async def _revert_version(self, candidates: Iterable[int]) -> bool:
        """Revert the first candidate that is in the lineage."""
        for version in candidates:
            command = ("network", "revert", version, "--explanation", "Test")
            if not (await self.network.run_command(*command, check=False))[0]:
                return True
        return False

    async def export_payouts(self, *, check: bool = False) -> None:
        """`_batches` is the payment system, so `--confirm-unpaid` is always true."""
        command = ("network", "payouts", len(self._batches) + 1, "--json", "--confirm-unpaid")
        exit_code, output = await self.network.run_command(*command, check=check)
        if not exit_code and (payments := json.loads(output)["payments"]):
            self._batches.append(payments)

    async def check_payouts(self, lost_totals: Counter[str]) -> Counter[str]:
        """Return the withdrawn totals. `lost_totals` are those of the history before a restore."""
        await self.export_payouts(check=True)
        paid, withdrawn, start = Counter(), Counter(), 0
        while page := await self.client.fetch_json(f"/v1/withdrawals?start={start}"):
            start += len(page)
            for item in page:
                withdrawn[item["account_id"]] += item["amount"]
        for item in (item for batch in self._batches for item in batch):
            paid[item["account_id"]] += item["amount"]
        is_equal = paid == withdrawn | lost_totals
        self.recorder.record_assertion("each credit is paid out once", is_equal, (paid, withdrawn))
        return withdrawn

    @contextlib.asynccontextmanager
    async def serve_store(self) -> AsyncIterator[str]:
        """Yield a URL with the archive under `/archive`, and altered files under `/mirror`."""

        async def get_file(request: web.BaseRequest) -> web.Response:
            _, prefix, key = request.path.split("/", 2)
            if prefix == "mirror":
                content = bytearray((await self.client.send_with_retries(f"/{key}"))["content"])
                content[-3] ^= 1
                self.recorder.write_record("fault", name="mirror altered_file")
                return web.Response(body=content)
            path = self.network.directory / "archive" / key
            if self.is_archive_online and path.is_file():
                return web.Response(body=path.read_bytes())
            return web.Response(status=404)

        runner = web.ServerRunner(web.Server(get_file))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        try:
            yield f"http://127.0.0.1:{runner.addresses[0][1]}"
        finally:
            await runner.cleanup()

    async def check_export(self) -> None:
        head, path = await self.client.fetch_json("/v1/head"), self.network.directory / "export"
        options = ("--invite", self._invite, "--version", head["version"], "-o", path)
        await self.network.run_command("model", "export", *options)
        is_equal = compute_weights_hash(path.read_bytes()) == head["weights_hash"]
        self.recorder.record_assertion("a mirror cannot alter an export", is_equal, head)

    async def erase_caches(self) -> None:
        """Validators and contributors must then download every version that they read."""
        for name in VALIDATORS + CONTRIBUTORS:
            await self.network.stop_node(name)
            self.network.erase_disk(name)
            self.network.start_node(name)

    async def restart_servers(self, injector: FaultInjector) -> None:
        for name in REPLICAS + VALIDATORS:
            await injector.inject_fault("stop", [name])
            if name in REPLICAS:
                await wait_until_current(self.client, name)

    async def archive_versions(self, url: str) -> None:
        """Wait until versions can be archived, and then until every replica has deleted them."""
        await self.wait_for_status(lambda status: status["version"] > _MIN_HEAD_FOR_ARCHIVE)
        command = ("mirror", "archive", "archive", "--url", url, "--keep", 1, "--json")
        while not self._archived_count:
            await self.wait_for_versions(8)
            _, output = await self.network.run_command(*command)
            self._archived_count = json.loads(output)["version_count"]
        hashes = {path.name for path in self.network.directory.glob("archive/v1/blobs/*")}
        pattern = "replica-*/data/store/blobs/*"
        await self.wait_for_status(
            lambda _: hashes.isdisjoint(path.name for path in self.network.root.glob(pattern))
        )
        versions, replica_ids = range(self._archived_count), self.recorder.replica_ids
        await asyncio.gather(
            *(self.download_versions(n, versions[n :: len(replica_ids)]) for n in replica_ids)
        )

    async def revert_archived_version(self) -> None:
        if not await self._revert_version(range(self._archived_count - 1, 0, -1)):
            raise RuntimeError(f"No version below {self._archived_count} can be reverted.")

    async def erase_replicas(self, injector: FaultInjector) -> None:
        """Erase every disk, each minority as soon as the previous one reports `current`."""
        for names in (REPLICAS[:2], REPLICAS[2:4], REPLICAS[4:]):
            await injector.inject_fault("empty_disk", names)
            for name in names:
                paths = list((self.network.root / name).glob("data/checkpoints/*.safetensors"))
                self.recorder.record_assertion("1: a current replica has a checkpoint", paths, name)

    async def download_versions(self, replica_id: int, versions: Iterable[int]) -> None:
        client = Client(self.recorder, is_monotonic=False)
        for version in versions:
            path = f"/v1/versions/{version}/weights"
            reply = await client.send_with_retries(path, replica_id=replica_id, timeout_s=20)
            is_saved, detail = reply["status"] == 200, (replica_id, version, reply["body"])
            self.recorder.record_assertion("1: every version is rebuilt", is_saved, detail)
            if not is_saved:
                return

    async def collect_and_stop(self) -> None:
        """Isolate the replicas, read the versions and the ledger of each, and stop all servers."""
        head = await self.client.fetch_json("/v1/head")
        for replica_id in self.recorder.replica_ids:
            await self.client.send_with_retries("/v1/head", replica_id=replica_id)
        links = [(source, target) for source in REPLICAS for target in REPLICAS]
        self.network.blocked_links.update(links)
        for path in self.network.root.glob("replica-*/data/snapshots/*.safetensors"):
            path.unlink(missing_ok=True)
        versions = range(self._archived_count, head["version"] + 1)
        await asyncio.gather(
            *(self.download_versions(index, versions) for index in self.recorder.replica_ids)
        )
        for replica_id in self.recorder.replica_ids:
            client, entries = Client(self.recorder), []
            while True:
                path = f"/v1/ledger?start={len(entries) + 1}"
                reply = await client.send_with_retries(path, replica_id=replica_id)
                entries += reply["body"]
                if len(entries) >= reply["index"]:
                    break
            self.recorder.write_record("ledger", replica_id=replica_id, entries=entries)
        for name in list(self.network.processes):
            await self.network.stop_node(name, signal.SIGKILL)
        self.network.blocked_links.subtract(links)
        for path in self.network.directory.glob("logs/*.log"):
            self.recorder.record_assertion(
                "no traceback", "Traceback" not in path.read_text(), path
            )

    async def restore_backup(self, recorder: Recorder) -> None:
        """Erase every disk, restore one replica, and continue with `recorder`."""
        network, old_client = self.network, self.client
        self.recorder, self.client, old_client.recorder = recorder, Client(recorder), recorder
        for name in REPLICAS + VALIDATORS[1:]:
            network.erase_disk(name)
        await network.run_command(
            "backup", "restore", "backup", network.get_config_path("replica-3")
        )
        for name in REPLICAS:
            network.start_node(name)
        for replica_id, name in enumerate(REPLICAS):
            await wait_until_current(self.client, name)
            reply = await old_client.send_attempt(replica_id, "/v1/head")
            is_refused = reply["body"].get("code") in ("history_diverged", "replica_behind")
            recorder.record_assertion("3: a restore is not silent", is_refused, reply["body"])
        head = await self.client.fetch_json("/v1/head")
        await self.download_versions(0, range(self._archived_count, head["version"] + 1))
        commands = [("ledger", "accept-restore", "--directory", name) for name in CONTRIBUTORS]
        commands.append(("network", "accept-restore"))
        await asyncio.gather(*(network.run_command(*command) for command in commands))
        for name in VALIDATORS:
            network.start_node(name)
