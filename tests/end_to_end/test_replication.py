"""Crashes, restarts and erased disks of real replica processes."""

import asyncio
import shutil
import sys

import psutil
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.network_client import NetworkClient
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.records import Outcome
from tests.support.end_to_end.replication import (
    kill_replicas,
    refuse_blob_writes,
    start_replicas,
    wait_for_response,
)
from tests.support.networks import INITIAL_BALANCE, list_events

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("replica_count", [1, 3, 5])
async def test_versions_survive_the_largest_minority_failure(start_network, replica_count):
    network = await start_network(replica_count)
    first, second = await network.add_contributor(), await network.add_contributor()
    await network.pay_turn(first)
    leader_id = await network.cluster.wait_until_serving()
    turn = await network.accept_turn(second)
    replica_ids = [(leader_id + offset) % replica_count for offset in range(replica_count)]
    kill_replicas(network, replica_ids[: replica_count // 2])

    await network.validator.report_audit(turn.turn_id)
    assert (await network.pay_turn(first)).version == 3
    closures = list_events(await network.audit_ledger(), events.TurnClosed)
    assert [closure.outcome for closure in closures] == [Outcome.PAID] * 3
    for replica_id in replica_ids[replica_count // 2 :]:
        await network.check_weights(replica_id)


async def test_turn_in_progress_survives_a_leader_kill_after_its_upload(start_network):
    network = await start_network(3)
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    leader_id = await network.cluster.wait_until_serving()
    # The followers must not prefetch the upload, so that its only copy is lost.
    with refuse_blob_writes(network, {0, 1, 2} - {leader_id}):
        submission = await holder.upload_turn(turn)
        kill_replicas(network, [leader_id])

    with pytest.raises(RequestError) as refusal:
        await holder.send_request(submission)
    assert refusal.value.code is ErrorCode.SEGMENT_MISSING
    await holder.upload_turn(turn)
    await holder.send_request(submission)
    await network.validator.report_gate(turn.turn_id)
    await network.validator.report_audit(turn.turn_id)
    assert (await network.wait_for_settlement(turn.turn_id)).outcome is Outcome.PAID
    await network.audit_ledger()


async def test_leader_that_cannot_store_an_upload_steps_down(start_network):
    network = await start_network(3)
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    leader_id = await network.cluster.wait_until_serving()
    with refuse_blob_writes(network, [leader_id]):
        await holder.submit_turn(turn)
        await network.validator.report_gate(turn.turn_id)
        assert (await network.wait_for_turn(turn.turn_id, lambda turn: turn.version)).version == 1


async def test_lease_that_expires_across_a_leader_change_costs_nothing(start_network):
    network = await start_network(3, lease_ms=3000)
    holder, non_holder = await network.add_contributor(), await network.add_contributor()
    non_holder.start_polling()
    turn = await holder.start_turn()
    kill_replicas(network, [await network.cluster.wait_until_serving()])
    await holder.stop_polling()
    assert (await network.wait_for_settlement(turn.turn_id)).refunded == turn.deposit
    await network.audit_ledger()
    assert await holder.get_balance() == INITIAL_BALANCE


@pytest.mark.parametrize(
    ("replica_count", "fault"), [(1, "reboot"), (3, "crash"), (3, "reboot_and_erase_one")]
)
async def test_restart_of_all_replicas_keeps_the_ledger(start_network, replica_count, fault):
    network = await start_network(replica_count)
    holder = await network.add_contributor()
    turn = await network.accept_turn(holder)
    entries = await network.audit_ledger()
    kill_replicas(network, range(replica_count), is_reboot=fault != "crash")
    if fault == "reboot_and_erase_one":
        shutil.rmtree(network.get_data_directory(0).root)
    start_replicas(network, range(replica_count))

    await network.validator.report_audit(turn.turn_id)
    assert (await network.pay_turn(holder)).parent_version == 1
    hashes = [entry.hash for entry in await network.audit_ledger()]
    assert hashes[: len(entries)] == [entry.hash for entry in entries]


async def test_disks_are_erased_one_after_another_and_nothing_is_lost(start_network):
    network = await start_network(3)
    holder = await network.add_contributor()
    for _ in range(2):
        await network.pay_turn(holder)
    for replica_id in range(3):
        kill_replicas(network, [replica_id])
        shutil.rmtree(network.get_data_directory(replica_id).root)
        start_replicas(network, [replica_id])
        await network.cluster.wait_until_serving()
    assert (await network.pay_turn(holder)).version == 3
    await network.audit_ledger()

    # The last erased replica has built no version yet, and now has no peer to ask.
    await network.fetch_raw(2, "/v1/head")
    await asyncio.gather(holder.stop_polling(), network.validator.stop_polling())
    kill_replicas(network, [0, 1])
    await network.check_weights(2)


async def test_empty_disk_does_not_form_a_majority_with_a_lagging_replica(start_network):
    network = await start_network(3)
    holder = await network.add_contributor()
    kill_replicas(network, [0])
    turn = await network.pay_turn(holder)
    await asyncio.gather(holder.stop_polling(), network.validator.stop_polling())
    kill_replicas(network, [1, 2])
    shutil.rmtree(network.get_data_directory(1).root)
    start_replicas(network, [0, 1])

    await wait_for_response(network, 0, "/v1/replica")
    response = await wait_for_response(network, 1, "/v1/head")
    assert response.decode_error().code is ErrorCode.REPLICA_RECOVERING
    async with NetworkClient(network.invite, timeout_s=3.0) as new_client:
        with pytest.raises(NetworkUnavailableError):
            await new_client.submit_request(network.operator.key, commands.SetPaused(True))
    start_replicas(network, [2])
    assert (await network.synchronize()).weights_hash == turn.submission.weights_hash
    await network.check_weights(1)


@pytest.mark.skipif(sys.platform != "linux", reason="psutil lists memory maps only on Linux")
async def test_replica_has_not_imported_torch_after_rebuilding_a_version(start_network):
    network = await start_network()
    await network.accept_turn(await network.add_contributor())
    await network.check_weights(0)
    process = psutil.Process(network.cluster.processes[Role.REPLICA, 0].pid)
    paths = [region.path for region in process.memory_maps()]
    assert any("/numpy/" in path for path in paths)
    assert not any("/site-packages/torch/" in path for path in paths)
