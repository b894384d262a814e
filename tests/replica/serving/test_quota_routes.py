"""Each route consults its quota. The replica runs in this process, so a test can shrink one."""

import asyncio
import contextlib
import itertools
import json
from unittest.mock import Mock

import pytest
from aiohttp import web

from mirelay.client.network_client import NetworkClient
from mirelay.protocol import api, commands
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.tls_contexts import TrafficClass
from mirelay.protocol.types import BlobReference
from mirelay.replica import server
from mirelay.replica.proposer import Proposer
from mirelay.replica.routes import reads
from mirelay.replica.routes.priority_tokens import create_token
from mirelay.replica.serving.downloads import Download
from mirelay.replica.serving.quotas import ConcurrencyLimit, Quotas, RateLimit
from mirelay.storage import snapshots
from mirelay.storage.blobs import BlobStore
from mirelay.storage.keys import load_key
from tests.replica.raw_http import Endpoint, format_request, format_signed, format_upload
from tests.support.waiting import wait_until


@pytest.fixture
async def network(start_network, monkeypatch):
    network = await start_network(window_ms=3_600_000)
    network.quotas = Quotas()
    monkeypatch.setattr(server, "Quotas", lambda: network.quotas)
    network.cluster.kill_node(Role.REPLICA, 0)
    # The cluster knows only its child processes. The clients retry until replica 0 serves.
    monkeypatch.setattr(network.cluster, "wait_until_serving", lambda: asyncio.sleep(0, result=0))
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    replica = asyncio.create_task(server.run_replica(config))
    yield network
    replica.cancel()
    await asyncio.wait([replica])


async def test_old_versions_are_limited_but_the_newcomers_snapshot_is_not(network):
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    for _ in range(2):
        await network.accept_turn(holder)

    async def download_version(version):
        request = format_request("GET", f"/v1/versions/{version}/weights")
        return (await endpoint.exchange(request)).outcome

    rebuilds = network.quotas.rebuilds
    network.quotas.rebuilds = ConcurrencyLimit("rebuilds", per_key=1, total=0)
    assert [await download_version(version) for version in (1, 0)] == ["overloaded", "ok"]
    network.quotas.rebuilds = rebuilds
    network.quotas.rebuild_time = RateLimit("seconds", burst=1e-6, rate_per_s=1e-9)
    outcomes = [await download_version(version) for version in (1, 2, 1, 0)]
    assert outcomes == ["ok", "rate_limited", "ok", "ok"]


@pytest.mark.slow
async def test_exhausted_downloads_and_long_polls_do_not_limit_the_holder(network):
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    await holder.stop_polling()
    for _ in range(5):
        await holder.send_request(commands.WithdrawCredits(1, "\0" * 1000))
    network.quotas.downloads = ConcurrencyLimit("downloads", per_key=1, total=0)
    network.quotas.long_polls = ConcurrencyLimit("long polls", per_key=1, total=0)
    requests = [
        format_request("GET", "/v1/versions/0/weights"),
        format_request("GET", "/v1/ledger"),
        format_request("GET", "/v1/head", headers={api.MIN_INDEX_HEADER: 10**9}),
    ]
    with await endpoint.connect() as connection:
        assert [(await connection.exchange(item)).outcome for item in requests] == [
            "overloaded"
        ] * 3
        heartbeat = api.Presence("device", 10**6, turn_id=turn.turn_id)
        await connection.exchange(format_signed(network, holder.key, heartbeat))
        outcomes = [(await connection.exchange(item)).outcome for item in requests]
    assert outcomes == ["ok", "ok", "replica_behind"]


async def test_client_proves_its_turn_on_a_connection_that_carried_no_poll(network):
    holder = await network.add_contributor()
    await holder.start_turn()
    network.quotas.downloads = ConcurrencyLimit("downloads", per_key=1, total=0)
    request = format_request("GET", path := "/v1/versions/0/weights")
    claimant = Endpoint(network.invite.urls[0], network.invite.ca_pem, TrafficClass.TURN)
    assert (await claimant.exchange(request)).outcome == "overloaded"
    attempts = []
    async with NetworkClient(network.invite, observer=attempts.append) as client:
        client.retry_policy.record_presence_reply(holder.reply)
        await client.get_byte_range(path, 0, 10)
    assert [attempt.status for attempt in attempts] == [206]


async def test_held_presence_polls_are_limited(network):
    (endpoint,), contributor = network.endpoints, await network.add_contributor()
    await network.operator.set_paused(True)  # The account is called, but never assigned.
    await contributor.send_request(commands.JoinQueue())
    head_hash = (await network.client.get_head()).weights_hash
    network.quotas.presence_polls = ConcurrencyLimit("presence polls", per_key=0, total=0)
    sequences = itertools.count(1)
    revision = None

    async def send_poll():
        nonlocal revision
        presence = api.Presence("device", next(sequences), head_hash, seen_revision=revision)
        reply = await endpoint.exchange(format_signed(network, contributor.key, presence))
        revision = json.loads(reply.body).get("revision")
        return reply

    reply = await wait_until(send_poll, lambda reply: reply.outcome != "ok")
    assert "presence polls" in reply.error.message


