"""Members' keys after `--accept-data-loss` (F1133), and after repeated commands."""

import asyncio
import shutil
import signal
import sys

import pytest

from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import SIGNING_KEY_FILE
from mirelay.operator.recovery import key_epochs
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.protocol.commands import ActivateRules
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.storage.keys import load_key
from tests.support.commands import run_mirelay_json, run_mirelay_process
from tests.support.end_to_end import staged_keys as shared_staged_keys
from tests.support.end_to_end.lost_revocations import require_revoked_validator
from tests.support.end_to_end.replacement import replace_stub_validator
from tests.support.end_to_end.replication import kill_replicas, start_replicas
from tests.support.end_to_end.revocation import poll_as_validator, replace_running_replica
from tests.support.known_bugs import expect_failure
from tests.support.restores import back_up_network, restore_network
from tests.support.waiting import TIMEOUT_S

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_accepted_loss_makes_no_revoked_key_valid(start_network, tmp_path, replica_count):
    network, replica_ids = await start_network(replica_count), range(replica_count)
    layout, data_directory = network.cluster.layout, network.get_data_directory(0).root
    await network.validator.stop_polling()
    kill_replicas(network, [0])
    shutil.copytree(data_directory, tmp_path / "old")
    start_replicas(network, [0])
    await network.cluster.wait_until_serving()
    shutil.copytree(layout.get_node_directory(Role.VALIDATOR, 0), tmp_path / "revoked")
    await replace_stub_validator(
        network.operator, 0, tmp_path / "lost", tmp_path / "secret_data.txt"
    )
    kill_replicas(network, replica_ids, is_reboot=True)
    for replica_id in replica_ids:
        shutil.rmtree(network.get_data_directory(replica_id).root)
    (tmp_path / "old").rename(data_directory)

    config_path = layout.get_config_path(Role.REPLICA, 0)
    result = await run_mirelay_process("replica", config_path, "--accept-data-loss")
    assert result[0] == 1 and "reissue-keys" in result[2]
    run_mirelay_json("network", "reissue-keys", "--directory", layout.directory)
    start_replicas(network, [0], ["--accept-data-loss"])
    start_replicas(network, replica_ids[1:])
    await network.cluster.wait_until_serving()
    await network.operator.accept_restore()
    await require_revoked_validator(network.invite, tmp_path / "revoked")
    await poll_as_validator(layout.get_node_directory(Role.VALIDATOR, 0))


async def test_repeated_acceptance_keeps_a_later_replacement(start_network, tmp_path):
    network = await start_network(1)
    await back_up_network(network)
    await restore_network(network, should_reissue_keys=True)
    await network.operator.accept_restore()
    await replace_stub_validator(
        network.operator, 0, tmp_path / "new", tmp_path / "secret_data.txt"
    )
    await network.operator.accept_restore()
    await poll_as_validator(tmp_path / "new")
    reissued_directory = network.cluster.layout.get_node_directory(Role.VALIDATOR, 0)
    await require_revoked_validator(network.invite, reissued_directory)


@pytest.mark.parametrize("output_name", ["first", "second"])
async def test_repeated_replacement_leaves_one_copy_of_the_key(
    start_network, tmp_path, output_name
):
    network, directory = await start_network(3), tmp_path / "outputs"
    statement = "asyncio.run(replacement.replace_replica(operator, 2, output, {}))"
    arguments = (shared_staged_keys._PREFIX + statement, network.operator.directory)
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", *arguments, directory / "first"
    )
    assert await process.wait() == -signal.SIGKILL
    operator = Operator.load(network.operator.directory)
    member = await replace_replica(operator, 2, directory / output_name, {})
    network.cluster.kill_node(Role.REPLICA, 2)  # Otherwise it can exit with 1 before the teardown.
    keys = [load_key(path).public_key for path in directory.rglob(SIGNING_KEY_FILE)]
    assert keys == [member.public_key]


@pytest.mark.parametrize("has_earlier_recovery", [False, True])
async def test_restore_without_new_keys_repeats_a_lost_revocation(
    start_network, tmp_path, has_earlier_recovery
):
    network = await start_network(1)
    await back_up_network(network)
    if has_earlier_recovery:
        await restore_network(network, should_reissue_keys=True)
        await network.operator.accept_restore()
    await replace_stub_validator(
        network.operator, 0, tmp_path / "new", tmp_path / "secret_data.txt"
    )
    await restore_network(network)
    await network.operator.accept_restore()
    directory = network.cluster.layout.get_node_directory(Role.VALIDATOR, 0)
    await require_revoked_validator(network.invite, directory)


