"""Takes the nodes of one machine through the phases of a run."""

import asyncio
import contextlib
import shutil
import signal
from pathlib import Path

from blake3 import blake3

from benchmarks.promise_check.faults import FaultInjector
from benchmarks.promise_check.network import (
    CONTRIBUTORS,
    LINK_CONTRIBUTORS,
    REPLICAS,
    SERVERS,
    VALIDATORS,
)
from benchmarks.promise_check.phases import BACKUP_REPLICA, Phase
from benchmarks.promise_check.supervisor import Supervisor

_MAJORITY_OUTAGE_S = 4  # Longer than the window.
_REPAIR_TIMEOUT_S = 200
_FAULT_PHASES = ("faults", "upgrade")


class Host:
    def __init__(
        self, supervisor: Supervisor, injector: FaultInjector, phases: list[Phase]
    ) -> None:
        self._supervisor = supervisor
        self._network = supervisor.network
        self._injector = injector
        self._phases = phases
        self._phase = phases[0]
        self._handlers = {
            "start": self._start_server,
            "partition_leader": injector.start_leader_partition,
            "partition_leader_in_undo": injector.start_leader_partition,
            "reboot": self._reboot_node,
            "damage_blobs": self._damage_blobs,
            "create_account": self._create_account,
            "withdraw": self._withdraw_credits,
            "contribute": self._start_contributor,
            "separate_link_faults": lambda _: injector.inject_separate_link_faults(),
            "pause_majority": lambda name: supervisor.pause_node(name, _MAJORITY_OUTAGE_S),
            "sustained_link_faults": lambda _: injector.inject_sustained_link_faults(),
            "upgrade": self._upgrade_server,
            "heal": supervisor.wait_until_current,
            "await_deletion": self._wait_for_deletion,
            "erase": self._erase_disk,
            "back_up": self._create_backup,
            "stop": self._stop_node,
            "isolate": self._isolate_replica,
            "restore": self._restore_backup,
            "accept_restore": self._accept_restore,
        }

    async def run_phases(self) -> None:
        """A start in a later phase than the first is taken to follow a power loss."""
        supervisor = self._supervisor
        names = supervisor.locks.keys()
        await asyncio.gather(*map(self._network.configure_server, names & SERVERS))
        first_index = max(await supervisor.call_observer("/phase"), 0)
        if self._phases[first_index].name in (*_FAULT_PHASES, "heal"):
            for name in names:
                await self._resume_node(name, self._phases[: first_index + 1])
        async with asyncio.TaskGroup() as group:
            injection = self._injector.inject_while(lambda: self._phase.name in _FAULT_PHASES)
            tasks = list(map(group.create_task, (injection, supervisor.restart_exited_nodes())))
            for index, phase in list(enumerate(self._phases))[first_index:]:
                while await supervisor.call_observer("/phase") < index:  # noqa: ASYNC110
                    await asyncio.sleep(0.2)
                self._phase = phase
                await asyncio.gather(*(self._run_phase(index, n) for n in names & phase.nodes))
                if not any(names & later.nodes for later in self._phases[index + 1 :]):
                    break
            for task in tasks:
                task.cancel()

    async def _run_phase(self, index: int, name: str) -> None:
        async with self._supervisor.locks[name]:
            if handler := self._handlers.get(self._phases[index].name):
                await handler(name)
        await self._supervisor.send_record("completion", phase_index=index, node=name)

    async def _resume_node(self, name: str, started_phases: list[Phase]) -> None:
        if Phase("upgrade", [name]) in started_phases:
            self._network.upgraded_names |= {name, "operator"}
        self._network.delete_write_counter(name)
        await self._supervisor.send_fault("power_loss", name)
        await self._supervisor.start_node(name)

    async def _start_server(self, name: str) -> None:
        await self._supervisor.start_node(name)
        await self._supervisor.wait_until_current(name)

    async def _start_contributor(self, name: str) -> None:
        """A link is used at every start, which must give a second deposit only after a restore."""
        network = self._network
        if name in LINK_CONTRIBUTORS:
            link = (await self._supervisor.client.fetch_json("/v1/pages/network"))["link"]
            await network.run_command("join", link, "--directory", name)
        elif not network.get_log_path(name).exists():
            [voucher] = await network.create_vouchers(100_000, 1)
            options = ("--voucher", voucher, "--directory", name)
            await network.run_command("join", await network.read_invite(), *options)
        await self._supervisor.start_node(name)

    async def _create_account(self, name: str) -> None:
        await self._supervisor.stop_node(name)
        for path in self._network.get_node_directory(name).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        self._network.sync_disk(name)
        await self._start_contributor(name)

    async def _withdraw_credits(self, name: str) -> None:
        """The command is refused for an account without a reward, which the ledger then shows."""
        command = ("withdraw", "all" if name in LINK_CONTRIBUTORS else 1000, "--directory", name)
        await self._network.run_command(
            *command, "--payout-reference", name, check=name not in LINK_CONTRIBUTORS
        )

    async def _reboot_node(self, name: str) -> None:
        await self._supervisor.cut_power(name)
        await self._start_server(name)
        await self._supervisor.send_fault("reboot", name)

    async def _damage_blobs(self, name: str) -> None:
        """Flip a bit in each frozen blob and in a recent segment, and wait for their repair."""
        client = self._supervisor.client
        version = (await client.fetch_json("/v1/head"))["version"] - 32
        versions = await client.fetch_json(f"/v1/versions?start={version}")
        hashes = [next(blob["hash"] for item in versions for blob in item["segments"])]
        hashes += [item["blob"]["hash"] for item in await client.fetch_frozen_blobs()]
        paths = [self._network.root / name / "data/store/blobs" / item for item in hashes]
        for path in paths:
            with path.open("r+b") as file:
                content = file.read()
                file.seek(len(content) // 2)
                file.write(bytes([content[len(content) // 2] ^ 1]))
        await self._supervisor.send_fault("corrupt_blob", name)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REPAIR_TIMEOUT_S):
                while paths := await asyncio.to_thread(_list_damaged_paths, paths):  # noqa: ASYNC110
                    await asyncio.sleep(1)
        await self._supervisor.send_assertion("1: a blob is repaired", not paths, str(paths))

    async def _upgrade_server(self, name: str) -> None:
        self._network.upgraded_names |= {name, "operator"}
        await self._supervisor.stop_node(name, signal.SIGTERM)
        await self._start_server(name)

    async def _wait_for_deletion(self, name: str) -> None:
        """The archive also has the frozen blobs, which a replica keeps."""
        hashes = set(await self._supervisor.call_observer("/archived-hashes"))
        frozen_blobs = await self._supervisor.client.fetch_frozen_blobs()
        hashes -= {item["blob"]["hash"] for item in frozen_blobs}
        directory = self._network.root / name / "data/store/blobs"
        while not hashes.isdisjoint(path.name for path in directory.iterdir()):  # noqa: ASYNC110
            await asyncio.sleep(0.5)

    async def _erase_disk(self, name: str) -> None:
        await self._supervisor.stop_node(name)
        self._network.erase_disk(name)
        await self._start_server(name)
        await self._supervisor.send_fault("empty_disk", name)
        if name in REPLICAS:
            paths = list((self._network.root / name).glob("data/checkpoints/*.safetensors"))
            await self._supervisor.send_assertion("1: a checkpoint is repaired", paths, name)

    async def _create_backup(self, name: str) -> None:
        config_path = self._network.get_config_path(name)
        await self._network.run_command("backup", "create", config_path, "backup")

    async def _stop_node(self, name: str) -> None:
        await self._supervisor.stop_node(name)
        _, marker, rest = self._network.get_log_path(name).read_text().partition("Traceback")
        await self._supervisor.send_assertion("no traceback", not marker, f"{name}{rest[:500]}")

    async def _isolate_replica(self, name: str) -> None:
        """Without peers and cached weights, it must rebuild each version from its own blobs."""
        for peer in REPLICAS:
            self._network.links[peer, name].block_count += 1
        for path in (self._network.root / name).glob("data/snapshots/*.safetensors"):
            path.unlink(missing_ok=True)

    async def _restore_backup(self, name: str) -> None:
        network = self._network
        for peer in REPLICAS:
            network.links[peer, name].block_count -= 1
        network.erase_disk(name)
        if name == BACKUP_REPLICA:
            await network.run_command(
                "backup", "restore", "--keep-keys", "backup", network.get_config_path(name)
            )
        await self._start_server(name)

    async def _accept_restore(self, name: str) -> None:
        """One validator keeps the cache of the lost history."""
        if name in CONTRIBUTORS:
            await self._network.run_command("ledger", "accept-restore", "--directory", name)
            return
        if name != VALIDATORS[0]:
            self._network.erase_disk(name)
        await self._supervisor.start_node(name)


def _list_damaged_paths(paths: list[Path]) -> list[Path]:
    def is_intact(path: Path) -> bool:
        try:
            return blake3(path.read_bytes()).hexdigest() == path.name
        except FileNotFoundError:
            return False

    return [path for path in paths if not is_intact(path)]
