"""`accept-restore` returns to the addresses that a lost replacement had overwritten."""

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.contributor.account import join_network
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import reserve_replicas
from tests.end_to_end.test_revocation import replace_running_replica
from tests.support.restores import back_up_network, restore_network

_NO_KNOWN_ADDRESS = pytest.mark.xfail(
    strict=True, raises=NetworkUnavailableError, reason="F381: no stored address answers"
)


@pytest.mark.parametrize("moved_count", [2, pytest.param(3, marks=_NO_KNOWN_ADDRESS)])
async def test_restore_on_the_original_machines_is_accepted(start_network, tmp_path, moved_count):
    network, state = await start_network(3), StateDirectory(tmp_path / "account")
    invite, cluster = network.invite, network.cluster
    config_paths = [cluster.layout.get_config_path(Role.REPLICA, index) for index in range(3)]
    config_texts = {path: path.read_text() for path in config_paths}
    await back_up_network(network)
    with reserve_replicas(moved_count) as addresses:
        for index, address in enumerate(addresses):
            await replace_running_replica(network, index, f"lost-{index}", address)
        await join_network(state, network.invite, None)
        for path, text in config_texts.items():
            path.write_text(text)
        network.invite = cluster.invite = invite
        await restore_network(network)

        assert await network.operator.accept_restore() is not None
        assert await accept_restore(state) is not None
        assert Operator.load(network.operator.directory).invite.urls == invite.urls
        assert state.load_current_invite().urls == invite.urls
        await replace_running_replica(network, 1, "repeated")
