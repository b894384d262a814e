"""The keys in the staging directory of a killed replacement (F925)."""

import shutil
from unittest import mock

import pytest

from mirelay.client.network_client import NetworkClient
from mirelay.operator.layout import SIGNING_KEY_FILE
from mirelay.operator.replacement import replace_replica
from mirelay.protocol.network import Role
from mirelay.storage.keys import load_key

_OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F925: nothing records the first output path"
)


@pytest.mark.parametrize("output_name", ["first", pytest.param("second", marks=_OPEN_BUG)])
async def test_repetition_leaves_one_copy_of_the_key(start_network, tmp_path, output_name):
    network, directory = await start_network(3), tmp_path / "outputs"

    def save_killed_state(*arguments):
        shutil.copytree(directory, tmp_path / "killed")
        raise InterruptedError

    with (
        mock.patch.object(NetworkClient, "submit_request", side_effect=save_killed_state),
        pytest.raises(InterruptedError),
    ):
        await replace_replica(network.operator, 2, directory / "first", {})
    shutil.copytree(tmp_path / "killed", directory, dirs_exist_ok=True)
    member = await replace_replica(network.operator, 2, directory / output_name, {})
    network.cluster.kill_node(Role.REPLICA, 2)  # Otherwise it can exit with 1 before the teardown.
    keys = [load_key(path).public_key for path in directory.rglob(SIGNING_KEY_FILE)]
    assert keys.count(member.public_key) == 1
