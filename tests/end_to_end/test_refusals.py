"""Each invalid request gets its stable code and a cause, and leaves the ledger unchanged."""

import gzip

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from mirelay.client.transfers import describe_blob
from mirelay.protocol import api, commands
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose, SigningKey
from mirelay.protocol.tls import NodeIdentity, create_authority, issue_certificate
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.protocol.types import BlobReference
from tests.support.networks import RawResponse

OTHER_NETWORK_ID = "0" * 64
# Ledger time is recorded a few times per window, so this keeps the ledger index constant.
UNREACHED_WINDOW_MS = 3_600_000


class Probe:
    """Sends single requests to a replica while `holder` has a turn in training."""

    def __init__(self, network, holder, non_holder, turn):
        self.network = network
        self.holder = holder
        self.non_holder = non_holder
        self.turn = turn
        self.expected_hash = None

    def sign(self, key, message, purpose=Purpose.REQUEST):
        return key.sign(self.network.invite.network_id, purpose, message)

    async def record_ledger(self):
        self.expected_hash = (await self.network.synchronize()).ledger_hash

    async def check_refusal(self, code, cause, method, path, **options):
        error = (await self.network.send_raw(0, method, path, **options)).decode_error()
        assert (error.code, cause in error.message) == (code, True), error
        assert (await self.network.client.get_head()).ledger_hash == self.expected_hash
        return error

    async def check_request(self, code, cause, body, path="/v1/requests", **options):
        data = msgspec.json.encode(body) if isinstance(body, msgspec.Struct) else body
        return await self.check_refusal(code, cause, "POST", path, data=data, **options)

    async def check_upload(self, code, cause, key, segment, data):
        declaration = self.sign(key, api.UploadDeclaration(1, 0, segment), Purpose.UPLOAD)
        headers = {api.UPLOAD_HEADER: msgspec.json.encode(declaration).decode()}
        await self.check_refusal(code, cause, "PUT", "/v1/segments", headers=headers, data=data)


@pytest.fixture
async def probe(start_network):
    network = await start_network(window_ms=UNREACHED_WINDOW_MS)
    holder, non_holder = await network.add_contributor(), await network.add_contributor()
    probe = Probe(network, holder, non_holder, await holder.start_turn())
    await probe.record_ledger()
    return probe


async def test_malformed_requests(probe):
    code, key = ErrorCode.MALFORMED_REQUEST, probe.holder.key
    message = probe.sign(key, commands.WithdrawCredits(1, ""))
    valid_body = msgspec.json.encode(message)
    for cause, body in [
        ("truncated", b""),
        ("truncated", valid_body[:-1]),
        ("Invalid message", b"\xff\xfe"),
        ("Expected `object`", b"[" * 30_000),
        ("unknown field `extra`", b'{"extra":1,' + valid_body[1:]),
        ("$.signer", replace(message, signer="ab")),
        ("$.amount", probe.sign(key, commands.WithdrawCredits(-1, ""))),
        ("$.amount", probe.sign(key, commands.WithdrawCredits(2**53, ""))),
        ("$.amount", probe.sign(key, commands.WithdrawCredits(0.5, ""))),
        ("$.type", probe.sign(key, commands.AssignTurn(key.public_key, 0))),
    ]:
        await probe.check_request(code, cause, body)
    headers = {"Content-Encoding": "gzip"}
    await probe.check_request(code, "Invalid message", gzip.compress(valid_body), headers=headers)
    await probe.check_request(
        ErrorCode.UNSUPPORTED_VERSION, "format_version is 2", replace(message, format_version=2)
    )
    await probe.check_refusal(code, "count", "GET", "/v1/ledger?count=1001")
    await probe.check_refusal(code, "version", "GET", "/v1/versions/-1/weights")
    await probe.check_refusal(code, api.UPLOAD_HEADER, "PUT", "/v1/segments")
    headers = {api.MIN_INDEX_HEADER: "x"}
    await probe.check_refusal(code, api.MIN_INDEX_HEADER, "GET", "/v1/head", headers=headers)
    await probe.check_refusal(ErrorCode.NOT_FOUND, "/v1/blobs/x", "GET", "/v1/blobs/x")
    await probe.check_refusal(ErrorCode.NOT_FOUND, "Version 1", "GET", "/v1/versions/1/weights")
    await probe.check_refusal(ErrorCode.METHOD_NOT_ALLOWED, "DELETE", "DELETE", "/v1/head")


async def test_oversized_requests(probe):
    code, key = ErrorCode.REQUEST_TOO_LARGE, probe.holder.key
    body = b" " * (api.MAX_REQUEST_BYTES + 1)

    async def stream_body():
        yield body

    for path in ("/v1/requests", "/v1/presence"):
        await probe.check_request(code, str(api.MAX_REQUEST_BYTES), body, path)
        await probe.check_request(ErrorCode.LENGTH_REQUIRED, "Content-Length", stream_body(), path)
    max_bytes = (await probe.network.client.get_genesis()).parameters.max_upload_bytes
    oversized = BlobReference("1" * 64, max_bytes + 1)
    await probe.check_upload(code, str(max_bytes), key, oversized, b"x")
    await probe.check_upload(code, "4 bytes", key, describe_blob(b"data"), b"longer")
    submission = probe.sign(
        key, commands.SubmitTurn(1, 0, probe.turn.parent_hash, (oversized,), "1" * 64)
    )
    await probe.check_request(code, "max_upload_bytes", submission)


