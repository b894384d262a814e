"""F2200: an outage after a commit must not look as if the request had not applied."""

import asyncio

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.operator import administration
from mirelay.protocol.commands import SetPaused
from tests.end_to_end.test_replication import kill_replicas
from tests.support.commands import get_error_message, run_mirelay_json
from tests.support.networks import run_replicas


async def test_lost_majority_after_the_receipt_is_an_unknown_outcome(start_network, monkeypatch):
    network = await start_network(3)
    async with NetworkClient(network.invite) as client:
        fetch_receipt = client._fetch_receipt

        async def fetch_receipt_and_kill_majority(message, timeout_s):
            receipt = await fetch_receipt(message, None)
            kill_replicas(network, [0, 1])
            return receipt

        await client.get_network()
        await client.require_majority_contact()
        monkeypatch.setattr(client, "_fetch_receipt", fetch_receipt_and_kill_majority)
        with pytest.raises(NetworkUnavailableError, match=r"No majority.*outcome is unknown"):
            await client.submit_request(network.operator.key, SetPaused(True), timeout_s=1)


@pytest.mark.parametrize("is_sent", [False, True])
async def test_only_a_sent_request_has_an_unknown_outcome(start_network, is_sent):
    network = await start_network(3)
    await network.client.require_majority_contact()
    kill_replicas(network, range(3))
    async with NetworkClient(network.invite) as new_client:
        client = network.client if is_sent else new_client
        with pytest.raises(NetworkUnavailableError) as raised:
            await client.submit_request(network.operator.key, SetPaused(True), timeout_s=1)
    assert ("outcome is unknown" in str(raised.value)) == is_sent


def test_command_that_fails_after_its_commit_names_the_entry(tmp_path, monkeypatch):
    async def fail_renewal(operator):
        raise NetworkUnavailableError("No majority answered.")

    monkeypatch.setattr(administration.Operator, "renew_sponsorship", fail_renewal)
    with run_replicas(tmp_path, 1, {}) as cluster:
        asyncio.run(cluster.wait_until_serving())
        options = "--directory", cluster.layout.directory
        message = get_error_message(
            "network", "set", "window_ms=60000", "--explanation=x", *options
        )
        assert run_mirelay_json("network", "parameters", *options)["window_ms"] == 60000, message
    assert "No majority answered. Before that, a request of this command was committed" in message
