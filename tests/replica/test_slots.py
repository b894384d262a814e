"""Several members compete for one parent, on real replicas."""

import asyncio
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from mirelay.client.transfers import describe_blob
from mirelay.protocol import events
from mirelay.protocol.errors import ErrorCode
from mirelay.storage.blobs import get_blob_path
from tests.replica.raw_http import format_signed, format_upload
from tests.support.end_to_end.late_holder import check_only_child
from tests.support.end_to_end.replication import kill_replicas, refuse_blob_writes, start_replicas
from tests.support.networks import INITIAL_BALANCE, list_events
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

UNREACHED_SLOT_MS = 300_000


async def start_members(network, member_count):
    """Return the members and their turns, the most senior first."""
    members = [await network.add_contributor() for _ in range(member_count)]
    return members, [await member.start_turn() for member in members]


async def check_paid_turn(network, member, turn, expected_version):
    """Submit `turn` on the head, and require that no turn has forfeited anything."""
    await network.synchronize()
    await member.submit_turn(turn)
    await network.validator.report_gate(turn.turn_id)
    await network.validator.report_audit(turn.turn_id)
    turn = await network.wait_for_turn(turn.turn_id, lambda item: item.settlement)
    assert (turn.version, turn.settlement.outcome) == (expected_version, "paid")
    closures = list_events(await network.audit_ledger(), events.TurnClosed)
    assert {closure.forfeited for closure in closures} == {0}
    assert await member.get_balance() == INITIAL_BALANCE + turn.settlement.reward


async def upload_data(network, member, turn, parent_version, data):
    """Return the outcome of one request to replica 0."""
    segment = describe_blob(data)
    request = format_upload(network, member.key, turn.turn_id, segment, data, 0, parent_version)
    return (await network.endpoints[0].exchange(request)).outcome


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_concurrent_submissions_on_one_parent_give_one_version(start_network, replica_count):
    network = await start_network(replica_count, pipeline_depth=2)
    members, turns = await start_members(network, 2)
    submissions = [await members[index].upload_turn(turns[index]) for index in range(2)]
    for member in members:  # The second slot starts when the first has ended, so both may submit.
        await member.wait_for_slot()
    codes = await asyncio.gather(*(members[i].try_request(submissions[i]) for i in range(2)))
    assert set(codes) == {None, ErrorCode.SLOT_UNAVAILABLE}

    index = codes.index(None)
    await check_only_child(network, members[index], turns[index].turn_id, submissions[index])
    await check_paid_turn(network, members[1 - index], turns[1 - index], 2)


async def test_new_leader_refuses_a_sibling_of_a_committed_submission(start_network):
    network = await start_network(3, pipeline_depth=2)
    (first, second), turns = await start_members(network, 2)
    await first.send_request(submission := await first.upload_turn(turns[0]))
    kill_replicas(network, [await network.cluster.wait_until_serving()])
    sibling = await second.upload_turn(turns[1])
    assert await second.try_request(sibling) is ErrorCode.SLOT_UNAVAILABLE

    await check_only_child(network, first, turns[0].turn_id, submission)
    await check_paid_turn(network, second, turns[1], 2)


async def test_uncommitted_submission_of_the_old_leader_gives_no_second_child(start_network):
    network = await start_network(3, pipeline_depth=2)
    (first, second), turns = await start_members(network, 2)
    leader_id = await network.cluster.wait_until_serving()
    with refuse_blob_writes(network, {0, 1, 2} - {leader_id}):
        uncommitted = await first.upload_turn(turns[0])
        request = format_signed(network, first.key, uncommitted)
        assert (await network.endpoints[leader_id].exchange(request)).outcome == "outcome_unknown"
        kill_replicas(network, [leader_id])
    await second.send_request(submission := await second.upload_turn(turns[1]))
    start_replicas(network, [leader_id])
    assert await first.try_request(uncommitted) is ErrorCode.SLOT_UNAVAILABLE

    await check_only_child(network, second, turns[1].turn_id, submission)
    await check_paid_turn(network, first, turns[0], 2)
    await network.check_weights(leader_id)


