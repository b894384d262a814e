"""The channel, as a client of docs/protocol.md and as the Python client use it."""

import asyncio
import itertools
import json
import os
from contextlib import asynccontextmanager

import aiohttp
import msgspec
import pytest

from mirelay.client.transfers import describe_blob, upload_segment
from mirelay.protocol import api, commands
from mirelay.protocol.channel import CHANNEL_PATH, MAX_BODY_BYTES
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context
from mirelay.simulation.cluster.processes import reserve_ports
from tests.support.programs import run_nginx
from tests.support.waiting import TIMEOUT_S, wait_until


class RawChannel:
    def __init__(self, network, socket):
        self.socket = socket
        self._network = network
        self._ids = itertools.count()

    def sign_message(self, key, purpose, message):
        return msgspec.json.encode(key.sign(self._network.invite.network_id, purpose, message))

    async def send_request(self, method, path, body, headers=None):
        head = {"id": next(self._ids), "method": method, "path": path, "headers": headers or {}}
        await self.socket.send_bytes(json.dumps(head).encode() + b"\n" + body)
        return head["id"]

    async def send_chunk(self, key, turn, segment, offset, stop):
        declaration = api.UploadDeclaration(
            turn.turn_id, turn.parent_version, describe_blob(segment)
        )
        headers = {api.UPLOAD_HEADER: self.sign_message(key, Purpose.UPLOAD, declaration).decode()}
        await self.send_request(
            "PUT", f"/v1/segments?offset={offset}", segment[offset:stop], headers
        )

    async def send_signed(self, key, message):
        is_poll = isinstance(message, api.Presence)
        body = self.sign_message(key, Purpose.PRESENCE if is_poll else Purpose.REQUEST, message)
        return await self.send_request("POST", "/v1/presence" if is_poll else "/v1/requests", body)

    async def receive_response(self):
        head, _, body = (await self.socket.receive_bytes(timeout=TIMEOUT_S)).partition(b"\n")
        return json.loads(head), json.loads(body)


@asynccontextmanager
async def open_channel(network, token):
    async with network.http.ws_connect(
        network.invite.urls[0] + CHANNEL_PATH,
        ssl=get_public_client_context(network.invite.ca_pem, TrafficClass.TURN),
        headers={api.PRIORITY_HEADER: token} if token else {},
    ) as socket:
        yield RawChannel(network, socket)


def create_submission(turn, segment):
    segments = (describe_blob(segment),)
    return commands.SubmitTurn(
        turn.turn_id, turn.parent_version, turn.parent_hash, segments, "1" * 64
    )


async def start_member(network):
    member = await network.add_contributor()
    return member, await member.start_turn()


async def wait_for_channel(client):
    return await wait_until(lambda: asyncio.sleep(0, client._transport.find_channel(0)))


async def test_only_a_called_account_opens_channels_and_at_most_four(start_network):
    network = await start_network()
    assert (
        await network.send_raw(0, "GET", CHANNEL_PATH)
    ).decode_error().code == "malformed_request"
    with pytest.raises(aiohttp.WSServerHandshakeError, match="403"):
        async with open_channel(network, None):
            pass
    member, _ = await start_member(network)
    await wait_for_channel(member.client)
    token = member.reply.priority_token
    async with (
        open_channel(network, token),
        open_channel(network, token),
        open_channel(network, token),
    ):
        with pytest.raises(aiohttp.WSServerHandshakeError, match="429"):
            async with open_channel(network, token):
                pass


async def test_chunks_and_submission_need_no_reply_in_between(start_network):
    network = await start_network()
    (member, turn), segment = await start_member(network), os.urandom(1000)
    async with open_channel(network, member.reply.priority_token) as channel:
        for offset in range(0, 1000, 25):
            await channel.send_chunk(member.key, turn, segment, offset, offset + 25)
        await channel.send_signed(member.key, create_submission(turn, segment))
        *statuses, (head, receipt) = [await channel.receive_response() for _ in range(41)]
    assert [body["received_bytes"] for _, body in statuses] == [*range(25, 1001, 25)]
    assert (head["id"], head["status"]) == (40, 200)
    assert int(head["headers"][api.INDEX_HEADER]) >= receipt["ledger_index"]


async def test_channel_refuses_what_http_refuses(start_network):
    network = await start_network()
    member, turn = await start_member(network)
    history = {"Mirelay-Checkpoint": f"1:{'0' * 64}"}
    async with open_channel(network, member.reply.priority_token) as channel:
        for request, expected_code in [
            (channel.send_chunk(SigningKey.generate(), turn, b"data", 0, 4), "unauthorized"),
            (channel.send_request("POST", "/v1/requests", b"{"), "malformed_request"),
            (channel.send_request("POST", "/v1/requests", b"", history), "history_diverged"),
            (channel.send_request("PUT", "/v1/requests", b""), "method_not_allowed"),
            (channel.send_request("POST", api.JOBS_PATH, b"{}"), "not_found"),
            (channel.send_request("PUT", "/v1/probe", b"data"), "not_found"),
            (channel.send_request("POST", "//[\u00e9%?%", b""), "not_found"),
            (
                channel.send_request("POST", "/v1/presence", bytes(MAX_BODY_BYTES + 1)),
                "request_too_large",
            ),
        ]:
            await request
            assert (await channel.receive_response())[1]["code"] == expected_code


