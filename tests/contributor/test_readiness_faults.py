"""Faults between a call and its turn must not lead to a fee."""

import asyncio
import shutil

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.link import Link
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.requirements import LimitError
from tests.contributor.scripted import ScriptedContributor


async def test_disk_that_fills_up_during_a_call_locks_no_deposit(network, monkeypatch):
    state = await network.create_account()
    full_usage = shutil.disk_usage(state.path)._replace(free=0)

    class FullDiskContributor(ScriptedContributor):
        async def obtain_version(self, version):
            await super().obtain_version(version)
            monkeypatch.setattr(shutil, "disk_usage", lambda path: full_usage)

    with pytest.raises(LimitError, match="has 0 free bytes"):
        await network.contribute(state, contributor_type=FullDiskContributor)
    assert (await network.get_account(state)).turn_ids == ()


async def test_turn_after_failed_probes_assumes_the_slowest_uplink(network, monkeypatch):
    budgets, replica_ids = [], []

    async def fail_probe(self, replica_id, data):
        replica_ids.append(replica_id)
        raise NetworkUnavailableError("The probe timed out.")

    class RecordingContributor(ScriptedContributor):
        async def start_session(self, turn):
            budgets.append(await super().start_session(turn))
            return budgets[-1]

    monkeypatch.setattr(NetworkClient, "send_upload_probe", fail_probe)
    await network.contribute(await network.create_account(), contributor_type=RecordingContributor)
    assert len(replica_ids) >= 3
    assert budgets[0].min_upload_ms == pytest.approx(budgets[0].interval_ms / 2)


async def measure_turn_uplink(network):
    """Return the uplink's rate in the budget of one turn."""
    budgets = []

    class RecordingContributor(ScriptedContributor):
        async def start_session(self, turn):
            budgets.append(await super().start_session(turn))
            return budgets[-1]

    await network.contribute(await network.create_account(), contributor_type=RecordingContributor)
    return budgets[0].uplink_bytes_per_s


@pytest.mark.parametrize("completed_count", [0, 1])
async def test_probe_is_repeated_after_an_outage(network, monkeypatch, completed_count):
    """The outage lasts until a read, which retries, has waited for its end."""
    outcomes, is_down, get_status = [], False, NetworkClient.get_status

    async def send_probe(self, replica_id, data):
        nonlocal is_down
        is_down |= len(outcomes) == completed_count
        outcomes.append(not is_down)
        if is_down:
            raise NetworkUnavailableError("The connection was refused.")

    async def wait_for_status(self, **options):
        nonlocal is_down
        is_down = False
        return await get_status(self, **options)

    monkeypatch.setattr("mirelay.contributor.check.link_probe._FIRST_CHUNK_BYTES", 1)
    monkeypatch.setattr(NetworkClient, "send_upload_probe", send_probe)
    monkeypatch.setattr(NetworkClient, "get_status", wait_for_status)
    await measure_turn_uplink(network)
    assert outcomes[completed_count : completed_count + 2] == [False, True]


@pytest.mark.parametrize(
    "has_earlier_rate",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="F938"))],
)
async def test_replica_that_pauses_during_the_probe_lowers_no_rate(
    network, monkeypatch, has_earlier_rate
):
    delays_s, initialize_link = [3], Link.__init__

    def initialize_measured_link(self):
        initialize_link(self)
        self.uplink.record_transfer(1_000_000, 1.0)

    if has_earlier_rate:
        monkeypatch.setattr(Link, "__init__", initialize_measured_link)

    async def send_probe(self, replica_id, data):
        await asyncio.sleep(delays_s.pop() if delays_s else 0.001)

    monkeypatch.setattr(NetworkClient, "send_upload_probe", send_probe)
    assert await measure_turn_uplink(network) > 32 * 1024


@pytest.mark.parametrize("has_first_probe", [True, False])
async def test_failed_repetitions_keep_only_the_rate_of_this_call(
    network, monkeypatch, has_first_probe
):
    """The uplink has become slower, and all later probes reach stopped replicas."""
    delays_s, initialize_link = [2.1] * has_first_probe, Link.__init__

    def initialize_measured_link(self):
        initialize_link(self)
        self.uplink.record_transfer(1_000_000, 1.0)

    async def send_probe(self, replica_id, data):
        if not delays_s:
            raise NetworkUnavailableError("The connection was refused.")
        await asyncio.sleep(delays_s.pop())

    rates, measure_uplink = [], ScriptedContributor._measure_uplink

    async def record_rate(self, replica_id):
        await measure_uplink(self, replica_id)
        rates.append(self.client.link.uplink.bytes_per_s)

    monkeypatch.setattr(Link, "__init__", initialize_measured_link)
    monkeypatch.setattr(NetworkClient, "send_upload_probe", send_probe)
    monkeypatch.setattr(ScriptedContributor, "_measure_uplink", record_rate)
    await measure_turn_uplink(network)
    assert 0 < (rates[0] or 0) < 16 * 1024 if has_first_probe else rates[0] is None


async def test_turn_is_withdrawn_after_a_local_error(network):
    state, check_count = await network.create_account(), 0

    class FailingContributor(ScriptedContributor):
        async def check_result(self, turn, result):
            nonlocal check_count
            check_count += 1
            raise OSError("No space left on device")

    with pytest.raises(OSError, match="No space left"):
        await network.contribute(state, contributor_type=FailingContributor)
    assert check_count == 1
    assert (await network.wait_for_turn(1)).settlement.reason_code == "withdrawn"
