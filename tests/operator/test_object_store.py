"""`ObjectStore` against the documented answers of S3, and the independence of two stores."""

import asyncio
import os
import socket

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from click.testing import CliRunner

from mirelay.cli.mirror import mirror
from mirelay.operator.stores import object_store
from mirelay.operator.stores.archiving import archive_versions
from mirelay.operator.stores.object_store import ObjectStore
from tests.support.object_stores import serve_archive


@pytest.fixture
async def requests(monkeypatch):
    """Yield the requests to a store whose user may only upload."""
    requests = []

    async def handle_request(request):
        await request.read()
        requests.append(request)
        return web.Response(status=200 if request.method == "PUT" else 403, headers={"ETag": "0"})

    app = web.Application(client_max_size=2**25)
    app.router.add_route("*", "/{key:.*}", handle_request)
    async with TestServer(app, host="127.0.0.1") as server:
        for name in list(os.environ):
            if "AWS_" in name or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        for prefix in ("", "SECOND_"):
            monkeypatch.setenv(f"{prefix}AWS_ENDPOINT", str(server.make_url("")))
            monkeypatch.setenv(f"{prefix}AWS_ALLOW_HTTP", "true")
            monkeypatch.setenv(f"{prefix}AWS_ACCESS_KEY_ID", f"{prefix}user")
            monkeypatch.setenv(f"{prefix}AWS_SECRET_ACCESS_KEY", "password")
        yield requests


async def test_status_403_means_an_absent_key(requests):
    assert not await ObjectStore("s3://models").contains("key")


async def test_refused_deletion_is_only_logged(requests, caplog):
    await ObjectStore("s3://models").delete_object("key")
    assert [(item.method, item.path_qs) for item in requests] == [("DELETE", "/models/key")]
    assert "Cannot delete key" in caplog.text


async def test_upload_starts_no_multipart_upload(requests, tmp_path):
    (path := tmp_path / "object").write_bytes(bytes(2**24))
    await ObjectStore("s3://models").upload_object("key", path)
    assert [(item.method, item.path_qs) for item in requests] == [("PUT", "/models/key")]


async def test_variables_of_the_http_client_apply(requests, monkeypatch):
    monkeypatch.setenv("AWS_ALLOW_HTTP", "1")
    monkeypatch.setenv("AWS_USER_AGENT", "test-agent")
    await ObjectStore("s3://models").upload_object("key", b"")
    assert requests[0].headers["User-Agent"] == "test-agent"


async def test_second_store_gets_no_credential_of_the_first(requests, monkeypatch):
    monkeypatch.setenv("AWS_SESSION_TOKEN", "token")
    for prefix, expected_token in (("SECOND_", None), ("", "token")):
        await ObjectStore("s3://models", prefix).upload_object("key", b"")
        assert f"Credential={prefix}user/" in requests[-1].headers["Authorization"]
        assert requests[-1].headers.get("x-amz-security-token") == expected_token


@pytest.mark.parametrize("is_bucket", [False, True])
async def test_stores_in_one_bucket_or_file_system_are_refused(requests, tmp_path, is_bucket):
    root, url = "s3://models" if is_bucket else tmp_path, os.environ["AWS_ENDPOINT"]
    stores = {f"{url}/{name}": ObjectStore(f"{root}/{name}") for name in ("0", "1")}
    with pytest.raises(ValueError, match="not independent stores: both are in"):
        await archive_versions(None, stores, 1)


async def test_two_urls_of_one_store_are_refused(tmp_path, monkeypatch):
    async with serve_archive(tmp_path, monkeypatch) as stores:
        url, store = stores.popitem()
        (tmp_path / "link").symlink_to(store.location)
        stores = {url: store, f"{url}/.": ObjectStore(str(tmp_path / "link"))}
        with pytest.raises(ValueError, match="also serves"):
            await archive_versions(None, stores, 1)


def test_command_with_one_store_is_refused():
    arguments = ["archive", "store", "--url", "https://archive.invalid", "--keep", "1"]
    result = CliRunner().invoke(mirror, arguments)
    assert result.exit_code == 2 and "the only copy" in result.output


async def test_two_buckets_of_one_server_are_refused(requests):
    url = os.environ["AWS_ENDPOINT"]
    stores = {f"{url}/{name}": ObjectStore(f"s3://{name}") for name in ("first", "second")}
    with pytest.raises(ValueError, match="both are in the server"):
        await archive_versions(None, stores, 1)


def test_partition_belongs_to_its_disk(tmp_path, monkeypatch):
    (partition := tmp_path / "sda" / "sda2").mkdir(parents=True)
    (partition / "partition").write_text("2")
    device = tmp_path.stat().st_dev
    (tmp_path / f"{os.major(device)}:{os.minor(device)}").symlink_to(partition)
    monkeypatch.setattr(object_store, "_BLOCK_DEVICES", tmp_path, raising=False)
    assert ObjectStore(str(tmp_path)).get_failure_domain() == "disk sda"


@pytest.mark.parametrize(
    "operation", ["contains", "list_sizes", "upload_object", "download_object"]
)
async def test_unanswered_request_times_out(requests, monkeypatch, tmp_path, operation):
    monkeypatch.setattr(object_store, "_SILENCE_TIMEOUT_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as server:
        monkeypatch.setenv("AWS_ENDPOINT", f"http://127.0.0.1:{server.getsockname()[1]}")
        arguments = {"upload_object": [b""], "download_object": [tmp_path / "file"]}
        with pytest.raises(OSError, match="did not answer in time"):
            await getattr(ObjectStore("s3://models"), operation)(
                "key", *arguments.get(operation, [])
            )


@pytest.mark.parametrize("operation", ["contains", "upload_object"])
async def test_unanswered_request_is_repeated(requests, monkeypatch, operation):
    monkeypatch.setattr(object_store, "_SILENCE_TIMEOUT_S", 2)
    second_request, methods = asyncio.Event(), []

    async def handle_request(request):
        methods.append(request.method)
        if len(methods) > 1:
            second_request.set()
        await second_request.wait()
        return web.Response(status=200 if request.method == "PUT" else 404, headers={"ETag": "0"})

    app = web.Application()
    app.router.add_route("*", "/{key:.*}", handle_request)
    async with TestServer(app, host="127.0.0.1") as server:
        monkeypatch.setenv("AWS_ENDPOINT", str(server.make_url("")))
        arguments = [b""] if operation == "upload_object" else []
        await getattr(ObjectStore("s3://models"), operation)("key", *arguments)
    assert len(methods) >= 2


@pytest.mark.parametrize(
    ("name", "value"),
    [
        *(("AWS_ENDPOINT", item) for item in ("127.0.0.1:9", "http://127.0.0.1:9 ", "http://")),
        ("AWS_REGION", "US East"),
        ("AWS_ACCESS_KEY_ID", "user\r"),
    ],
)
async def test_invalid_variable_is_named(requests, monkeypatch, name, value):
    monkeypatch.setenv(f"SECOND_{name}", value)
    with pytest.raises(ValueError, match=f"SECOND_{name}"):
        ObjectStore("s3://models", "SECOND_")