async def test_segment_that_differs_from_its_hash_cannot_be_submitted(probe):
    key, segment = probe.holder.key, describe_blob(b"data")
    await probe.check_upload(ErrorCode.HASH_MISMATCH, segment.hash, key, segment, b"atad")
    submission = probe.sign(
        key, commands.SubmitTurn(1, 0, probe.turn.parent_hash, (segment,), "1" * 64)
    )
    await probe.check_request(ErrorCode.SEGMENT_MISSING, segment.hash, submission)
    await probe.holder.submit_turn(probe.turn)


async def test_replayed_requests(probe):
    network, key = probe.network, probe.non_holder.key
    voucher = network.operator.issue_voucher(5)
    message = probe.sign(key, voucher.create_request(key.public_key))
    receipt = await network.client.submit_signed(message)
    await probe.record_ledger()
    error = await probe.check_request(ErrorCode.REQUEST_REPLAYED, receipt.request_id, message)
    assert error.ledger_index == receipt.ledger_index
    assert await network.client.get_receipt(receipt.request_id) == receipt
    stolen = probe.sign(probe.holder.key, voucher.create_request(probe.holder.key.public_key))
    await probe.check_request(ErrorCode.VOUCHER_REDEEMED, "already redeemed", stolen)

    presence = probe.sign(key, api.Presence("device", 7), Purpose.PRESENCE)
    response = await network.send_raw(0, "POST", "/v1/presence", data=msgspec.json.encode(presence))
    assert response.status == 200
    await probe.check_request(ErrorCode.STALE_SEQUENCE, "sequence=7", presence, "/v1/presence")
    presence = probe.sign(key, api.Presence("second-device", 8), Purpose.PRESENCE)
    await probe.check_request(ErrorCode.ACCOUNT_IN_USE, "Device device", presence, "/v1/presence")


async def test_signatures_for_another_network_purpose_or_signer(probe):
    key, operator_key = probe.holder.key, probe.network.operator.key
    request = commands.WithdrawTurn(1)
    foreign_voucher = operator_key.sign(OTHER_NETWORK_ID, Purpose.VOUCHER, commands.Voucher(5))
    for message in [
        key.sign(OTHER_NETWORK_ID, Purpose.REQUEST, request),
        probe.sign(key, request, Purpose.PRESENCE),
        replace(probe.sign(probe.non_holder.key, request), signer=key.public_key),
        replace(probe.sign(key, commands.JoinQueue()), payload=probe.sign(key, request).payload),
        probe.sign(key, commands.RedeemVoucher(foreign_voucher)),
    ]:
        await probe.check_request(ErrorCode.INVALID_SIGNATURE, "signature is not valid", message)


async def test_unauthorized_requests(probe):
    code, key = ErrorCode.UNAUTHORIZED, probe.non_holder.key
    own_voucher = probe.sign(key, commands.Voucher(5), Purpose.VOUCHER)
    for cause, request in [
        ("not the operator", commands.FundPool(1)),
        ("not the operator", commands.SetPaused(True)),
        ("not a validator", commands.ReportGate(1, "0" * 64)),
        ("not this network's operator", commands.RedeemVoucher(own_voucher)),
        ("does not belong", commands.WithdrawTurn(1)),
    ]:
        await probe.check_request(code, cause, probe.sign(key, request))
    await probe.check_upload(code, "does not belong", key, describe_blob(b"data"), b"data")
    message = probe.sign(SigningKey.generate(), commands.JoinQueue())
    await probe.check_request(ErrorCode.UNKNOWN_ACCOUNT, "not registered", message)
    await probe.check_request(ErrorCode.NOT_FOUND, "/internal/v1/jobs", b"{}", "/internal/v1/jobs")


async def test_internal_port_requires_a_certificate_with_the_right_role(start_network, tmp_path):
    network = await start_network()
    ca_pem, validator = network.invite.ca_pem, network.validator

    async def send_request(ssl_context, method, path, **options):
        url = validator.urls[0] + path
        async with network.http.request(method, url, ssl=ssl_context, **options) as response:
            return RawResponse(response.status, await response.read())

    foreign = issue_certificate(create_authority("test"), NodeIdentity("replica", 1, 0), ["a"])
    foreign_path = tmp_path / "foreign.pem"
    foreign_path.write_text(foreign.certificate_pem + foreign.private_key_pem)
    for credentials in ((), (foreign_path, foreign_path)):
        with pytest.raises(aiohttp.ClientConnectionError):
            await send_request(create_client_context(ca_pem, *credentials), "GET", "/v1/head")
    assert (await send_request(validator.ssl_context, "GET", "/v1/head")).status == 200

    with pytest.raises(aiohttp.WSServerHandshakeError) as refusal:
        url = f"{validator.urls[0]}/internal/v1/consensus"
        await network.http.ws_connect(url, ssl=validator.ssl_context)
    assert refusal.value.status == ErrorCode.UNAUTHORIZED.http_status

    config = load_config(network.cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    replica_context = create_client_context(ca_pem, config.certificate_file, config.tls_key_file)
    response = await send_request(replica_context, "POST", "/internal/v1/jobs", data=b"{}")
    assert response.decode_error().code is ErrorCode.UNAUTHORIZED


async def test_submission_has_at_most_two_segments(probe):
    submission = await probe.holder.upload_turn(probe.turn)
    padded = msgspec.structs.replace(submission, segments=3 * submission.segments)
    message = probe.sign(probe.holder.key, padded)
    await probe.check_request(ErrorCode.REQUEST_TOO_LARGE, "3 segments", message)