async def test_exhausted_presence_polls_do_not_limit_a_turn(network):
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    await holder.stop_polling()
    network.quotas.presence_polls = ConcurrencyLimit("presence polls", per_key=1, total=0)
    revision = None
    for sequence in range(10**6, 10**6 + 3):
        presence = api.Presence("device", sequence, turn_id=turn.turn_id, seen_revision=revision)
        reply = await endpoint.exchange(format_signed(network, holder.key, presence))
        assert reply.outcome == "ok"
        revision = json.loads(reply.body)["revision"]


async def test_exhausted_upload_chunks_leave_one_for_each_turn(network):
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    limit = network.quotas.upload_chunks = ConcurrencyLimit("upload chunks", per_key=8, total=0)
    request = format_upload(network, holder.key, turn.turn_id, BlobReference("a" * 64, 2), b"a")
    assert (await network.endpoints[0].exchange(request)).outcome == "ok"
    with limit.acquire(f"Account {holder.account_id}", has_priority=True):
        assert (await network.endpoints[0].exchange(request)).outcome == "overloaded"


async def test_registrations_and_tickets_are_limited_but_other_requests_are_not(network):
    (endpoint,), key = network.endpoints, (await network.add_contributor()).key
    network.quotas.join_requests = ConcurrencyLimit("join requests", per_key=1, total=0)
    requests = [
        network.operator.issue_voucher(1).create_request(key.public_key),
        commands.JoinQueue(),
        commands.WithdrawCredits(1, ""),
    ]
    replies = [await endpoint.exchange(format_signed(network, key, item)) for item in requests]
    assert [reply.outcome for reply in replies] == ["overloaded", "overloaded", "ok"]


async def test_total_of_upload_probes_gives_overloaded(network):
    await network.client.get_head()
    network.quotas.total_probe_bytes.charge_quota("This replica", 10**6)
    reply = await network.endpoints[0].exchange(format_request("PUT", "/v1/probe", b"a"))
    assert reply.outcome == "overloaded"


async def test_both_keys_of_an_address_stay_below_a_total(network):
    await network.client.get_head()
    limit = network.quotas.long_polls = ConcurrencyLimit("long polls", per_key=4, total=8)
    keys = ["Address 127.0.0.1", "Address 127.0.0.1 (turn traffic)"] * 4
    with contextlib.ExitStack() as stack:
        for key in keys:
            with contextlib.suppress(RequestError):
                stack.enter_context(limit.acquire(key))
        claimant = Endpoint(network.invite.urls[0], network.invite.ca_pem, TrafficClass.TURN)
        request = format_request("GET", "/v1/head", headers={api.MIN_INDEX_HEADER: 10**9})
        for endpoint in (network.endpoints[0], claimant):
            assert (await endpoint.exchange(request)).outcome == "rate_limited"
        assert limit.count_operations() < 8


@pytest.mark.parametrize("is_redemption", [False, True])
async def test_resending_a_pending_request_needs_no_quota(network, monkeypatch, is_redemption):
    key = (await network.add_contributor()).key
    network.quotas.ledger_writes = RateLimit("KiB", burst=0.5, rate_per_s=1e-9)
    redemption = network.operator.issue_voucher(1).create_request(key.public_key)
    message = redemption if is_redemption else commands.WithdrawCredits(1, "")
    request = format_signed(network, key, message)
    monkeypatch.setattr(api, "MAX_WAIT_MS", 1)
    monkeypatch.setattr(Proposer, "enqueue_request", lambda *arguments: None)  # It never commits.
    outcomes = [(await network.endpoints[0].exchange(request)).outcome for _ in range(3)]
    assert outcomes == ["outcome_unknown"] * 3


async def test_request_is_charged_by_its_stored_size(network):
    """F1776: the ledger escapes each newline, so these take 2 KiB instead of 1."""
    key = (await network.add_contributor()).key
    network.quotas.ledger_writes = quota = Mock()
    text = json.dumps({"type": "leave_queue", "nonce": "a"}) + "\n" * 900
    message = key.sign_text(network.invite.network_id, Purpose.REQUEST, text)
    await network.client.submit_request(key, commands.JoinQueue())
    reply = await network.endpoints[0].exchange(format_request("POST", "/v1/requests", message))
    assert (reply.outcome, quota.charge_quota.call_args.args[1]) == ("ok", 2)


