"""What a laptop's owner relies on: the check, limits, the battery, and stopping at any time."""

import asyncio
import dataclasses
import signal
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from mirelay.cli.activities import ContributorActivity
from mirelay.cli.check_text import format_report
from mirelay.cli.sessions import Session
from mirelay.contributor import battery
from mirelay.contributor.account import join_network
from mirelay.contributor.check.findings import Verdict
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.requirements import LimitError, Limits
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.api import MAX_UPLOAD_CHUNK_BYTES, QueueState
from mirelay.protocol.errors import RequestError
from mirelay.protocol.pages import PaySummary
from mirelay.simulation.cluster.processes import ProcessGroup
from tests.contributor.network import (
    EXAMPLES_PER_TURN,
    run_in_background,
    run_network,
    write_dataset,
)
from tests.contributor.scripted import (
    ScriptedContributor,
    wait_for_condition,
)
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

# The process is stopped during its download, so it need not import torch first.
DOWNLOADING_PROGRAM = """
import asyncio
from mirelay.cli.main import main
from mirelay.contributor.host import Contributor
Contributor.load_trainer = lambda contributor: asyncio.sleep(0)
main()
"""


async def run_check(state, data_path, limits):
    with state.lock_device() as device:
        session = Session(device, data_path, None, limits)
        await session.verify_check()
        report = await session.run_check()
        return report, {item.topic: item for item in report.findings}


async def test_check_needs_no_voucher_and_names_each_remedy(network, tmp_path, monkeypatch):
    state = StateDirectory(tmp_path / "newcomer")
    await join_network(state, network.operator.invite, None)
    data_path = network.create_options().data_path
    report, findings = await run_check(state, data_path, Limits())
    assert (report.has_passed, findings["Credits"].verdict) == (True, Verdict.WARNING)
    assert findings["Data"].verdict is findings["Upload"].verdict is Verdict.OK
    assert report.practice.backend in findings["Speed"].detail
    text = " ".join(format_report(report).split())
    assert "locks a deposit" in text and "reveals your mix of classes" in text
    assert "No turn is settled yet" in text
    paid_report = replace(report, pay=PaySummary(7, 4, 50, 1, 400))
    assert "last 7 turns, 4 were paid, with a mean reward of 12.5, and 1 lost" in " ".join(
        format_report(paid_report).split()
    )
    status = await network.client.get_status()
    assert (status.account_count, status.ticket_count) == (0, 0)

    small_path = write_dataset(tmp_path / "small.json", 5, 99)
    report, findings = await run_check(state, small_path, Limits())
    assert (report.has_passed, findings["Data"].verdict) == (False, Verdict.FAILED)

    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=0))
    monkeypatch.setattr(psutil.Process, "memory_info", lambda process: SimpleNamespace(rss=1))
    report, findings = await run_check(state, data_path, Limits())
    assert (report.practice, findings["Memory"].verdict) == (None, Verdict.FAILED)
    assert "Remedy: Close other programs" in format_report(report)

    for limits, option in (
        (Limits(disk_bytes=1000), "--max-disk"),
        (Limits(upload_bytes_per_s=1), "--max-upload"),
        (Limits(download_bytes_per_s=1), "--max-download"),
    ):
        with pytest.raises(LimitError, match=f"{option} .* cannot work"):
            await run_check(state, data_path, limits)


@pytest.mark.parametrize("topic", ["memory", "disk"])
async def test_insufficient_resource_locks_no_deposit(network, monkeypatch, topic):
    name = f"mirelay.contributor.check.resources.measure_available_{topic}_bytes"
    monkeypatch.setattr(name, lambda *arguments: 1000)
    state, pattern = await network.create_account(), f"(?i){topic}: .* 1.0 kB available"
    with state.lock_device() as device, pytest.raises(LimitError, match=pattern):
        await Session(device, state.path, None, Limits()).verify_contribution(None)
    with pytest.raises(LimitError, match=pattern):  # Also when the call comes, days later.
        await network.contribute(state)
    assert (await network.get_account(state)).turn_ids == ()


async def test_upload_probe_is_bounded_and_rate_limited(tmp_path):
    async with run_network(tmp_path, has_validator=False) as network:
        with pytest.raises(RequestError, match="request_too_large"):
            await network.client.send_upload_probe(0, bytes(MAX_UPLOAD_CHUNK_BYTES + 1))
        with pytest.raises(RequestError, match="rate_limited"):
            for _ in range(48):
                await network.client.send_upload_probe(0, bytes(MAX_UPLOAD_CHUNK_BYTES))


