"""A client of docs/protocol.md that records each attempt. It imports nothing from Mirelay."""

import asyncio
import base64
import contextlib
import json
import logging
import random
import secrets
import ssl
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, TextIO

import aiohttp
from blake3 import blake3
from nacl.signing import SigningKey

from benchmarks.promise_check.ledger_checker import Json, compute_request_id, encode_signed_bytes

RETRYABLE_STATUSES = (0, 408, 429, 503)
_ATTEMPT_TIMEOUT = aiohttp.ClientTimeout(total=4)
_DOWNLOAD_TIMEOUT = aiohttp.ClientTimeout(connect=4, sock_read=4)

_logger = logging.getLogger(__name__)


def decode_token(token: str) -> Json:
    return json.loads(base64.urlsafe_b64decode(token.strip().partition(":")[2] + "=="))


def compute_weights_hash(content: bytes, *, has_frozen_tensors: bool = True) -> str:
    """Hash a safetensors file as docs/formats.md specifies. Wrong frozen tensors give ""."""
    data_start = 8 + int.from_bytes(content[:8], "little")
    header, data = json.loads(content[8:data_start]), memoryview(content)[data_start:]
    text = header["__metadata__"]["mirelay.manifest"]
    manifest, hasher = json.loads(text), blake3(blake3(text.encode()).digest())
    frozen_hasher = blake3() if "frozen_hash" in manifest else hasher
    hashers = {"parameter": hasher, "buffer": hasher}
    if has_frozen_tensors or frozen_hasher is hasher:
        hashers["frozen"] = frozen_hasher
    for role, role_hasher in hashers.items():
        for tensor in manifest["tensors"]:
            if tensor["role"] == role:
                role_hasher.update(data[slice(*header[tensor["name"]]["data_offsets"])])
    if has_frozen_tensors and manifest.get("frozen_hash") not in (None, frozen_hasher.hexdigest()):
        return ""
    return hasher.hexdigest()


class Recorder:
    """Writes the history of one ledger as JSON lines. A restore starts another history."""

    def __init__(self, invite: str, session: aiohttp.ClientSession, file: TextIO) -> None:
        self.invite = decode_token(invite)
        self.ssl_context = ssl.create_default_context(cadata=self.invite["ca_pem"])
        self.replica_ids = range(len(self.invite["urls"]))
        self.session = session
        self.scripted_ids: set[str] = set()  # The accounts of its clients.
        self._file = file

    def write_record(self, kind: str, **fields: Any) -> None:
        print(json.dumps({"kind": kind, "end": time.monotonic(), **fields}), file=self._file)
        if kind == "assertion" and not fields["is_true"]:
            _logger.warning("Violation of %r: %s", fields["name"], fields["detail"][-500:])

    def record_assertion(self, name: str, is_true: object, detail: object = None) -> None:
        self.write_record("assertion", name=name, is_true=bool(is_true), detail=str(detail))


