"""Stores on loopback. A function for one store yields its location and its public URL."""

import asyncio
import hashlib
import json
import os
import shutil
import subprocess
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mirelay.operator.stores.object_store import ObjectStore
from mirelay.simulation.cluster.local import reserve_replicas
from tests.support.waiting import wait_until

_ACCESS_KEY, _SECRET_KEY = "test-user", "test-password"
_READ_STATEMENT = {
    "Effect": "Allow",
    "Principal": "*",
    "Action": "s3:GetObject",
    "Resource": "arn:aws:s3:::models/*",
}


@asynccontextmanager
async def serve_directory(directory, monkeypatch):
    directory.mkdir(parents=True)
    app = web.Application()
    app.router.add_static("/", directory)
    async with TestServer(app, host="127.0.0.1") as server:
        yield str(directory), str(server.make_url(""))


@asynccontextmanager
async def serve_bucket(directory, monkeypatch):
    if not (shutil.which("minio") and shutil.which("curl")):
        pytest.skip("minio or curl is not installed (journal/manual.md)")
    with reserve_replicas(1) as (ports,):
        address = f"127.0.0.1:{ports.port}"
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in {
            "AWS_ENDPOINT": f"http://{address}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": _ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": _SECRET_KEY,
            "MINIO_ROOT_USER": _ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": _SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }.items():
            monkeypatch.setenv(name, value)
        command = ["minio", "server", "--quiet", "--address", address, directory]
        process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.DEVNULL)
        try:
            url = f"http://{address}/models"
            policy = json.dumps({"Version": "2012-10-17", "Statement": [_READ_STATEMENT]})
            await wait_until(lambda: _send_signed_put(url, ""))
            assert await _send_signed_put(f"{url}?policy=", policy)
            yield "s3://models/test", f"{url}/test"
        finally:
            process.kill()
            await process.wait()


@asynccontextmanager
async def serve_archive(directory, monkeypatch, serve_first_store=serve_directory):
    """Yield two stores by URL, in the subdirectories 0 and 1. They count as separate disks."""
    monkeypatch.setattr(ObjectStore, "get_failure_domain", lambda store: store.location)
    async with (
        serve_first_store(directory / "0", monkeypatch) as first,
        serve_directory(directory / "1", monkeypatch) as second,
    ):
        yield {url: ObjectStore(location) for location, url in (first, second)}


def list_copies(directory, key):
    """Return the paths of `key` in the two directories of `serve_archive`."""
    return [directory / name / key for name in ("0", "1")]


async def _send_signed_put(url, body):
    process = await asyncio.create_subprocess_exec(
        *("curl", "--silent", "--fail", "--noproxy", "*", "--request", "PUT", "--data", body),
        *("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{_ACCESS_KEY}:{_SECRET_KEY}"),
        *("--header", f"x-amz-content-sha256: {hashlib.sha256(body.encode()).hexdigest()}", url),
    )
    return await process.wait() == 0