async def test_keys_of_an_earlier_recovery_do_not_serve_another(start_network, tmp_path):
    network = await start_network(1)
    await back_up_network(network)
    await restore_network(network, should_reissue_keys=True)
    await network.operator.accept_restore()
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, 0)
    run_mirelay_json("backup", "create", "--offline", config_path, tmp_path / "later")
    kill_replicas(network, [0])
    result = await run_mirelay_process("replica", config_path, "--accept-data-loss")
    assert result[0] == 1 and "an earlier recovery" in result[2]
    shutil.rmtree(network.get_data_directory(0).root)
    result = await run_mirelay_process("backup", "restore", tmp_path / "later", config_path)
    assert result[0] == 1 and "an earlier recovery" in result[2]


async def test_keys_that_were_never_deployed_are_not_committed(start_network):
    network = await start_network(1)
    network.operator.reissue_keys()
    await network.operator.accept_restore()
    async with network.operator.connect() as client:
        assert {member.generation for member in (await client.get_network()).members} == {0}


@pytest.mark.parametrize(
    ("is_edited", "has_unused_keys"), [(False, False), (True, False), (False, True)]
)
async def test_reissued_replica_keeps_its_newest_address(
    start_network, tmp_path, is_edited, has_unused_keys
):
    network = await start_network(3)
    if has_unused_keys:
        network.operator.reissue_keys()
    network.cluster.kill_node(Role.REPLICA, 2)
    address = {"host": "127.0.0.9", "port": 7001, "internal_port": 7002}
    await replace_replica(network.operator, 2, tmp_path / "new", address)
    path = network.cluster.layout.get_config_path(Role.REPLICA, 2)
    if is_edited:
        port = load_config(path, ReplicaConfig).port
        path.write_text(path.read_text().replace(f"port = {port}", "port = 7003"))
    for _ in range(2):
        member, config = network.operator.reissue_keys()[path], load_config(path, ReplicaConfig)
        expected = ("127.0.0.1", 7003) if is_edited else ("127.0.0.9", 7001)
        assert ((config.host, config.port), member.url) == (
            expected,
            "https://{}:{}".format(*expected),
        )
        assert config.replicas[2].internal_url.endswith(f"{config.host}:{config.internal_port}")


@pytest.mark.parametrize(
    "is_accepted",
    [True, pytest.param(False, marks=expect_failure("F1713: no restored file has the revocation"))],
)
async def test_restore_without_new_keys_keeps_a_replica_revoked(
    start_network, tmp_path, is_accepted
):
    network = await start_network(3)
    await back_up_network(network)
    network.cluster.kill_node(Role.REPLICA, 2)
    await replace_replica(network.operator, 2, tmp_path / "new", {})
    await restore_network(network)
    if is_accepted:
        await network.operator.accept_restore()
        network.cluster.kill_node(Role.REPLICA, 2)  # It exits once it learns of its revocation.
    directory = network.cluster.layout.get_node_directory(Role.REPLICA, 2)
    async with NetworkClient(network.invite, timeout_s=TIMEOUT_S) as client:
        await confirm_current_view(client)
        keys = {member.public_key for member in (await client.get_network()).members}
    assert load_key(directory / SIGNING_KEY_FILE).public_key not in keys


@pytest.mark.parametrize("has_record", [True, False], ids=["recorded", "made by 0.4.0"])
async def test_restore_without_new_keys_commits_the_running_successor(start_network, has_record):
    """F1713: a discarded key would stop it, and the restored ledger names its predecessor."""
    network = await start_network(3)
    await back_up_network(network)
    with reserve_replicas(1) as (address,):
        successor = await replace_running_replica(network, 2, "new", address)
        await restore_network(network)
        if not has_record:
            (network.operator.directory / "address-replica-2.json").unlink()
        for _ in range(2):
            await network.operator.accept_restore()
            async with network.operator.connect() as client:
                assert successor in (await client.get_network()).members
        network.cluster.kill_node(Role.REPLICA, 0)  # The next commit needs the successor.
        await network.operator.set_paused(True)