@pytest.mark.parametrize(
    ("scopes", "expected"),
    [([], True), (["Device"], False), (["Device", None], True), (["System"], True)],
)
def test_battery_of_a_peripheral_does_not_count(tmp_path, monkeypatch, scopes, expected):
    monkeypatch.setattr(psutil, "sensors_battery", lambda: SimpleNamespace(power_plugged=False))
    monkeypatch.setattr(battery, "_POWER_SUPPLY_DIRECTORY", tmp_path)
    for index, scope in enumerate(scopes):
        (directory := tmp_path / f"battery-{index}").mkdir()
        (directory / "type").write_text("Battery\n")
        if scope is not None:
            (directory / "scope").write_text(f"{scope}\n")
    assert battery.is_on_battery() is expected


async def test_no_turn_starts_on_battery_and_a_begun_turn_finishes(network, monkeypatch):
    power, contributors = SimpleNamespace(power_plugged=False), []
    monkeypatch.setattr(psutil, "sensors_battery", lambda: power)
    monkeypatch.setattr(battery, "_has_only_peripheral_batteries", lambda: False)
    monkeypatch.setattr(battery, "CHECK_INTERVAL_S", 0.02)

    class LaptopContributor(ScriptedContributor):
        async def run(self, *arguments):
            contributors.append(self)
            async with run_in_background(battery.watch_battery(self.set_availability)):
                await super().run(*arguments)

    async def unplug_machine():
        power.power_plugged = False
        await wait_for_condition(lambda: not contributors[0].core.is_available)

    async def get_queue_state():
        reply = contributors and contributors[0].core.reply
        return reply and reply.state

    state, options = (
        await network.create_account(),
        network.create_options(before_step=unplug_machine),
    )
    async with run_in_background(network.contribute(state, options, LaptopContributor)) as task:
        await wait_until(get_queue_state, lambda value: value is QueueState.WAITING)
        (other_turn,) = await network.contribute(await network.create_account("desktop"))
        assert (other_turn.turn_id, other_turn.ticket_number) == (1, 2)
        power.power_plugged = True
        (turn,) = await task
    assert (turn.ticket_number, turn.version) == (1, 2)


async def test_exit_is_not_reported_as_battery_power(network):
    headlines = []

    class ObservedContributor(ScriptedContributor):
        async def sign_off(self):
            await super().sign_off()
            headlines.append(ContributorActivity(self).get_activity().headline)

    await network.contribute(await network.create_account(), None, ObservedContributor)
    assert headlines == ["Stopping."]


async def test_signals_lose_neither_the_ticket_nor_a_partial_download(tmp_path):
    async with run_network(tmp_path) as network:
        state, options = await network.create_account(), network.create_options()
        size_bytes = (await network.client.get_genesis()).weights.size_bytes
        command = [sys.executable, "-c", DOWNLOADING_PROGRAM, "contribute", options.data_path]
        command += ["--max-download=0.05", "--allow-battery", "--directory", state.path]
        log_path, sizes = tmp_path / "contributor.log", [0]

        async def get_partial_bytes():
            sizes.append(sum(path.stat().st_size for path in state.path.glob("weights/*.partial")))
            return sizes[-1]

        with ProcessGroup() as group:
            for signal_number in (signal.SIGINT, signal.SIGKILL, signal.SIGTERM):
                process, start_bytes = group.start_process(command, log_path), sizes[-1]
                await wait_until(get_partial_bytes, start_bytes.__lt__)
                process.send_signal(signal_number)
                exit_code = await asyncio.to_thread(process.wait)
                assert exit_code in (128 + signal_number, -signal.SIGKILL), log_path.read_text()
                assert (await network.get_account(state)).ticket.number == 1
                await get_partial_bytes()
        assert sizes == sorted(sizes)
        assert not {"Traceback", "\x1b"} & {*log_path.read_text().split(), *log_path.read_text()}

        class CountingContributor(ScriptedContributor):
            async def start_session(self, turn):
                assert self.client.link.downlink.total_bytes == size_bytes - sizes[-1]
                return await super().start_session(turn)

        (turn,) = await network.contribute(state, options, CountingContributor)
        assert (turn.turn_id, turn.ticket_number, turn.version) == (1, 1, 1)


async def test_step_time_of_a_busy_machine_is_measured_again_at_the_next_call(network):
    class BusyContributor(ScriptedContributor):
        async def run(self, *arguments):
            await self.load_trainer()
            self.benchmark_budget = dataclasses.replace(self.benchmark_budget, step_ms=1e9)
            await super().run(*arguments)

    state = await network.create_account()
    (turn,) = await network.contribute(state, network.create_options(), BusyContributor)
    assert (turn.version, len(UsedExamples(state).ids)) == (1, EXAMPLES_PER_TURN)
