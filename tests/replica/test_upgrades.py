"""Processes whose code differs, in one network."""

from unittest.mock import AsyncMock

import pytest

from mirelay.client import network_client
from mirelay.operator import administration
from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol import reasons, rules_versions
from mirelay.protocol.commands import ActivateRules
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.replica.core import ReplicaCore
from mirelay.validator.connection import create_validator_client
from tests.support.releases.open_turns import ARCHIVE_PATH
from tests.support.releases.stored_data import extract_archive, start_stored_network
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


@pytest.fixture
async def network(tmp_path, monkeypatch):
    """Stops before `monkeypatch` is undone, as a follower may have yet to apply the new rules."""
    async with start_stored_network(extract_archive(ARCHIVE_PATH, tmp_path)) as network:
        yield network


async def wait_for_health(network, condition=lambda health: health.is_healthy):
    return await wait_until(lambda: fetch_network_health(network.operator.invite), condition)


async def test_reworded_text_forks_no_replica_and_status_reports_a_real_fork(network, monkeypatch):
    index = (await network.operator.set_paused(True)).ledger_index
    (expected_entry,) = await wait_until(lambda: network.client.get_stored_entries(index, 1), bool)
    await network.stop_replica(2)
    monkeypatch.setitem(reasons._TEMPLATES, "operator_paused", "The network was paused.")
    await network.start_replica(2)
    await wait_for_health(network)
    assert await network.client.get_replica_entry(2, index) == expected_entry

    read_entries = ReplicaCore.read_entries

    def read_forked_entries(core, start_index, count):
        page = read_entries(core, start_index, count)
        is_forked = core.peers.replica_id == 2
        return page.replace(b'"time_ms":', b'"time_ms":1') if is_forked else page

    monkeypatch.setattr(ReplicaCore, "read_entries", read_forked_entries)
    health = await wait_for_health(network, lambda health: health.divergence)
    hashes = health.divergence.hashes
    assert hashes[0] == hashes[1] != hashes[2]
    assert not health.is_healthy
    assert "ledger_diverged" in [finding.code for finding in list_findings(health, 0)]


async def test_activation_waits_for_every_process_and_then_refuses_old_ones(network, monkeypatch):
    next_version = MAX_RULES_VERSION + 1

    async def activate_rules():
        await network.client.submit_request(network.operator.key, ActivateRules(next_version))

    async def fetch_refusal():
        with pytest.raises(RequestError) as refusal:
            await activate_rules()
        return str(refusal.value)

    await wait_for_health(network)
    await wait_until(fetch_refusal, lambda text: text.count("supports up to") == 3)
    monkeypatch.setattr(rules_versions, "MAX_RULES_VERSION", next_version)
    for index in range(3):
        await network.stop_replica(index)
        await network.start_replica(index)
    await wait_until(fetch_refusal, lambda text: ": validator 0 has not reported" in text)
    paths = sorted(network.directory.glob("network/validator-*/config.toml"))
    configs = [load_config(path, ValidatorConfig) for path in paths]
    for config in configs:
        async with create_validator_client(config, None) as client:
            await client.poll_job("gate-3")
            assert f": validator {config.index} supports up to" in await fetch_refusal()
            with monkeypatch.context() as patch:
                patch.setattr(network_client, "MAX_RULES_VERSION", next_version)
                await client.poll_job("gate-3")
    await activate_rules()
    assert (await network.client.get_status()).rules_version == next_version
    async with create_validator_client(configs[0], None) as client:
        with pytest.raises(RequestError, match="Upgrade Mirelay"):
            await client.poll_job()


async def test_activation_never_exempts_a_leader_that_lacks_the_rules(network, monkeypatch):
    """F2144: the command checks that too, because a leader of 0.4.0 does not."""
    next_version = MAX_RULES_VERSION + 1
    health = await wait_for_health(network)
    (leader_id,) = (item.replica_id for item in health.replicas if item.status.is_leader)
    exempt_members = (f"replica-{leader_id}", "validator-0")
    with pytest.raises(RequestError, match=f"replica {leader_id} supports up to"):
        request = ActivateRules(next_version, exempt_members)
        await network.client.submit_request(network.operator.key, request)
    monkeypatch.setattr(administration, "MAX_RULES_VERSION", next_version)
    with pytest.raises(ValueError, match="Upgrade or stop it"):
        await network.operator.activate_rules(exempt_members)
    monkeypatch.setattr(administration, "fetch_replica_health", AsyncMock(return_value=[]))
    with pytest.raises(ValueError, match="No reachable replica leads"):
        await network.operator.activate_rules(exempt_members)


async def test_activation_ignores_the_report_of_an_offline_member(network, monkeypatch):
    """It may be starting with an earlier release."""
    monkeypatch.setattr(network_client, "MAX_RULES_VERSION", next_version := MAX_RULES_VERSION + 1)
    await wait_for_health(network)
    for path in network.directory.glob("network/validator-*/config.toml"):
        async with create_validator_client(load_config(path, ValidatorConfig)) as client:
            await client.poll_job("gate-3")
    await wait_for_health(
        network, lambda health: health.scheduler and not health.scheduler.validators[0].is_online
    )
    with pytest.raises(RequestError, match=r"validator 0 (is offline|has not reported)"):
        await network.client.submit_request(network.operator.key, ActivateRules(next_version))
