"""No bytes produce a 500 or a traceback. The fixture checks the logs."""

import asyncio
import contextlib
import gzip
import itertools
import json
import re

import psutil
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from mirelay.client.transfers import describe_blob
from mirelay.protocol import api, commands, events
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import describe_reasons, quote_text
from mirelay.protocol.records import Challenge
from mirelay.protocol.signing import PROTOCOL_VERSION, SignedMessage
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.protocol.types import BlobReference
from mirelay.replica.serving.request_parser import MAX_HEADER_BYTES, MAX_HEADER_COUNT
from tests.fuzz.mutation import iterate_generators, mutate_bytes
from tests.replica.raw_http import add_header, format_request, format_signed, format_upload
from tests.support.networks import list_events

CHUNKED = {"Content-Length": None, "Transfer-Encoding": "chunked"}
CONTROL_TEXT = '\0\x1b[2J\r\nMirelay-Index: 0\r\n\u2028\u202e"\\</script>=1+1'


def format_payload(network, key, payload):
    """Sign arbitrary text as a request, as docs/protocol.md describes."""
    private_key = Ed25519PrivateKey.from_private_bytes(key.seed)
    checkpoint = str(network.checkpoint)
    signature = private_key.sign(
        f"mirelay/1\nrequest\n{network.invite.network_id} {checkpoint}\n{payload}".encode()
    )
    message = SignedMessage(key.public_key, payload, signature.hex(), PROTOCOL_VERSION, checkpoint)
    return format_request("POST", "/v1/requests", message)


async def test_invalid_http_is_refused_with_its_cause(start_network):
    (endpoint,) = (await start_network()).endpoints
    many_headers = {f"Header-{index}": "a" for index in range(MAX_HEADER_COUNT)}
    for cause, request in [
        ("Invalid HTTP", b"\x16\x03\x01\x00\r\n\r\n"),
        ("Invalid HTTP", b"GET http://[ HTTP/1.1\r\nHost: a\r\n\r\n"),
        ("Invalid HTTP", b"GET http://a:99999999/ HTTP/1.1\r\nHost: a\r\n\r\n"),
        ("Too many headers", format_request("GET", "/v1/head", headers=many_headers)),
        (str(MAX_HEADER_BYTES), format_request("GET", "/v1/head", headers={"A": "a" * 5000})),
        (str(MAX_HEADER_BYTES), format_request("GET", "/" + "a" * 5000)),
        ("Content-Length", format_request("POST", "/v1/requests", b"", {"Content-Length": 2**70})),
        ("Expect", format_request("POST", "/v1/requests", headers={"Expect": "\udcff"})),
        (
            "Invalid message",
            format_request("PUT", "/v1/segments", b"", {api.UPLOAD_HEADER: "\udcff"}),
        ),
        ("start", format_request("GET", "/v1/ledger?start=" + "9" * 4000)),
        ("turn_id", format_request("GET", "/v1/turns/%D9%A3")),
    ]:
        reply = await endpoint.exchange(request)
        assert (reply.outcome, cause in reply.error.message) == ("malformed_request", True), reply
    request = format_request("POST", "/v1/requests", b"1\r\n \r\n" * 100_000, CHUNKED)
    assert (await endpoint.exchange(request)).outcome == "length_required"
    assert (await endpoint.exchange(format_request("GET", "/%ff%ed%a0%80"))).outcome == "not_found"


async def test_invalid_json_inside_a_valid_signature_is_refused(start_network):
    network = await start_network()
    (endpoint,), key = network.endpoints, (await network.add_contributor()).key
    template = '{"type":"withdraw_credits","nonce":"a","amount":%s,"payout_reference":%s}'
    for payload in [
        template % ("9" * 5000, '""'),
        template % ("1e999", '""'),
        template % ("1", r'"\ud800"'),
        template % ("1", r'"\udc00\ud800"'),
        # The decoder skips the fields before the tag recursively, whatever their type.
        '{"amount":' + "[" * 30_000,
        '{"amount":' + '{"a":' * 8000,
    ]:
        reply = await endpoint.exchange(format_payload(network, key, payload))
        assert reply.outcome == "malformed_request", reply
    valid = format_payload(network, key, template % ("1", '"abc"'))
    for invalid_utf8 in (b"\xed\xa0\x80", b"\xc0\xafa", b"a\xffc"):
        reply = await endpoint.exchange(valid.replace(b'\\"abc', b'\\"' + invalid_utf8))
        assert reply.outcome == "malformed_request", reply
    assert (await endpoint.exchange(valid)).outcome == "ok"


async def test_compressed_body_is_never_expanded(start_network):
    network = await start_network(max_upload_bytes=100_000)
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn = await holder.start_turn()
    process = psutil.Process(network.cluster.processes[Role.REPLICA, 0].pid)
    initial_bytes = process.memory_info().rss
    bomb = gzip.compress(b" " * 50_000_000)
    for encoding in ("gzip", "deflate", "br", "zstd"):
        request = format_request("POST", "/v1/requests", bomb, {"Content-Encoding": encoding})
        assert (await endpoint.exchange(request)).outcome == "malformed_request"
    # The segment is the compressed bytes themselves.
    upload = format_upload(network, holder.key, turn.turn_id, describe_blob(bomb), bomb)
    reply = await endpoint.exchange(add_header(upload, "Content-Encoding", "gzip"))
    assert json.loads(reply.body) == {"received_bytes": len(bomb)}
    assert process.memory_info().rss - initial_bytes < 25_000_000


