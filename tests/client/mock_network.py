"""Scriptable replicas on loopback, which share one ledger and one list of versions."""

import asyncio
import contextlib
import ssl
from collections import defaultdict
from typing import NamedTuple

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.client.network_client import NetworkClient
from mirelay.client.transfers import describe_blob
from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.protocol import api
from mirelay.protocol.checkpoints import HASH_HEADER
from mirelay.protocol.entries import Proposal
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Genesis, Member, Parameters, Role, TaskSpecification
from mirelay.protocol.records import Receipt, Version
from mirelay.protocol.signing import SIGNED_MESSAGE_DECODER, Purpose, SigningKey
from mirelay.protocol.tokens import Invite
from mirelay.weights.segment import encode_turn
from mirelay.weights.snapshot import save_weights
from tests.weights.models import create_manifest, create_weights

REPLICA_COUNT = 3
PARAMETERS = Parameters(
    turn_duration_ms=1000,
    turn_timeout_ms=2000,
    lease_ms=1000,
    gate_timeout_ms=1000,
    window_ms=1000,
    max_upload_bytes=1 << 20,
)


class LoggedRequest(NamedTuple):
    replica_id: int
    path: str
    headers: dict
    body: bytes


def create_json_response(value, status=200, index=None):
    headers = {} if index is None else {api.INDEX_HEADER: str(index)}
    return web.Response(body=msgspec.json.encode(value), status=status, headers=headers)


async def withhold_response(request, handler):
    """An interceptor that behaves like a paused process."""
    await asyncio.Event().wait()


def refuse_with(code, **fields):
    async def refuse(request, handler):
        raise RequestError(code, "Scripted refusal.", **fields)

    return refuse


