"""A replacement revokes the running keys, also after a restore or an interruption."""

import shutil
from collections import Counter
from unittest import mock

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import join_network
from mirelay.contributor.restores import accept_restore
from mirelay.contributor.state import StateDirectory
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import RESTORE_MARKER_FILE
from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.operator.payments.payouts import export_payouts
from mirelay.operator.recovery.replacement import replace_replica
from mirelay.operator.recovery.replacement_plan import ReplacementError
from mirelay.protocol import rules_versions
from mirelay.protocol.commands import ActivateRules
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.validator.connection import create_validator_client
from tests.support.commands import run_mirelay_process
from tests.support.end_to_end.replacement import replace_stub_validator, start_successor
from tests.support.end_to_end.revocation import (
    forget_successors,
    load_replica_config,
    poll_as_validator,
    replace_running_replica,
    serve_revoked_certificate,
)
from tests.support.networks import WRITE_COUNTER_FILE
from tests.support.restores import back_up_network, restore_network
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow


def copy_operator(network):
    return Operator.load(shutil.copytree(network.operator.directory, network.directory / "copy"))


async def test_repeated_replica_replacement_revokes_the_lost_generations(start_network):
    network = await start_network(3)
    await back_up_network(network)
    for name in ("first", "second"):
        lost_member = await replace_running_replica(network, 2, name)
    await restore_network(network)
    (network.operator.directory / "issued-replicas.json").unlink(missing_ok=True)
    await network.operator.accept_restore()
    member = await replace_running_replica(network, 2, "third")
    assert member.generation > lost_member.generation


async def test_repeated_validator_replacement_revokes_the_lost_generation(start_network, tmp_path):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await back_up_network(network)
    operator = copy_operator(network)
    await replace_stub_validator(network.operator, 0, tmp_path / "first", secret_path)
    await restore_network(network)
    with pytest.raises(RequestError, match="lacks generation 1 of validator 0"):
        await poll_as_validator(tmp_path / "first")
    await replace_stub_validator(operator, 0, tmp_path / "second", secret_path)
    with pytest.raises(RequestError, match="validator 0 was replaced"):
        await poll_as_validator(tmp_path / "first")
    assert await poll_as_validator(tmp_path / "second") is None


async def test_generation_that_nobody_remembers_is_revoked(start_network, tmp_path):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await back_up_network(network)
    operator = copy_operator(network)
    await replace_stub_validator(network.operator, 0, tmp_path / "first", secret_path)
    await restore_network(network)
    await replace_stub_validator(operator, 0, tmp_path / "second", secret_path)
    with pytest.raises(RequestError, match="validator 0 was replaced"):
        await poll_as_validator(tmp_path / "first")


@pytest.mark.parametrize("next_step", ["other output", "moved output", "repetition"])
async def test_delivered_key_is_not_issued_again(start_network, tmp_path, monkeypatch, next_step):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await network.validator.stop_polling()
    operator, output_directory = network.operator, tmp_path / "first"

    def interrupt_command(urls):
        raise InterruptedError

    with monkeypatch.context() as patch:
        patch.setattr(operator, "save_urls", interrupt_command)
        with pytest.raises(InterruptedError):
            await replace_stub_validator(operator, 0, output_directory, secret_path)
    first_key = (output_directory / "signing-key.json").read_text()
    if next_step == "moved output":
        output_directory.rename(tmp_path / "deployed")
    elif next_step == "other output":
        output_directory = tmp_path / "second"
    member = await replace_stub_validator(operator, 0, output_directory, secret_path)
    is_same_key = (output_directory / "signing-key.json").read_text() == first_key
    assert (member.generation, is_same_key) == (
        (1, True) if next_step == "repetition" else (2, False)
    )
    assert not list(operator.directory.glob("replacement-*"))


async def test_reboot_during_a_replacement_yields_the_successor(
    start_network, tmp_path, monkeypatch
):
    network = await start_network(3)
    await network.validator.stop_polling()
    cluster, operator, directory = network.cluster, network.operator, tmp_path / "new"
    leader_id = await cluster.wait_until_serving()
    index, follower_id = (leader_id + 1) % 3, (leader_id + 2) % 3
    submit_request = NetworkClient.submit_request

    async def reboot_before_the_reply(client, key, request):
        await submit_request(client, key, request)
        for replica_id in (index, follower_id):
            cluster.kill_node(Role.REPLICA, replica_id)
        raise NetworkUnavailableError("No reply")

    with monkeypatch.context() as patch:
        patch.setattr(NetworkClient, "submit_request", reboot_before_the_reply)
        with pytest.raises(NetworkUnavailableError, match="Repeat the command"):
            await replace_replica(operator, index, directory, {})
    await wait_until(
        lambda: network.client.get_replica_status(leader_id), lambda item: not item.is_leader
    )
    (cluster.layout.get_node_directory(Role.REPLICA, follower_id) / WRITE_COUNTER_FILE).unlink()
    cluster.start_node(Role.REPLICA, follower_id)

    with pytest.raises(ReplacementError, match="not confirmed"):
        await replace_replica(operator, index, directory, {})
    await start_successor(network, index, directory)
    member = await replace_replica(operator, index, directory, {})
    async with operator.connect() as client:
        assert member in (await client.get_network()).members
    assert member.generation == 1


