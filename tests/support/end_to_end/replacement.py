from unittest import mock

from mirelay.operator.recovery.replacement import replace_validator
from mirelay.protocol.network import Role
from tests.support.networks import WRITE_COUNTER_FILE


def install_directory(network, role, index, new_directory):
    """Make the cluster run `new_directory` as that node. An old process is left running."""
    cluster = network.cluster
    directory = cluster.layout.get_node_directory(role, index)
    # The old process holds absolute paths, so it keeps its directory.
    cluster.layout.get_config_path(role, index).rename(directory / "old-config.toml")
    text = (new_directory / "config.toml").read_text()
    for name in ("data", "ca.pem", "certificate.pem", "tls.key", "signing-key.json"):
        text = text.replace(f'"{name}"', f'"{new_directory / name}"')
    if role is Role.REPLICA:
        text = f'write_counter_file = "{new_directory / WRITE_COUNTER_FILE}"\n{text}'
    cluster.layout.get_config_path(role, index).write_text(text)


async def start_successor(network, index, new_directory):
    install_directory(network, Role.REPLICA, index, new_directory)
    network.invite = network.cluster.invite = network.cluster.layout.load_invite()
    network.cluster.start_node(Role.REPLICA, index)
    await network.cluster.wait_until_serving()


async def replace_stub_validator(*arguments):
    """The task "stub" cannot load a dataset. tests/operator/test_rotation.py tests that check."""
    target = "mirelay.operator.recovery.replacement.pack_secret_data"
    with mock.patch(target, return_value=arguments[-1]):
        return await replace_validator(*arguments)