async def test_range_is_served_exactly_or_refused(start_network):
    network = await start_network()
    (endpoint,) = network.endpoints
    blob = (await network.client.get_genesis()).weights
    for path in (f"/v1/blobs/{blob.hash}", "/v1/versions/0/weights"):
        data = (await endpoint.exchange(format_request("GET", path))).body
        assert describe_blob(data) == blob
        for value, expected in [
            ("0-0", data[:1]),
            ("5-", data[5:]),
            ("-7", data[-7:]),
            (f"9-{10**30}", data[9:]),
        ]:
            request = format_request("GET", path, headers={"Range": f"bytes={value}"})
            reply = await endpoint.exchange(request)
            assert (reply.status, reply.body) == (206, expected)
        for value in ("", "-", "-0", "5-4", "0-1,3-4", f"{len(data)}-", "9" * 4000 + "-", "\udcff"):
            request = format_request("GET", path, headers={"Range": f"bytes={value}"})
            assert (await endpoint.exchange(request)).outcome == "invalid_range", value


async def test_control_characters_in_user_text_stay_text(start_network):
    network = await start_network(window_ms=3_600_000)
    holder, challenger = await network.add_contributor(), await network.add_contributor()
    turn = await network.accept_turn(holder)
    await challenger.send_request(commands.WithdrawCredits(1, CONTROL_TEXT))
    await challenger.send_request(commands.OpenChallenge(turn.turn_id, 1000, CONTROL_TEXT))
    challenge = Challenge(1, turn.turn_id, challenger.key.public_key, 100, CONTROL_TEXT)
    subject_hash, finding = compute_subject_hash(turn, challenge), quote_text(CONTROL_TEXT)
    await network.validator.send_request(commands.ReportChallenge(1, subject_hash, True, finding))
    report = commands.ReportConfirmation(turn.turn_id, subject_hash, finding, challenge_id=1)
    await network.validator.send_request(report)
    entries = await network.audit_ledger()
    assert list_events(entries, events.CreditsWithdrawn)[0].payout_reference == CONTROL_TEXT
    assert list_events(entries, events.ChallengeOpened)[0].challenge.evidence == CONTROL_TEXT
    deferral = (await network.client.get_turn(turn.turn_id)).deferral
    assert CONTROL_TEXT in describe_reasons(deferral.reasons)
    for path in (network.directory / "ledger.jsonl", network.cluster.get_log_path(Role.REPLICA, 0)):
        assert not re.search(rb"[\x00-\x09\x0b-\x1f]", path.read_bytes())


@pytest.mark.slow
async def test_mutated_requests_get_no_server_error(start_network):
    network = await start_network()
    (endpoint,), holder = network.endpoints, await network.add_contributor()
    turn, key = await holder.start_turn(), holder.key
    requests = [
        format_signed(network, key, commands.JoinQueue()),
        format_upload(network, key, turn.turn_id, BlobReference("1" * 64, 9), b"data"),
        format_request("POST", "/v1/presence", b"2\r\n{}\r\n0\r\nA: b\r\n\r\n", CHUNKED),
        format_request("POST", "/v1/presence", b"{}", {"Expect": "100-continue"}),
        format_request("GET", "/v1/versions/0/weights", headers={"Range": "bytes=1-20"}),
        format_request("HEAD", "/v1/ledger?start=1&count=2", headers={api.MIN_INDEX_HEADER: 1}),
        format_request("GET", "https://a:1/v1/turns/1", headers={"Upgrade": "websocket"}),
        format_request("CONNECT", "a:1", headers={"Connection": "upgrade", "Upgrade": "tcp"}),
        format_request("GET", "/metrics?name[]=a", headers={"Accept": "text/plain;version=1.0.0"}),
    ]
    statuses = set()

    async def send_mutation(generator):
        with await endpoint.connect() as connection:
            connection.writer.write(mutate_bytes(generator, generator.choice(requests)))
            # A mutation can leave the request incomplete, and then there is no reply to wait for.
            with contextlib.suppress(TimeoutError):
                line = await asyncio.wait_for(connection.reader.readline(), 0.5)
                statuses.update(map(int, line.split()[1:2]))

    generators = iterate_generators(200)
    while batch := list(itertools.islice(generators, 50)):
        await asyncio.gather(*map(send_mutation, batch))
    assert {200, 400, 404} <= statuses
    assert 500 not in statuses


async def test_cookies_of_other_applications_may_fill_the_total_header_size(start_network):
    (endpoint,) = (await start_network()).endpoints
    for size_bytes, expected in [(15_000, "ok"), (17_000, "malformed_request")]:
        request = format_request("GET", "/v1/overview", headers={"Cookie": "a=" + "b" * size_bytes})
        assert (await endpoint.exchange(request)).outcome == expected
