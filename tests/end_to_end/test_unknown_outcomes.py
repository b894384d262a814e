"""F2200: an outage after a commit must not look as if the request had not applied."""

import asyncio

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.contributor import account
from mirelay.contributor.challenges import challenge_turn
from mirelay.contributor.state import StateDirectory
from mirelay.operator import administration
from mirelay.protocol.commands import OpenChallenge, SetPaused
from tests.contributor.network import BALANCE, run_network
from tests.support.commands import get_error_message, run_mirelay_json
from tests.support.end_to_end.replication import kill_replicas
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


async def raise_outage(*arguments):
    raise NetworkUnavailableError("No replica answered.")


@pytest.mark.slow
@pytest.mark.parametrize("method_name", ["get_ledger", "get_turn"])
async def test_challenge_names_its_commit_after_an_outage(tmp_path, monkeypatch, method_name):
    async with run_network(tmp_path, window_ms=600_000) as network:
        await network.contribute(await network.create_account())
        challenger = await network.create_account("challenger")
        async with challenger.create_client() as client:
            monkeypatch.setattr(client, method_name, raise_outage)
            with pytest.raises(NetworkUnavailableError, match="committed at ledger index"):
                await challenge_turn(client, challenger.load_key(), OpenChallenge(1, BALANCE, ""))


async def test_join_names_its_commit_after_an_outage(start_network, tmp_path, monkeypatch):
    network = await start_network(1)
    monkeypatch.setattr(account, "fetch_account_status", raise_outage)
    voucher = network.operator.issue_voucher(100)
    with pytest.raises(NetworkUnavailableError, match="voucher was committed"):
        await account.join_network(StateDirectory(tmp_path / "account"), network.invite, voucher)


async def test_accept_restore_names_its_commit_after_an_outage(start_network, monkeypatch):
    network = await start_network(1)
    monkeypatch.setattr(administration, "commit_reissued_keys", raise_outage)
    with pytest.raises(NetworkUnavailableError, match="acceptance was committed"):
        await network.operator.accept_restore()