async def test_early_and_stale_requests_are_refused_at_no_cost(start_network):
    network = await start_network(pipeline_depth=2, slot_ms=UNREACHED_SLOT_MS)
    (senior, junior), turns = await start_members(network, 2)
    await junior.wait_for_slot()
    submission = await senior.upload_turn(turns[0])
    assert await senior.try_request(submission) is ErrorCode.SLOT_UNAVAILABLE

    await check_paid_turn(network, junior, turns[1], 1)
    head_hash = (await network.client.get_head()).weights_hash
    for changes in ({}, {"parent_version": 1}, {"parent_hash": head_hash}):
        assert await senior.try_request(replace(submission, **changes)) is ErrorCode.STALE_PARENT
    assert await upload_data(network, senior, turns[0], 0, b"data") == "stale_parent"
    assert await network.client.get_turn(turns[0].turn_id) == turns[0]
    await check_paid_turn(network, senior, turns[0], 2)


async def test_upload_quota_applies_to_each_parent(start_network):
    network = await start_network(pipeline_depth=2)
    (member,), (turn,) = await start_members(network, 1)
    max_bytes = (await network.client.get_status()).parameters.max_upload_bytes
    for version in range(2):
        contents = [bytes([3 * version + index]) * max_bytes for index in range(3)]
        outcomes = [await upload_data(network, member, turn, version, data) for data in contents]
        assert outcomes == ["ok", "ok", "request_too_large"]
        assert await upload_data(network, member, turn, version + 1, b"x") == "stale_parent"
        assert await upload_data(network, member, turn, version, b"x") == "request_too_large"
        await network.accept_turn(await network.add_contributor())


async def test_overtaken_upload_is_never_public_and_is_deleted_during_its_turn(start_network):
    network = await start_network(3, pipeline_depth=2)
    (overtaken, other), turns = await start_members(network, 2)
    blob_hash = (await overtaken.upload_turn(turns[0])).segments[0].hash

    async def count_private_copies():
        for replica_id in range(3):
            response = await network.fetch_raw(replica_id, f"/v1/blobs/{blob_hash}")
            assert response.decode_error().code is ErrorCode.NOT_FOUND
        directories = (network.get_data_directory(index).blob_directory for index in range(3))
        return sum(get_blob_path(directory, blob_hash).exists() for directory in directories)

    await wait_until(count_private_copies, lambda count: count == 3)
    await check_paid_turn(network, other, turns[1], 1)
    await wait_until(count_private_copies, lambda count: count == 0)
    await check_paid_turn(network, overtaken, turns[0], 2)


async def test_stallers_cannot_exhaust_the_upload_concurrency_of_another_member(start_network):
    network = await start_network(pipeline_depth=4, slot_ms=UNREACHED_SLOT_MS)
    (*stallers, member), (*stalled_turns, turn) = await start_members(network, 10)
    await member.wait_for_slot()
    await member.encode_delta(turn)  # Downloads the parent.

    async def stall_chunks(staller, turn_id):
        """Start more chunks than one account may have in progress, and return the refusal."""
        request = format_upload(network, staller.key, turn_id, describe_blob(b"data"), b"data")
        tasks = []
        for _ in range(9):
            connection = stack.enter_context(await network.endpoints[0].connect())
            tasks.append(asyncio.create_task(connection.exchange(request[:-1])))
            stack.callback(tasks[-1].cancel)
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return done.pop().result().outcome

    with ExitStack() as stack:
        pairs = zip(stallers, stalled_turns, strict=True)
        outcomes = [await stall_chunks(staller, item.turn_id) for staller, item in pairs]
        assert outcomes == ["rate_limited"] * 8 + ["overloaded"]
        assert await upload_data(network, member, turn, 0, b"without a retry") == "ok"
        await check_paid_turn(network, member, turn, 1)
