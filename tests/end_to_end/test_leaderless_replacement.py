"""`network replace` finds the plan of an interrupted replacement while no replica leads."""

import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.operator.recovery.replacement_plan import ReplacementError
from mirelay.protocol.network import Role
from tests.support.end_to_end.revocation import load_replica_config
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


async def interrupt_replacement(network, output_directory):
    """The caller patches a step to raise `InterruptedError`. Only replica 0 keeps running."""
    await network.validator.stop_polling()
    with pytest.raises(InterruptedError):
        await replace_replica(network.operator, 2, output_directory, {})
    await wait_until(lambda: network.client.get_replica_status(0), lambda item: item.logged_keys)
    for index in (1, 2):
        network.cluster.kill_node(Role.REPLICA, index)
    await wait_until(lambda: network.client.get_replica_status(0), lambda item: not item.is_leader)


async def test_delivered_key_is_not_written_again(start_network, tmp_path, monkeypatch):
    network = await start_network(3)

    def interrupt_command(urls):
        raise InterruptedError

    with monkeypatch.context() as patch:
        patch.setattr(network.operator, "save_urls", interrupt_command)
        await interrupt_replacement(network, tmp_path / "first")
    with pytest.raises(ReplacementError) as error:
        await replace_replica(network.operator, 2, tmp_path / "second", {})
    assert not (tmp_path / "second").exists()
    error.match("earlier output directory")


async def test_address_that_differs_from_the_plan_is_refused(start_network, tmp_path, monkeypatch):
    network, directory = await start_network(3), tmp_path / "new"
    port = load_replica_config(network, 2).port
    submit_request = NetworkClient.submit_request

    async def interrupt_after_commit(client, key, request):
        await submit_request(client, key, request)
        raise InterruptedError

    with monkeypatch.context() as patch:
        patch.setattr(NetworkClient, "submit_request", interrupt_after_commit)
        await interrupt_replacement(network, directory)
    with pytest.raises(ReplacementError, match="has the address"):
        await replace_replica(network.operator, 2, directory, {"port": port - 1})
    assert not directory.exists()
    with pytest.raises(ReplacementError, match="not confirmed"):
        await replace_replica(network.operator, 2, directory, {"port": port})
    assert (directory / "signing-key.json").exists()