class Client:
    """Without `is_monotonic`, it sends neither a minimum index nor a checkpoint."""

    def __init__(self, recorder: Recorder, *, is_monotonic: bool = True) -> None:
        self.recorder = recorder
        self._key = SigningKey.generate()
        self.account_id = bytes(self._key.verify_key).hex()
        recorder.scripted_ids.add(self.account_id)
        self._is_monotonic = is_monotonic
        self._index, self._checkpoint = 0, None
        self._leader_id = 0

    def sign_message(self, purpose: str, payload: Json) -> Json:
        message = {"type": "signed", "format_version": 1, "signer": self.account_id}
        message["payload"] = json.dumps(payload)
        if purpose == "request" and self._checkpoint:
            message["checkpoint"] = self._checkpoint
        content = encode_signed_bytes(purpose, self.recorder.invite["network_id"], message)
        return message | {"signature": self._key.sign(content).signature.hex()}

    def sign_request(self, request_type: str, **fields: Any) -> Json:
        payload = {"type": request_type, "nonce": secrets.token_hex(8), **fields}
        return self.sign_message("request", payload)

    async def send_attempt(
        self, replica_id: int, path: str, message: Json | None = None, upload: bytes | None = None
    ) -> Json:
        """Return the record of one exchange, with the raw `content`. `status` 0 means no reply."""
        recorder, headers = self.recorder, {}
        method, data = ("POST", json.dumps(message)) if message else ("GET", None)
        if upload is not None:
            method, data, headers = "PUT", upload, {"Mirelay-Upload": json.dumps(message)}
        if self._checkpoint:
            headers |= {"Mirelay-Min-Index": str(self._index)}
            headers |= {"Mirelay-Checkpoint": self._checkpoint}
        record = {"client": self.account_id, "replica_id": replica_id, "method": method}
        record |= {"path": path, "min_index": self._index, "start": time.monotonic()}
        record |= {"status": 0, "body": {}}
        if path == "/v1/requests":
            record["request_id"] = compute_request_id(message)
        url, content = recorder.invite["urls"][replica_id] + path, b""
        timeout = _DOWNLOAD_TIMEOUT if "/weights" in path or "/blobs/" in path else _ATTEMPT_TIMEOUT
        options = {"headers": headers, "ssl": recorder.ssl_context, "timeout": timeout}
        try:
            async with recorder.session.request(method, url, data=data, **options) as response:
                content = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            record["failure"] = type(error).__name__
        else:
            record["status"] = response.status
            if response.content_type == "application/json":
                record["body"] = json.loads(content)
            elif response.ok and "/weights" in path:
                is_whole = path.endswith("/weights")
                weights_hash = compute_weights_hash(content, has_frozen_tensors=is_whole)
                record["body"] = {"weights_hash": weights_hash}
            elif response.ok and "/blobs/" in path:
                record["body"] = {"blob_hash": blake3(content).hexdigest()}
            if entry_hash := response.headers.get("Mirelay-Hash"):
                record |= {"index": int(response.headers["Mirelay-Index"]), "hash": entry_hash}
                if self._is_monotonic and record["index"] > self._index:
                    self._index = record["index"]
                    self._checkpoint = f"{self._index}:{entry_hash}"
        finally:
            recorder.write_record("exchange", **record)
        return record | {"content": content}

    async def send_with_retries(
        self,
        path: str,
        message: Json | None = None,
        upload: bytes | None = None,
        *,
        replica_id: int | None = None,
        timeout_s: float = 120,
    ) -> Json:
        """Return the first final reply, or the last attempt. Default replica: the leader."""
        deadline = time.monotonic() + timeout_s
        while True:
            target_id = self._leader_id if replica_id is None else replica_id
            reply = await self.send_attempt(target_id, path, message, upload)
            if reply["status"] not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return reply
            self._leader_id = reply["body"].get("leader_id")
            if self._leader_id is None:
                self._leader_id = random.choice(self.recorder.replica_ids)
            await asyncio.sleep(0.05)

    async def fetch_json(self, path: str) -> Any:
        reply = await self.send_with_retries(path)
        if reply["status"] != 200:
            raise RuntimeError(f"GET {path} returned status {reply['status']}: {reply['body']}")
        return reply["body"]

    async def fetch_genesis(self) -> Json:
        return (await self.fetch_json("/v1/ledger?start=1&count=1"))[0]["events"][0]["genesis"]

    async def fetch_frozen_blobs(self) -> list[Json]:
        return (await self.fetch_genesis()).get("frozen_blobs", [])

    async def fetch_snapshot_path(self, version: int) -> str:
        """Return the route of `version` that omits the frozen blobs."""
        [record] = await self.fetch_json(f"/v1/versions?start={version}&count=1")
        return f"/v1/versions/{version}/weights/{record['weights_hash']}"

    async def send_request(self, request_type: str, **fields: Any) -> Json:
        message = self.sign_request(request_type, **fields)
        return await self.send_with_retries("/v1/requests", message)

    def sign_redemption(self, token: str) -> Json:
        return self.sign_voucher_redemption(decode_token(token))

    def sign_voucher_redemption(self, fields: Json) -> Json:
        """`fields` has the `voucher` and its `redemption_seed`."""
        text = f"mirelay/1\nredemption\n{compute_request_id(fields['voucher'])}\n{self.account_id}"
        signed = SigningKey(bytes.fromhex(fields["redemption_seed"])).sign(text.encode())
        return self.sign_request(
            "redeem_voucher", voucher=fields["voucher"], account_signature=signed.signature.hex()
        )

    async def is_replica_current(self, replica_id: int) -> bool:
        reply = await self.send_attempt(replica_id, "/v1/replica")
        return reply["body"].get("recovery_state") == "current"


@contextlib.asynccontextmanager
async def open_recorder(invite: str, path: Path) -> AsyncIterator[Recorder]:
    with path.open("w", buffering=1) as file:
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            yield Recorder(invite, session, file)
