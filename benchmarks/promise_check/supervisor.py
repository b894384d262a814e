"""Starts and stops the nodes of one machine, and reports to the observer."""

import asyncio
import contextlib
import signal
from typing import Any

import aiohttp

from benchmarks.promise_check.ledger_checker import Json
from benchmarks.promise_check.network import CONTRIBUTORS, REPLICAS, Network
from benchmarks.promise_check.recorder import Client
from benchmarks.promise_check.workloads import COLLECTION_PHOTO_COUNT

_RECOVERY_TIMEOUT_S = 300


class Supervisor:
    def __init__(self, network: Network, client: Client, url: str, names: list[str]) -> None:
        self.network = network
        self.client = client
        self.locks = {name: asyncio.Lock() for name in names}  # Held during a fault or a phase.
        self.corrupted_names: set[str] = set()
        self._url = url

    async def call_observer(self, path: str, record: Json | None = None) -> Any:
        session, method = self.client.recorder.session, "POST" if record else "GET"
        async with asyncio.timeout(_RECOVERY_TIMEOUT_S):
            while True:
                with contextlib.suppress(aiohttp.ClientError, OSError):
                    async with (
                        asyncio.timeout(4),
                        session.request(method, self._url + path, json=record) as response,
                    ):
                        return await response.json()
                await asyncio.sleep(0.2)

    async def send_record(self, kind: str, **fields: Any) -> None:
        await self.call_observer("/records", {"kind": kind, **fields})

    async def send_assertion(self, name: str, is_true: object, detail: str) -> None:
        await self.send_record("assertion", name=name, is_true=bool(is_true), detail=detail)

    async def send_fault(self, kind: str, name: str) -> None:
        await self.send_record("fault", name=f"{name.partition('-')[0]} {kind}", node=name)

    async def send_availability(self, name: str, *, is_stopped: bool) -> None:
        """Call this after a stop and before a start, so that the record understates the outage."""
        if name in REPLICAS:
            await self.send_record("availability", node=name, is_stopped=is_stopped)

    async def start_node(self, name: str) -> None:
        await self.send_availability(name, is_stopped=False)
        self.network.start_node(name)

    async def stop_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        await self.network.stop_node(name, signal_number)
        await self.send_availability(name, is_stopped=True)

    async def cut_power(self, name: str) -> None:
        """Without a disk image, it loses only the processes and the write counter."""
        if name not in self.network.disks:
            await self.stop_node(name)
            self.network.delete_write_counter(name)
            return
        has_lost_write = await self.network.cut_power(name)
        await self.send_availability(name, is_stopped=True)
        if has_lost_write:
            await self.send_fault("lost_unsynced_writes", name)

    async def pause_node(self, name: str, duration_s: float) -> None:
        process = self.network.processes[name]
        process.send_signal(signal.SIGSTOP)
        await self.send_availability(name, is_stopped=True)
        await asyncio.sleep(duration_s)
        await self.send_availability(name, is_stopped=False)
        process.send_signal(signal.SIGCONT)

    async def wait_until_current(self, name: str) -> None:
        """Only a replica has a recovery to wait for."""
        if name in REPLICAS:
            async with asyncio.timeout(_RECOVERY_TIMEOUT_S):
                while not await self.client.is_replica_current(REPLICAS.index(name)):  # noqa: ASYNC110
                    await asyncio.sleep(0.1)

    async def restart_exited_nodes(self) -> None:
        """Only refusals or its last photo stop a contributor, and a corrupted snapshot a server."""
        while True:
            await asyncio.sleep(0.2)
            for name in self.locks:
                process = self.network.processes.get(name)
                if process is None or process.poll() is None:
                    continue
                output = " ".join(self.network.get_log_path(name).read_text()[-500:].split())
                is_expected = name in CONTRIBUTORS and "consecutive turns" in output
                is_expected |= name in self.corrupted_names and "state snapshot" in output
                if f" unused examples of {COLLECTION_PHOTO_COUNT}," in output:
                    # Fast cores read up to 500 photos in a turn, so a collection must repeat.
                    (self.network.directory / name / "used-examples.msgpack").unlink()
                    (self.network.directory / name / "nonce.key").unlink()
                    is_expected = True
                self.network.start_node(name)
                await self.send_assertion("no unexpected exit", is_expected, f"{name}: {output}")
