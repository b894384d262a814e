"""A short run of the promise check on real processes, which its checker then judges.

A whole run takes over 20 minutes and draws its faults at random. This one has fixed faults, and
waits for each event that it asserts.
"""

import asyncio
import json
from unittest.mock import patch

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.faults import FaultInjector
from benchmarks.promise_check.host import Host
from benchmarks.promise_check.members import run_race
from benchmarks.promise_check.network import (
    CONTRIBUTORS,
    PORT_COUNT,
    REPLICAS,
    VALIDATORS,
    Network,
)
from benchmarks.promise_check.observer import Observer
from benchmarks.promise_check.phases import Phase
from benchmarks.promise_check.recorder import Client, open_recorder
from benchmarks.promise_check.supervisor import Supervisor
from mirelay.simulation.cluster.processes import ProcessGroup, reserve_ports

SERVERS = REPLICAS + VALIDATORS[:1]
PHASES = [
    Phase("start", SERVERS),
    Phase("contribute", CONTRIBUTORS[:1]),
    Phase("stop", CONTRIBUTORS[:1]),
    Phase("reboot", REPLICAS),
    Phase("isolate", REPLICAS),
    Phase("stop", SERVERS),
]
RACE_TIMEOUT_S = 30
TIMEOUT_SETTINGS = ("lease_ms=30000", "slot_ms=30000", "turn_timeout_ms=120000")


class ShortObserver(Observer):
    rebuild_timeout_s = 300  # The rebuilding process starts slowly on busy cores.

    async def run_short_phases(self):
        server, network = self._server, self.network
        async with server.listen(self._url):
            await server.run_phase("start")
            # On busy cores, the default timeouts would end most turns.
            await network.run_command("network", "set", *TIMEOUT_SETTINGS, "--explanation", "Test")
            await network.run_command("network", "fund")
            rivals = await self._create_members(2)
            while not await run_race(rivals, RACE_TIMEOUT_S):
                pass
            await rivals[0].run_turn("wrong_hash")
            await server.run_phase("contribute")
            await self.wait_for_versions(2)  # No scripted member has a ticket.
            await network.run_command("network", "pause")
            await self.wait_for_status(lambda item: item["is_paused"] and not item["open_turns"])
            await server.run_phase("stop")
            await server.run_phase("reboot")
            await self.collect_and_stop()


async def record_history(network, ports):
    url, path = f"http://127.0.0.1:{ports.pop()}", network.directory / "history.jsonl"
    await network.create_files(["127.0.0.1"] * len(REPLICAS), ports)
    invite = await network.read_invite()
    async with (
        open_recorder(invite, path) as recorder,
        open_recorder(invite, network.directory / "host.jsonl") as host_recorder,
        asyncio.TaskGroup() as group,
    ):
        client = Client(host_recorder, is_monotonic=False)
        supervisor = Supervisor(network, client, url, [*SERVERS, CONTRIBUTORS[0]])
        host = Host(supervisor, FaultInjector(supervisor, 0, is_server_only=False), PHASES)
        host_task = group.create_task(host.run_phases())
        await ShortObserver(network, invite, recorder, url, PHASES).run_short_phases()
        host_task.cancel()
    return list(map(json.loads, path.read_text().splitlines()))


def test_checker_accepts_a_real_history_and_detects_changes_to_it(tmp_path):
    with reserve_ports(PORT_COUNT + 1) as ports, ProcessGroup() as group:
        records = asyncio.run(record_history(Network(tmp_path, group), ports))
    checker = Checker(records).check_history()
    assert checker.violations == {}
    for name in ("race", "wrong_hash rejected: hash_mismatch", "honest paid: checks_passed"):
        assert checker.coverage[name], name
    assert checker.coverage["fault replica reboot"] == len(REPLICAS)

    entries = max((item["entries"] for item in records if item["kind"] == "ledger"), key=len)
    items = [*records, *(event for entry in entries for event in entry["events"])]

    def find_item(**fields):
        return next(item for item in reversed(items) if fields.items() <= item.items())

    head = find_item(path="/v1/head", status=200)
    for name, item, changes in [
        ("1: no observed entry is lost", head, {"index": 10**9}),
        ("2: one child of the head", find_item(type="version_accepted"), {"parent_version": -1}),
        ("3: reads are monotonic", head, {"min_index": 10**9}),
        ("4: pay follows the rules of the assignment", find_item(outcome="paid"), {"reward": -1}),
        ("5: a rejection forfeits", find_item(outcome="rejected"), {"forfeited": 0}),
    ]:
        with patch.dict(item, changes):
            assert name in Checker(records).check_history().violations