async def test_holder_keeps_priority_beside_any_number_of_calls(network):
    endpoint = Endpoint(network.invite.urls[0], network.invite.ca_pem, TrafficClass.TURN)
    holder = await network.add_contributor()
    await holder.start_turn()
    await holder.stop_polling()
    network.quotas.downloads = ConcurrencyLimit("downloads", per_key=1, total=0)
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    key, time_ms = load_key(config.signing_key_file), holder.reply.time_ms
    download = format_request("GET", "/v1/versions/0/weights")

    async def prove_priority(connection, account_id):
        token = create_token(key, network.invite.network_id, account_id, time_ms)
        request = format_request("GET", "/v1/head", headers={api.PRIORITY_HEADER: token})
        assert (await connection.exchange(request)).outcome == "ok"

    with contextlib.ExitStack() as stack:
        connections = []
        for account_id in (holder.key.public_key, *(f"{index:064x}" for index in range(256))):
            connections.append(stack.enter_context(await endpoint.connect()))
            await prove_priority(connections[-1], account_id)
        outcomes = [(await connections[index].exchange(download)).outcome for index in (0, 1, -1)]
    assert outcomes == ["ok", "overloaded", "ok"]


@pytest.mark.slow
async def test_download_keeps_its_snapshot_until_it_ends(network, monkeypatch):
    (endpoint,) = network.endpoints
    for _ in range(6):
        await network.accept_turn(await network.add_contributor())
    is_started, may_continue, send = asyncio.Event(), asyncio.Event(), Download.send

    async def send_later(download, request, pacer):
        if request.path == "/v1/versions/1/weights":
            is_started.set()
            await may_continue.wait()
        await send(download, request, pacer)

    monkeypatch.setattr(Download, "send", send_later)
    monkeypatch.setattr(snapshots, "_PIN_DURATION_S", 0)
    requests = [format_request("GET", f"/v1/versions/{item}/weights") for item in range(1, 7)]
    slow_download = asyncio.create_task(endpoint.exchange(requests[0]))
    await is_started.wait()
    for request in requests[1:]:
        assert (await endpoint.exchange(request)).outcome == "ok"
    may_continue.set()
    assert (await slow_download).outcome == "ok"


async def test_false_size_of_a_stored_blob_is_refused_without_hashing_it(network, monkeypatch):
    holder = await network.add_contributor()
    turn, commits = await holder.start_turn(), []
    monkeypatch.setattr(BlobStore, "commit_partial", lambda *arguments: commits.append(arguments))
    segment = BlobReference((await network.client.get_genesis()).weights.hash, 1)
    request = format_upload(network, holder.key, turn.turn_id, segment, b"x")
    assert ((await network.endpoints[0].exchange(request)).outcome, commits) == (
        "hash_mismatch",
        [],
    )


async def test_padded_request_does_not_enter_the_ledger(network):
    holder = await network.add_contributor()
    payload = {
        "type": "withdraw_turn",
        "turn_id": (await holder.start_turn()).turn_id,
        "nonce": "a",
    }
    for text, expected in [
        (json.dumps(payload) + "\n" * 30_000, "request_too_large"),
        (json.dumps(payload, indent=4), "ok"),
    ]:
        message = holder.key.sign_text(network.invite.network_id, Purpose.REQUEST, text)
        request = format_request("POST", "/v1/requests", message)
        assert (await network.endpoints[0].exchange(request)).outcome == expected


async def test_client_that_leaves_before_100_continue_logs_no_error(network, monkeypatch, caplog):
    dispatches = []

    async def close_before_answer(request):
        request.transport.close()
        dispatches.append(request)
        raise ConnectionResetError("Cannot write to closing transport")

    await network.client.get_head()
    monkeypatch.setattr(
        web.AbstractRoute, "handle_expect_header", lambda _, request: close_before_answer(request)
    )
    with await network.endpoints[0].connect() as connection:
        connection.writer.write(
            format_request("POST", "/v1/presence", b"{}", {"Expect": "100-continue"})
        )
        await connection.wait_until_closed()
    await network.client.get_head()
    assert dispatches and not [item for item in caplog.records if item.levelname == "ERROR"]


async def test_page_of_withdrawals_is_bounded_in_bytes(network, monkeypatch):
    holder = await network.add_contributor()
    for _ in range(3):
        await holder.send_request(commands.WithdrawCredits(1, "a" * 1000))
    monkeypatch.setattr(reads, "_MAX_PAGE_BYTES", 2500, raising=False)
    for start, expected_count in [(0, 2), (2, 1)]:
        request = format_request("GET", f"/v1/withdrawals?start={start}")
        assert (
            len(json.loads((await network.endpoints[0].exchange(request)).body)) == expected_count
        )


async def test_audit_of_a_validator_with_retired_rules_is_not_paid(network):
    turn = await network.accept_turn(await network.add_contributor())
    fields = {"turn_id": turn.turn_id, "subject_hash": compute_subject_hash(turn), "nonce": "a"}
    text = json.dumps({"type": "report_audit", "score_micros": 177_000, **fields})
    message = network.validator.key.sign_text(network.invite.network_id, Purpose.REQUEST, text)
    reply = await network.endpoints[0].exchange(format_request("POST", "/v1/requests", message))
    assert reply.outcome == "unsupported_version"