@pytest.mark.parametrize("knows_successors", [False, True])
async def test_backup_from_before_the_replacement_of_all_replicas_is_usable(
    start_network, knows_successors
):
    network = await start_network(3)
    with reserve_replicas(2) as addresses:
        await replace_running_replica(network, 0, "in-backup", addresses[0])
        await back_up_network(network)
        for index in range(3):
            await replace_running_replica(
                network, index, f"lost-{index}", None if index else addresses[1]
            )
        await restore_network(network)
        if not knows_successors:
            forget_successors(network)

        assert await network.operator.accept_restore() is not None
        assert (await export_payouts(network.operator, 1)).payments == []
        assert network.operator.invite.urls[0] == addresses[1].url
        await wait_until(
            lambda: fetch_network_health(network.invite),
            lambda health: (
                [item.code for item in list_findings(health, 0)].count("replacement_lost")
                == (0 if knows_successors else 3)
            ),
        )
        await replace_running_replica(network, 1, "repeated")


async def test_status_in_another_operator_directory_learns_a_new_address(start_network):
    network = await start_network(3)
    arguments = ("network", "status", "--directory", copy_operator(network).directory)
    with reserve_replicas(1) as (address,):
        await replace_running_replica(network, 2, "new", address)
        await wait_until(lambda: run_mirelay_process(*arguments), lambda result: result[0] == 0)


async def test_clients_refuse_a_revoked_certificate(start_network, tmp_path):
    network, state = await start_network(3), StateDirectory(tmp_path / "account")
    uninformed_operator, old_config = copy_operator(network), load_replica_config(network, 2)
    await replace_replica(network.operator, 2, tmp_path / "new", {})
    network.cluster.kill_node(Role.REPLICA, 2)
    await network.synchronize()
    for index in (0, 1):
        await network.fetch_raw(index, "/v1/network")  # It waits for the replacement's entry.
    await join_network(state, network.invite, None)

    async with serve_revoked_certificate(
        old_config, old_config.port, await network.client.get_network()
    ):
        for connect in (state.create_client, network.operator.connect, uninformed_operator.connect):
            async with connect() as client:
                with pytest.raises(NetworkUnavailableError, match="0 of replica 2 is revoked"):
                    await client.get_replica_status(2)
                assert (await client.get_replica_status(1)).is_serving


async def test_uninformed_members_ignore_a_revoked_certificate(start_network, tmp_path):
    network = await start_network(5)
    await network.validator.stop_polling()
    cluster, old_config = network.cluster, load_replica_config(network, 2)
    cluster.kill_node(Role.REPLICA, 4)  # It misses the replacement.
    await replace_replica(network.operator, 2, tmp_path / "new", {})
    cluster.kill_node(Role.REPLICA, 2)
    config = load_config(cluster.layout.get_config_path(Role.VALIDATOR, 0), ValidatorConfig)

    description = await network.client.get_network()
    async with serve_revoked_certificate(
        old_config, old_config.internal_port, description
    ) as paths:
        cluster.start_node(Role.REPLICA, 4)
        await cluster.wait_until_serving()
        async with create_validator_client(config) as client:
            assert await client.poll_job() is None
            with pytest.raises(NetworkUnavailableError, match="0 of replica 2 is revoked"):
                await client.get_replica_status(2)
        assert "/v1/network" in paths
        cluster.check_processes()


async def test_accepted_restore_admits_the_keys_that_the_network_runs_on(start_network, tmp_path):
    network, state = await start_network(3), StateDirectory(tmp_path / "account")
    config_path = network.cluster.layout.get_config_path(Role.REPLICA, 2)
    old_config_text = config_path.read_text()
    await back_up_network(network)
    await replace_running_replica(network, 2, "lost")
    await join_network(state, network.invite, None)
    config_path.write_text(old_config_text)
    await restore_network(network)

    async with state.create_client() as client:
        with pytest.raises(NetworkUnavailableError, match="run accept-restore"):
            await client.get_replica_status(2)
    await accept_restore(state)
    async with state.create_client() as client:
        assert (await client.get_replica_status(2)).is_serving


async def test_validator_is_replaced_after_a_lost_high_generation(start_network, tmp_path):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await network.validator.stop_polling()
    with mock.patch.object(GenerationFile, "load_generations", autospec=True) as load_generations:
        load_generations.side_effect = lambda file: Counter(
            {0: 10**9 * ("validator" in file._path.name)}
        )
        member = await replace_stub_validator(network.operator, 0, tmp_path / "new", secret_path)
    assert member.generation > 10**9
    assert await poll_as_validator(tmp_path / "new") is None


@pytest.mark.parametrize(
    ("exempt_members", "message"),
    [
        (("validator-1",), "no member validator-1"),
        (("replica-0", "replica-1"), "majority of the 3 replicas"),
        (("replica-0",), "validator 0 (supports up to|has not reported)"),
    ],
)
async def test_activation_exempts_only_named_members_and_no_majority(
    start_network, exempt_members, message
):
    network = await start_network(3)
    await back_up_network(network)
    await restore_network(network)
    await network.operator.accept_restore()
    with pytest.raises(RequestError, match=message):
        request = ActivateRules(rules_versions.MAX_RULES_VERSION + 1, exempt_members)
        await network.operator._submit_request(request)


async def test_repetition_of_a_completed_replacement_says_so(start_network, tmp_path):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await network.validator.stop_polling()
    await replace_stub_validator(network.operator, 0, tmp_path / "new", secret_path)
    with pytest.raises(FileExistsError, match="current keys of validator 0, of generation 1"):
        await replace_stub_validator(network.operator, 0, tmp_path / "new", secret_path)
    assert await poll_as_validator(tmp_path / "new") is None


async def test_restore_marker_of_an_earlier_release_skips_generations(start_network, tmp_path):
    network, secret_path = await start_network(1), tmp_path / "secret_data.txt"
    await network.validator.stop_polling()
    (network.operator.directory / RESTORE_MARKER_FILE).touch()
    member = await replace_stub_validator(network.operator, 0, tmp_path / "new", secret_path)
    assert member.generation > 10**9
