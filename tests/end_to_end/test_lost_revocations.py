"""`accept-restore` revokes the keys of a validator whose replacement the ledger has lost (F853)."""

from unittest import mock

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol.network import Role
from tests.end_to_end.test_replacement import replace_stub_validator
from tests.end_to_end.test_restore_limits import is_poll_accepted
from tests.end_to_end.test_revocation import copy_operator
from tests.support.restores import back_up_network, restore_network


async def replace_first_validator(operator, directory):
    await replace_stub_validator(operator, 0, directory, directory.parent / "secret_data.txt")
    return directory


@pytest.mark.parametrize("evidence", ["operator_directory", "successor_certificate"])
async def test_revoked_validator_stays_revoked_after_a_restore(start_network, tmp_path, evidence):
    network = await start_network(1)
    revoked_directory = network.cluster.layout.get_node_directory(Role.VALIDATOR, 0)
    await back_up_network(network)
    operator = network.operator if evidence == "operator_directory" else copy_operator(network)
    lost_directory = await replace_first_validator(network.operator, tmp_path / "lost")
    await restore_network(network)
    if evidence == "successor_certificate":
        assert not await is_poll_accepted(lost_directory)
    await operator.accept_restore()
    assert not await is_poll_accepted(revoked_directory)
    assert not await is_poll_accepted(lost_directory)

    new_directory = await replace_first_validator(operator, tmp_path / "new")
    await operator.accept_restore()
    assert await is_poll_accepted(new_directory)


async def test_only_a_committed_and_lost_replacement_revokes_a_validator(start_network, tmp_path):
    network = await start_network(1)
    await network.validator.stop_polling()
    directory = await replace_first_validator(network.operator, tmp_path / "in-backup")
    await back_up_network(network)
    error = NetworkUnavailableError("No reply")
    with (
        mock.patch.object(NetworkClient, "submit_request", side_effect=error),
        pytest.raises(NetworkUnavailableError),
    ):
        await replace_first_validator(network.operator, tmp_path / "uncommitted")
    await restore_network(network)
    await network.operator.accept_restore()
    assert await is_poll_accepted(directory)
