"""Runs the load and the operator's commands, and records the history of a run."""

import asyncio
import contextlib
import json
import logging
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable

from benchmarks.promise_check import actors, members
from benchmarks.promise_check.ledger_checker import Json
from benchmarks.promise_check.network import CONTRIBUTORS, Network
from benchmarks.promise_check.payouts import compute_expected_payments
from benchmarks.promise_check.phases import Phase
from benchmarks.promise_check.recorder import Client, Recorder, compute_weights_hash, open_recorder
from benchmarks.promise_check.server import ObserverServer
from benchmarks.promise_check.workloads import SCRIPTED_DATASET

_MIN_HEAD_FOR_ARCHIVE = 128 + 320
_LONG_LEASE_MS = 8000  # It exceeds each repeated outage.
_STAGED_RACE_TIMEOUT_S = 10
_SPONSORED_COUNT = 8
_WHOLE_MODEL_INTERVAL = 64
_MIN_REMAINING_WINDOW_MS = 2000

_logger = logging.getLogger(__name__)


class Observer:
    rebuild_timeout_s = 20

    def __init__(
        self, network: Network, invite: str, recorder: Recorder, url: str, phases: list[Phase]
    ) -> None:
        """`url` is the address at which the hosts reach this process."""
        self.network = network
        self.client = Client(recorder)
        self._server = ObserverServer(recorder, network.directory / "archive", phases)
        self._url = url
        self._invite = invite
        self._batches: list[list[Json]] = []
        self._archived_count = 0

    @property
    def recorder(self) -> Recorder:
        return self._server.recorder

    async def run_phases(self, fault_seconds: float) -> None:
        server = self._server
        async with server.listen(self._url):
            await server.run_phase("start")
            await self.network.run_command("network", "fund")
            await self._offer_deposits()
            await asyncio.wait_for(self._stage_races(), 300)
            await self.network.run_command("mirror", "set", f"{self._url}/mirror")
            async with self._run_load(is_healed := asyncio.Event()):
                await self.wait_for_versions(4)
                await self.wait_for_status(self._has_new_honest_window)
                await server.run_phase("pause_majority")
                await asyncio.gather(
                    self._upgrade_under_faults(fault_seconds, is_healed),
                    self.operate_until(is_healed),
                )
                await server.run_phase("reboot")
                await asyncio.gather(self._wait_for_every_contributor(), self.check_export())
                await self._archive_and_back_up()
            lost_entries = await self.check_payouts([])
            server.is_archive_online = False
            await self.collect_and_stop()
            path = self.network.directory / "history-2.jsonl"
            async with open_recorder(self._invite, path) as server.recorder:
                await self.restore_backup()
                server.is_archive_online = True
                async with self._run_load(asyncio.Event()):
                    await self.wait_for_versions(20)
                    await server.run_phase("reboot")
                    await asyncio.gather(self._wait_for_every_contributor(), self.check_export())
                    await server.run_phase("withdraw")
                await self._close_network()
                await self.check_payouts(lost_entries)
                await self.collect_and_stop()

    async def run_server_faults(self, fault_seconds: float) -> None:
        """Every contributor is honest, and only the servers and their links fail."""
        server = self._server
        self.recorder.write_record("server_faults_only")
        async with server.listen(self._url):
            await server.run_phase("start")
            await self.network.run_command("network", "fund")
            await self._offer_deposits()
            await server.run_phase("contribute")
            await self._wait_for_every_contributor()
            await server.run_phase("separate_link_faults")
            await self.network.run_command(
                "network", "set", f"lease_ms={_LONG_LEASE_MS}", "--explanation", "Test"
            )
            await server.run_phase("sustained_link_faults")
            await server.run_phase("faults")
            await asyncio.sleep(fault_seconds)
            await server.run_phase("heal")
            await self._wait_for_every_contributor()
            await self.network.run_command("network", "pause")
            await self.wait_for_status(lambda item: item["is_paused"] and not item["open_turns"])
            await server.run_phase("stop")
            await self.collect_and_stop()

    async def _create_members(self, count: int) -> list[members.ScriptedMember]:
        tokens = await self.network.create_vouchers(10**5, 1000)
        task = (await self.client.fetch_genesis())["task"]
        version = (await self.client.fetch_json("/v1/head"))["version"]
        reply = await self.client.send_with_retries(f"/v1/versions/{version}/weights")
        data_path = self.network.get_dataset_path(SCRIPTED_DATASET)
        weights = members.decode_weights(reply["content"])
        arguments = (self.recorder, tokens, data_path, task, weights)
        return [await asyncio.to_thread(members.ScriptedMember, *arguments) for _ in range(count)]

    async def _offer_deposits(self) -> None:
        await self.network.run_command(
            "network", "link", "--sponsor", _SPONSORED_COUNT, "--per-hour", 10**6
        )

    async def _stage_races(self) -> None:
        """Without other members, the head stays the parent of both submissions."""
        rivals = await self._create_members(2)
        for inject_fault in (
            None,
            lambda: self._server.run_phase("partition_leader"),
            self._undo_recent_version,
            self._undo_and_partition_leader,
            self._revert_head,
        ):
            while not await members.run_race(rivals, _STAGED_RACE_TIMEOUT_S, inject_fault):
                _logger.info("A member had no result, so the race is repeated")

    async def _undo_and_partition_leader(self) -> None:
        await self._undo_recent_version()
        await self._server.run_phase("partition_leader_in_undo")

    async def _revert_head(self) -> None:
        await self._revert_version([(await self.client.fetch_json("/v1/head"))["version"]])

    def _has_new_honest_window(self, status: Json) -> bool:
        return any(
            (turn["window_end_ms"] or 0) > status["time_ms"] + _MIN_REMAINING_WINDOW_MS
            for turn in status["open_turns"]
            if turn["account_id"] not in self.recorder.scripted_ids
        )

    async def _upgrade_under_faults(self, fault_seconds: float, is_healed: asyncio.Event) -> None:
        await self._server.run_phase("faults")
        timer = asyncio.create_task(asyncio.sleep(fault_seconds))
        await asyncio.sleep(fault_seconds / 2)
        await self._server.run_phase("upgrade")
        self.network.upgraded_names.add("operator")
        activation = asyncio.create_task(self._activate_rules())
        await timer
        await self._server.run_phase("heal")
        await asyncio.wait_for(activation, 60)
        is_healed.set()

    async def _activate_rules(self) -> None:
        """The leader refuses until every server has reported the next release to it."""
        while (await self.network.run_command("network", "activate-rules", check=False))[0]:  # noqa: ASYNC110
            await asyncio.sleep(2)

    async def _wait_for_every_contributor(self) -> None:
        """Time out unless each honest contributor has a turn accepted after the last fault."""
        start_ms, account_ids = (await self.client.fetch_json("/v1/status"))["time_ms"], set()

        def has_every_author(status: Json) -> bool:
            turns = [turn for turn in status["open_turns"] if turn["assigned_ms"] > start_ms]
            account_ids.update(turn["account_id"] for turn in turns if turn["version"])
            return len(account_ids - self.recorder.scripted_ids) == len(CONTRIBUTORS)

        await self.wait_for_status(has_every_author)

    async def _archive_and_back_up(self) -> None:
        _logger.info("Waiting for version %d", _MIN_HEAD_FOR_ARCHIVE)
        await self.archive_versions(f"{self._url}/archive")
        self._server.is_archive_online = False
        await self._server.run_phase("erase")
        await self._server.run_phase("damage_blobs")
        await self._server.run_phase("reboot")
        await self.wait_for_versions(16)
        self._server.is_archive_online = True
        if not await self._revert_version(range(self._archived_count - 1, 0, -1)):
            raise RuntimeError(f"No version below {self._archived_count} can be reverted.")
        await self.wait_for_versions(12)
        await self._offer_deposits()
        await self._server.run_phase("back_up")
        await self._server.run_phase("create_account")
        await actors.redeem_link(self.recorder, _SPONSORED_COUNT)
        await self._wait_for_every_contributor()
        await self.wait_for_versions(8)
        await self._server.run_phase("withdraw")

    async def _close_network(self) -> None:
        await self.network.run_command("network", "close", "--explanation", "Test", "--yes")
        books = (await self.wait_for_status(lambda status: not status["open_turns"]))["books"]
        is_released = books["locked"] == books["reserved_rewards"] == 0
        self.recorder.record_assertion("5: closing releases every credit", is_released, books)

    async def wait_for_status(self, condition: Callable[[Json], object]) -> Json:
        async with asyncio.timeout(self.network.workload.status_timeout_s):
            while not condition(status := await self.client.fetch_json("/v1/status")):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        return status

    async def wait_for_versions(self, version_count: int) -> None:
        version = (await self.client.fetch_json("/v1/head"))["version"] + version_count
        await self.wait_for_status(lambda status: status["version"] >= version)

    @contextlib.asynccontextmanager
    async def _run_load(self, is_finished: asyncio.Event) -> AsyncIterator[None]:
        """`is_finished` ends only the scripted members, which slow the chain down."""
        network, recorder = self.network, self.recorder
        await self._server.run_phase("contribute")
        dropout_tokens = await network.create_vouchers(400, 1000)
        await asyncio.wait_for(actors.cause_overlapping_dropouts(recorder, dropout_tokens), 300)
        clients = [Client(recorder) for _ in range(7)]
        for client, token in zip(clients, await network.create_vouchers(10**5, 7), strict=True):
            await client.send_with_retries("/v1/requests", client.sign_redemption(token))
        account_ids, replica_ids = [item.account_id for item in clients], list(recorder.replica_ids)
        loops = [actors.run_challenger(clients.pop()), actors.run_downloader(Client(recorder))]
        loops.append(actors.run_registrations(recorder, await network.create_vouchers(400, 5000)))
        scripted = await self._create_members(5)
        loops += [scripted.pop().run_turns(index, is_finished) for index in (0, 2, 5)]
        loops.append(members.run_races(scripted, is_finished))
        loops.append(actors.run_dropouts(recorder, dropout_tokens, is_finished))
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
        await self._server.run_phase("stop")

    async def operate_until(self, is_finished: asyncio.Event) -> None:
        while not is_finished.is_set():
            await asyncio.sleep(8)
            await asyncio.gather(
                self.export_payouts(),
                self._undo_recent_version(lag=2),
                actors.redeem_link(self.recorder, 1),
            )
            await self._revert_head()

    async def _undo_recent_version(self, lag: int = 0) -> None:
        version = (await self.client.fetch_json("/v1/head"))["version"] - lag
        command = ("network", "undo", version, "--explanation", "Test")
        await self.network.run_command(*command, check=False)

    async def _revert_version(self, candidates: Iterable[int]) -> bool:
        """Revert the first candidate that is in the lineage."""
        for version in candidates:
            command = ("network", "revert", version, "--explanation", "Test")
            if not (await self.network.run_command(*command, check=False))[0]:
                return True
        return False

    async def export_payouts(self, *, check: bool = False) -> None:
        """`_batches` is the payment system."""
        command = ("network", "payouts", len(self._batches) + 1, "--json")
        options = [f"--paid-file=payouts-{index + 1}.csv" for index in range(len(self._batches))]
        exit_code, output = await self.network.run_command(*command, *options, check=check)
        if not exit_code and (payments := json.loads(output)["payments"]):
            self._batches.append(payments)

    async def check_payouts(self, lost_entries: list[Json]) -> list[Json]:
        """Return the ledger. `lost_entries` are that of the history before a restore."""
        await self.export_payouts(check=True)
        paid, entries = Counter(), await _fetch_ledger(self.client)
        for item in (item for batch in self._batches for item in batch):
            paid[item["account_id"]] += item["amount"]
        expected = compute_expected_payments(entries, lost_entries)
        is_equal = bool(paid) and paid == expected
        self.recorder.record_assertion("each credit is paid out once", is_equal, (paid, expected))
        return entries

    async def check_export(self) -> None:
        head, path = await self.client.fetch_json("/v1/head"), self.network.directory / "export"
        options = ("--invite", self._invite, "--version", head["version"], "-o", path)
        await self.network.run_command("model", "export", *options)
        is_equal = compute_weights_hash(path.read_bytes()) == head["weights_hash"]
        self.recorder.record_assertion("a mirror cannot alter an export", is_equal, head)

    async def archive_versions(self, url: str) -> None:
        """Wait until versions can be archived, and then until every replica has deleted them."""
        await self.wait_for_status(lambda status: status["version"] > _MIN_HEAD_FOR_ARCHIVE)
        command = ["mirror", "archive", "--keep", "1", "--json"]
        for index, directory in enumerate(self._server.archive_directories):
            command += [str(directory.absolute()), "--url", f"{url}/{index}"]
        while not self._archived_count:
            await self.wait_for_versions(8)
            _, output = await self.network.run_command(*command)
            self._archived_count = json.loads(output)["version_count"]
        await self._server.run_phase("await_deletion")
        versions, replica_ids = range(self._archived_count), self.recorder.replica_ids
        await asyncio.gather(
            *(self.download_versions(n, versions[n :: len(replica_ids)]) for n in replica_ids)
        )

    async def download_versions(self, replica_id: int, versions: Iterable[int]) -> None:
        client = Client(self.recorder, is_monotonic=False)
        for version in versions:
            paths = [await client.fetch_snapshot_path(version)]
            if version % _WHOLE_MODEL_INTERVAL == 0:
                paths.append(f"/v1/versions/{version}/weights")
            for path in paths:
                reply = await client.send_with_retries(
                    path, replica_id=replica_id, timeout_s=self.rebuild_timeout_s
                )
                is_saved, detail = reply["status"] == 200, (replica_id, path, reply["body"])
                self.recorder.record_assertion("1: every version is rebuilt", is_saved, detail)
                if not is_saved:
                    return

    async def collect_and_stop(self) -> None:
        """Isolate the replicas, read the versions and the ledger of each, and stop all servers."""
        head = await self.client.fetch_json("/v1/head")
        for replica_id in self.recorder.replica_ids:
            await self.client.send_with_retries("/v1/head", replica_id=replica_id)
        await self._server.run_phase("isolate")
        versions = range(self._archived_count, head["version"] + 1)
        await asyncio.gather(
            *(self.download_versions(index, versions) for index in self.recorder.replica_ids)
        )
        for replica_id in self.recorder.replica_ids:
            entries = await _fetch_ledger(Client(self.recorder), replica_id=replica_id)
            self.recorder.write_record("ledger", replica_id=replica_id, entries=entries)
        await self._server.run_phase("stop")

    async def restore_backup(self) -> None:
        """Erase every disk and restore one replica. `recorder` must be that of the new history."""
        recorder, old_client = self.recorder, self.client
        self.client, old_client.recorder = Client(recorder), recorder
        await self._server.run_phase("restore")
        for replica_id in recorder.replica_ids:
            reply = await old_client.send_attempt(replica_id, "/v1/head")
            is_refused = reply["body"].get("code") in ("history_diverged", "replica_behind")
            recorder.record_assertion("3: a restore is not silent", is_refused, reply["body"])
        head = await self.client.fetch_json("/v1/head")
        await self.download_versions(0, range(self._archived_count, head["version"] + 1))
        await self.network.run_command("network", "accept-restore")
        await self._server.run_phase("accept_restore")


async def _fetch_ledger(client: Client, **options: int) -> list[Json]:
    entries: list[Json] = []
    while True:
        reply = await client.send_with_retries(f"/v1/ledger?start={len(entries) + 1}", **options)
        entries += reply["body"]
        if len(entries) >= reply["index"]:
            return entries