async def test_invalid_or_oversized_message_closes_the_channel(start_network):
    network = await start_network()
    member, _ = await start_member(network)
    for message, expected_code in [("text", 1003), (b"{}\n", 1003), (bytes(81 * 1024), 1009)]:
        async with open_channel(network, member.reply.priority_token) as channel:
            socket = channel.socket
            await (socket.send_str if isinstance(message, str) else socket.send_bytes)(message)
            assert (await socket.receive(timeout=TIMEOUT_S)).data == expected_code


async def test_leader_pushes_a_committed_change_without_another_poll(start_network):
    network = await start_network()
    member, turn = await start_member(network)
    submission = await member.upload_turn(turn)
    await member.stop_polling()
    async with open_channel(network, member.reply.priority_token) as channel:
        poll_id = await channel.send_signed(
            member.key, api.Presence("device", 10**6, None, turn.turn_id)
        )
        await channel.send_signed(member.key, submission)
        responses = [await channel.receive_response() for _ in range(3)]
    (first_head, first), (second_head, second) = (r for r in responses if r[0]["id"] == poll_id)
    assert (first["turn"]["state"], second["turn"]["state"]) == ("training", "submitted")
    indexes = [int(head["headers"][api.INDEX_HEADER]) for head in (first_head, second_head)]
    assert indexes[0] < indexes[1]


async def test_python_client_streams_and_submits_without_a_new_connection(
    start_network, monkeypatch
):
    network = await start_network(max_upload_bytes=1 << 20)
    (member, turn), segment = await start_member(network), os.urandom(700_000)
    await wait_for_channel(member.client)
    await member.stop_polling()
    monkeypatch.setattr(member.client._transport, "_send_http_request", None)
    monkeypatch.setattr("mirelay.client.upload_stream.MARGIN_S", TIMEOUT_S)
    monkeypatch.setattr("mirelay.client.failover.HEDGE_DELAY_S", TIMEOUT_S)
    offsets = []
    await upload_segment(
        member.client,
        member.key,
        turn.turn_id,
        0,
        segment,
        on_progress=offsets.append,
        awaits_storage=False,
    )
    assert max(offsets, default=0) < len(segment)
    receipt = await member.send_request(create_submission(turn, segment))
    await network.client.get_head(min_index=receipt.ledger_index)
    assert (await network.client.get_turn(turn.turn_id)).state == "submitted"


async def test_upload_continues_after_its_channel_has_closed(start_network):
    network = await start_network(max_upload_bytes=1 << 20)
    (member, turn), segment = await start_member(network), os.urandom(700_000)
    channel = await wait_for_channel(member.client)

    def close_channel(received_bytes):
        if channel.is_open:
            channel._socket._response.connection.transport.abort()

    await upload_segment(
        member.client, member.key, turn.turn_id, 0, segment, on_progress=close_channel
    )
    assert channel.is_retired
    await member.send_request(create_submission(turn, segment))


@pytest.mark.parametrize("has_websockets", [False, True])
async def test_turn_works_behind_nginx(start_network, tmp_path, has_websockets):
    network = await start_network()
    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    upgrade = 'proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection "upgrade";'
    with reserve_ports(1) as (port,):
        server = f"""
            listen 127.0.0.1:{port} ssl; ssl_protocols TLSv1.3;
            ssl_certificate {config.certificate_file}; ssl_certificate_key {config.tls_key_file};
            location / {{
                proxy_pass {network.invite.urls[0]}; proxy_ssl_protocols TLSv1.3;
                proxy_http_version 1.1; {upgrade if has_websockets else ""}
            }}
        """
        async with run_nginx(tmp_path / "nginx", server):
            network.invite = msgspec.structs.replace(
                network.invite, urls=(f"https://127.0.0.1:{port}",)
            )
            member, turn = await start_member(network)
            pool = member.client._transport.connections
            await wait_until(
                lambda: asyncio.sleep(0, pool._channel.is_open or pool._channel.is_retired)
            )
            await member.submit_turn(turn)
            await network.validator.report_gate(turn.turn_id)
            assert (await network.accept_turn(member)).version == 2
            assert pool._channel.is_open is has_websockets
            await member.stop_polling()


async def test_next_segment_is_served_only_after_its_acceptance(start_network):
    network = await start_network()
    member, turn = await start_member(network)
    await member.send_request(submission := await member.upload_turn(turn))
    for version in (0, 1, 2):
        response = await network.send_raw(0, "GET", f"/v1/versions/{version}/segment")
        assert response.decode_error().code == "not_found"
    download = asyncio.create_task(
        wait_until(lambda: member.client.poll_segment(1, lambda byte_count: None))
    )
    await network.validator.report_gate(turn.turn_id)
    assert (describe_blob(await download),) == submission.segments
