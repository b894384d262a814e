"""`accept-restore` returns to the addresses that a lost replacement had overwritten."""

import pytest
from msgspec.structs import replace

from mirelay.contributor.account import join_network
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.validator.connection import create_validator_client, has_learned_urls
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.revocation import replace_running_replica
from tests.support.restores import back_up_network, restore_network

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("moved_count", "is_older_release"), [(2, False), (3, False), (2, True)])
async def test_restore_on_the_original_machines_is_accepted(
    start_network, tmp_path, moved_count, is_older_release
):
    network, state = await start_network(3), StateDirectory(tmp_path / "account")
    invite, cluster = network.invite, network.cluster
    config_paths = [cluster.layout.get_config_path(Role.REPLICA, index) for index in range(3)]
    config_texts = {path: path.read_text() for path in config_paths}
    validator_path = cluster.layout.get_config_path(Role.VALIDATOR, 0)
    validator_config = load_config(validator_path, ValidatorConfig)
    validator_config.data_directory.mkdir()
    await back_up_network(network)
    with reserve_replicas(moved_count) as addresses:
        for index, address in enumerate(addresses):
            await replace_running_replica(network, index, f"lost-{index}", address)
            async with create_validator_client(validator_config) as client:
                await client.get_network(
                    min_index=(await network.operator.fund_pool(1)).ledger_index
                )
        await join_network(state, network.invite, None)
        assert has_learned_urls(validator_config)
        for path, text in config_texts.items():
            path.write_text(text)
        network.invite = cluster.invite = invite
        await restore_network(network)
        if is_older_release:
            for directory in (state.path, network.operator.directory):
                (directory / "earlier-urls.json").unlink()

        assert await network.operator.accept_restore() is not None
        assert await accept_restore(state) is not None
        assert Operator.load(network.operator.directory).invite.urls == invite.urls
        assert state.load_current_invite().urls == invite.urls
        # A real validator connects, and then exits, because this network has no real task.
        *_, errors = await run_mirelay_process("validator", validator_path)
        assert "unknown task" in errors and not has_learned_urls(validator_config)
        await replace_running_replica(network, 1, "repeated")


async def test_proxy_outage_stores_no_direct_address(start_network, tmp_path):
    network, state = await start_network(3), StateDirectory(tmp_path / "account")
    with reserve_replicas(1) as (proxy,):
        invite = replace(network.invite, urls=(proxy.url, *network.invite.urls[1:]))
        await join_network(state, invite, None)
        assert await accept_restore(state) is None
    assert state.load_current_invite() == invite
