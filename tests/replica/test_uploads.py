"""A member that misdeclares its segments gains nothing and leaves nothing on the disk."""

import asyncio

import pytest
from msgspec.structs import replace

from mirelay.client.transfers import describe_blob
from mirelay.protocol import api, commands, events
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory
from tests.replica.raw_http import add_header, format_request, format_signed, format_upload
from tests.support.networks import list_events
from tests.support.waiting import wait_until


@pytest.mark.slow
async def test_false_sizes_are_refused_and_abandoned_uploads_are_collected(start_network):
    network = await start_network()
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    directory = DataDirectory(config.data_directory).blob_directory
    initial_paths = set(directory.rglob("*"))

    async def upload(data, size_bytes, chunk, offset=0):
        segment = replace(describe_blob(data), size_bytes=size_bytes)
        request = format_upload(network, holder.key, turn.turn_id, segment, chunk, offset)
        return (await endpoint.exchange(request)).outcome

    assert await upload(b"complete", 8, b"complete") == "ok"
    assert await upload(b"partial", 7, b"part") == "ok"
    assert await upload(b"partial", 7, b"ials", offset=4) == "request_too_large"
    assert await upload(b"partial", 7, b"", offset=8) == "malformed_request"
    assert await upload(b"truncated", 5, b"trunc") == "hash_mismatch"
    # All bytes arrive under a size that is too large, and a size that is too small completes them.
    assert await upload(b"resized", 9, b"resized") == "ok"
    assert await upload(b"resized", 3, b"") == "malformed_request"
    segment = replace(describe_blob(b"resized"), size_bytes=3)
    with pytest.raises(RequestError, match="segment_missing"):
        await holder.send_request(
            commands.SubmitTurn(turn.turn_id, 0, turn.parent_hash, (segment,), "1" * 64)
        )

    assert len(set(directory.rglob("*")) - initial_paths) == 3
    await holder.send_request(commands.WithdrawTurn(turn.turn_id))
    await wait_until(lambda: asyncio.sleep(0, set(directory.rglob("*")) == initial_paths))


async def test_buffered_chunks_of_one_account_are_bounded(start_network):
    network = await start_network()
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    request = format_upload(network, holder.key, turn.turn_id, describe_blob(b"data"), b"data")
    connections = [await endpoint.connect() for _ in range(9)]
    tasks = [asyncio.create_task(connection.exchange(request[:-1])) for connection in connections]
    assert "8 upload chunks" in (await next(asyncio.as_completed(tasks))).error.message
    for connection in connections:
        connection.writer.write(request[-1:])
    outcomes = sorted(reply.outcome for reply in await asyncio.gather(*tasks))
    assert outcomes == ["ok"] * 8 + ["rate_limited"]


async def test_hash_of_another_turn_neither_alters_nor_reveals_its_segment(start_network):
    network = await start_network()
    (endpoint,), first = network.endpoints, await network.add_contributor()
    accepted = (await network.accept_turn(first)).submission.segments[0]
    turn = await first.start_turn()
    submission = await first.upload_turn(turn)
    await first.send_request(submission)
    await network.validator.report_gate(turn.turn_id, commands.GateDecision.REJECT)
    second = await network.add_contributor()
    turn = await second.start_turn()
    for segment in (accepted, submission.segments[0]):
        for declared, expected in [
            (segment, "ok"),
            (replace(segment, size_bytes=1), "hash_mismatch"),
        ]:
            request = format_upload(
                network, second.key, turn.turn_id, declared, b"x", parent_version=1
            )
            assert (await endpoint.exchange(request)).outcome == expected
    await second.send_request(replace(submission, turn_id=turn.turn_id))
    request = format_request("GET", f"/v1/blobs/{submission.segments[0].hash}")
    assert (await endpoint.exchange(request)).outcome == "not_found"
    await network.check_weights(0)


@pytest.mark.slow
async def test_different_results_for_each_replica_and_leader_give_one_child(start_network):
    network = await start_network(3)
    cluster, holder = network.cluster, await network.add_contributor()
    turn = await holder.start_turn()
    submission = await holder.upload_turn(turn)

    async def submit_to_all_replicas(weights_hash, leader_id):
        requests = {}
        for _, index in cluster.processes:
            variant = replace(submission, nonce=f"{index}-{leader_id}", weights_hash=weights_hash)
            request = format_signed(network, holder.key, variant)
            requests[index] = add_header(request, api.UNREACHABLE_HEADER, leader_id)
        replies = [network.endpoints[index].exchange(data) for index, data in requests.items()]
        await asyncio.gather(*replies)

    leader_id = await cluster.wait_until_serving()
    await submit_to_all_replicas(submission.weights_hash, leader_id)
    await network.wait_for_turn(turn.turn_id, lambda turn: turn.submission)
    cluster.kill_node(Role.REPLICA, leader_id)
    await submit_to_all_replicas("1" * 64, await cluster.wait_until_serving())
    await network.validator.report_gate(turn.turn_id)
    entries = await network.audit_ledger()
    assert len(list_events(entries, events.TurnSubmitted)) == 1
    (child,) = list_events(entries, events.VersionAccepted)
    assert child.weights_hash == submission.weights_hash