class MockNetwork:
    """`interceptors[replica_id](request, handler)` replaces the behaviour of one replica."""

    def __init__(self, directory):
        self._snapshot_path = directory / "mock.safetensors"
        self.keys = [SigningKey(bytes([index]) * 32) for index in range(REPLICA_COUNT)]
        self.members = [
            Member(Role.REPLICA, index, 0, key.public_key) for index, key in enumerate(self.keys)
        ]
        self.weights = [create_weights(0, create_manifest((100, 100)))]
        weights_hash = self.weights[0].compute_hash()
        self.versions = [Version(0, None, weights_hash)]
        task = TaskSpecification("mock", "{}", "{}", "0" * 64, describe_blob(b"public"))
        snapshot = describe_blob(self.encode_snapshot(0))
        self.ledger = Ledger(
            create_genesis_entry(
                Genesis(
                    "mock", "0" * 64, tuple(self.members), PARAMETERS, task, weights_hash, snapshot
                )
            )
        )
        self.network_id = self.ledger.genesis_entry.hash
        self.entries = [self.ledger.genesis_entry]
        self.leader_id = 0
        self.mirror_urls = ()
        self.blobs, self.receipts, self.interceptors = {}, {}, {}
        self.uploads = defaultdict(bytearray)  # By replica id.
        self.requests = []
        self.servers = []

    async def start_replica(self, replica_id):
        app = web.Application(middlewares=[self._create_middleware(replica_id)])
        app.add_routes(
            [
                web.get("/v1/replica", self._get_replica),
                web.get("/v1/network", self._get_network),
                web.get("/v1/head", self._get_head),
                web.get("/v1/ledger", self._get_page),
                web.get("/v1/versions", self._get_page),
                web.get("/v1/versions/{version}/weights", self._get_file),
                web.get("/v1/blobs/{hash}", self._get_file),
                web.post("/v1/requests", self._post_request),
                web.put("/v1/segments", self._put_segment),
            ]
        )
        server = TestServer(app, host="127.0.0.1")
        await server.start_server(shutdown_timeout=0.01)
        self.servers.append(server)
        return str(server.make_url(""))

    @contextlib.asynccontextmanager
    async def serve(self):
        urls = [await self.start_replica(index) for index in range(REPLICA_COUNT)]
        self.invite = Invite(self.network_id, "", tuple(urls))
        try:
            yield self
        finally:
            for server in self.servers:
                await server.close()

    def create_client(self, **options):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        return NetworkClient(self.invite, ssl_context=context, **options)

    def intercept_all(self, interceptor):
        self.interceptors = dict.fromkeys(range(REPLICA_COUNT), interceptor)

    def list_requests(self, path_part):
        return [request for request in self.requests if path_part in request.path]

    def append_entries(self, count):
        for _ in range(count):
            self.entries.append(self.ledger.apply_proposal(Proposal(len(self.entries), ())))

    def append_turns(self, count):
        for _ in range(count):
            number, parent = len(self.versions), self.versions[-1]
            trained = self.weights[-1].copy()
            trained.parameters += np.random.default_rng(number).normal(0, 0.01, 10_000)
            segments, child = encode_turn(self.weights[-1], parent.weights_hash, number, trained, 1)
            references = tuple(map(self.add_blob, segments))
            self.weights.append(child)
            self.versions.append(
                Version(number, parent.version, child.compute_hash(), number, references)
            )

    def append_restore(self, version):
        number, weights_hash = len(self.versions), self.versions[version].weights_hash
        self.weights.append(self.weights[version])
        self.versions.append(Version(number, number - 1, weights_hash, restored_version=version))

    def add_blob(self, data):
        reference = describe_blob(data)
        self.blobs[reference.hash] = data
        return reference

    def encode_snapshot(self, version):
        save_weights(self.weights[version], self._snapshot_path)
        return self._snapshot_path.read_bytes()

    def create_head(self, key):
        statement = self.ledger.create_head_statement()
        signed_head = key.sign(self.network_id, Purpose.HEAD, statement)
        return api.Head(**msgspec.structs.asdict(statement), signed_head=signed_head)

    def _create_middleware(self, replica_id):
        @web.middleware
        async def handle_request(request, handler):
            request[REPLICA_ID] = replica_id
            body = await request.read()
            self.requests.append(LoggedRequest(replica_id, request.path, request.headers, body))
            interceptor = self.interceptors.get(replica_id, lambda *_: handler(request))
            try:
                response = await interceptor(request, handler)
            except RequestError as error:
                response = create_json_response(error.body, error.code.http_status)
            if not response.prepared:
                index = response.headers.setdefault(api.INDEX_HEADER, str(len(self.entries)))
                response.headers[HASH_HEADER] = self.entries[: int(index)][-1].hash
            return response

        return handle_request

    def _require_leader(self, request):
        if request[REPLICA_ID] != self.leader_id:
            raise RequestError(ErrorCode.NOT_LEADER, "Not the leader.", leader_id=self.leader_id)

    async def _get_replica(self, request):
        replica_id = request[REPLICA_ID]
        is_leader = replica_id == self.leader_id
        status = api.ReplicaStatus(replica_id, True, is_leader, self.leader_id, 1, 1, 1)
        return create_json_response(status)

    async def _get_network(self, request):
        genesis_entry = self.entries[0].to_stored_entry()
        return create_json_response(
            api.NetworkDescription(genesis_entry, tuple(self.members), self.mirror_urls)
        )

    async def _get_head(self, request):
        return create_json_response(self.create_head(self.keys[request[REPLICA_ID]]))

    async def _get_page(self, request):
        entries = (entry.to_stored_entry() for entry in self.entries)
        items = [None, *entries] if request.path == "/v1/ledger" else self.versions
        start, count = int(request.query["start"]), int(request.query["count"])
        return create_json_response(items[start : start + min(count, 7)])

    async def _get_file(self, request):
        if "version" in request.match_info:
            data = self.encode_snapshot(int(request.match_info["version"]))
        else:
            data = self.blobs[request.match_info["hash"]]
        start, body = request.http_range.start, data[request.http_range]
        headers = {"Content-Range": f"bytes {start}-{start + len(body) - 1}/{len(data)}"}
        return web.Response(body=body, status=206, headers=headers)

    async def _post_request(self, request):
        self._require_leader(request)
        request_id = SIGNED_MESSAGE_DECODER.decode(await request.read()).compute_id()
        if receipt := self.receipts.get(request_id):
            raise RequestError(
                ErrorCode.REQUEST_REPLAYED, "Replayed.", ledger_index=receipt.ledger_index
            )
        self.append_entries(1)
        self.receipts[request_id] = Receipt(request_id, len(self.entries))
        return create_json_response(self.receipts[request_id])

    async def _put_segment(self, request):
        self._require_leader(request)
        upload = self.uploads[request[REPLICA_ID]]
        if int(request.query["offset"]) == len(upload):
            upload += await request.read()
        return create_json_response(api.UploadStatus(len(upload)))


REPLICA_ID = web.RequestKey("replica_id", int)