async def test_key_is_taken_only_from_a_certificate_of_the_issued_generation(start_network):
    network = await start_network(1)
    async with network.operator.connect() as client:
        member = next(m for m in (await client.get_network()).members if m.role is Role.REPLICA)
    assert await key_epochs._fetch_successor(network.invite, member, 0) == member
    assert await key_epochs._fetch_successor(network.invite, member, 1) is None


@pytest.mark.parametrize(
    "has_connected",
    [True, pytest.param(False, marks=expect_failure("F1773: that copy lacks the address"))],
)
async def test_other_operator_directory_reissues_the_newest_address(
    start_network, tmp_path, has_connected
):
    network = await start_network(3)
    layout = network.cluster.layout
    shutil.copytree(layout.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    network.cluster.kill_node(Role.REPLICA, 2)
    address = {"host": "127.0.0.9", "port": 7001, "internal_port": 7002}
    await replace_replica(network.operator, 2, tmp_path / "new", address)
    if has_connected:
        await Operator.load(tmp_path / "copy").set_paused(True)
    members = Operator.load(tmp_path / "copy").reissue_keys().values()
    assert "https://127.0.0.9:7001" in {member.url for member in members}


async def reissue_moved_replica(network, tmp_path, host, bind_host):
    """Return replica 2's configuration in a copy of the directory that has learned only its URL."""
    layout = network.cluster.layout
    shutil.copytree(layout.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    path = tmp_path / "copy/replica-2/config.toml"
    path.write_text(path.read_text().replace('host = "127.0.0.1"', 'host = "127.0.0.8"'))
    network.cluster.kill_node(Role.REPLICA, 2)
    address = {"host": host, "bind_host": bind_host, "port": 7001, "internal_port": 7002}
    await replace_replica(network.operator, 2, tmp_path / "new", address)
    await Operator.load(tmp_path / "copy").set_paused(True)
    Operator.load(tmp_path / "copy").reissue_keys()
    return load_config(path, ReplicaConfig)


@pytest.mark.parametrize(("host", "bind_host"), [("127.0.0.1", "127.0.0.8"), ("127.0.0.9", None)])
async def test_learned_address_keeps_the_bind_host_of_the_same_machine(
    start_network, tmp_path, caplog, host, bind_host
):
    """F2103"""
    config = await reissue_moved_replica(await start_network(3), tmp_path, host, "127.0.0.8")
    assert (config.host, config.port) == (bind_host or host, 7001)
    assert f"listens on host={config.host}" in caplog.text


@expect_failure("F2103: neither that copy nor the ledger has the new machine's bind_host")
async def test_learned_address_has_the_bind_host_of_another_machine(start_network, tmp_path):
    config = await reissue_moved_replica(await start_network(3), tmp_path, "127.0.0.9", "127.0.0.7")
    assert config.host == "127.0.0.7"


async def test_reissue_refuses_a_learned_address_with_the_port_of_another_replica(
    start_network, tmp_path
):
    """F1773: the copy keeps the earlier `internal_port`, which may be in use on the new host."""
    network = await start_network(3)
    layout = network.cluster.layout
    shutil.copytree(layout.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    network.cluster.kill_node(Role.REPLICA, 2)
    port = load_config(layout.get_config_path(Role.REPLICA, 2), ReplicaConfig).internal_port
    address = {"host": "127.0.0.9", "port": port, "internal_port": 7002}
    await replace_replica(network.operator, 2, tmp_path / "new", address)
    await Operator.load(tmp_path / "copy").set_paused(True)
    with pytest.raises(ConfigError, match=rf"internal_port={port} duplicates .* No key"):
        Operator.load(tmp_path / "copy").reissue_keys()


async def test_leader_reports_its_rules_after_its_keys_were_reissued(start_network):
    """F1929"""
    network = await start_network(1)
    await back_up_network(network)
    await restore_network(network, should_reissue_keys=True)
    arguments = "network", "accept-restore", "--directory", network.operator.directory
    assert (await run_mirelay_process(*arguments))[0] == 0
    operator = Operator.load(network.cluster.layout.directory)
    async with operator.create_client() as client:
        with pytest.raises(RequestError, match=f"replica 0 supports up to {MAX_RULES_VERSION}"):
            await client.submit_request(operator.key, ActivateRules(MAX_RULES_VERSION + 1))
