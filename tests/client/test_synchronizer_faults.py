"""The synchronizer beside a lost archive, a long rebuild and files of its user."""

import asyncio

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.exports import export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.protocol.api import NetworkDescription
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.records import Archive
from tests.client.mock_network import create_json_response
from tests.support.client.synchronizer import check_version
from tests.support.waiting import TIMEOUT_S


def prepare_lost_archive(mock):
    """Versions below 128 are archived, and version 131 restores version 125."""

    async def add_archive(request, handler):
        if request.path.startswith("/lost"):
            mock.requests.pop()  # The archive is also a mirror, which may lack any file.
        if request.path != "/v1/network":
            return await handler(request)
        archive = Archive(f"{mock.invite.urls[0]}/lost", 128)
        genesis_entry = mock.entries[0].to_stored_entry()
        return create_json_response(
            NetworkDescription(genesis_entry, tuple(mock.members), (), archive)
        )

    mock.append_turns(130)
    mock.append_restore(125)
    mock.append_turns(2)
    mock.intercept_all(add_archive)


async def test_export_of_a_restore_does_not_download_its_archived_source(mock, client, tmp_path):
    prepare_lost_archive(mock)
    export = await export_model(client, tmp_path / "model", 131)
    assert export.weights_hash == mock.versions[131].weights_hash
    assert {item.path for item in mock.list_requests("/weights")} == {"/v1/versions/131/weights"}


@pytest.mark.parametrize(
    ("cached_version", "version", "expected"),
    [
        (None, 131, ({131}, 0)),
        (None, 133, ({131}, 2)),
        (123, 133, ({131}, 2)),
        (125, 133, (set(), 2)),
        (126, 130, ({128}, 2)),
        (127, 130, (set(), 3)),
    ],
)
async def test_unarchived_version_needs_no_archived_file(
    mock, synchronizer, cached_version, version, expected
):
    prepare_lost_archive(mock)
    if cached_version is not None:
        synchronizer.add_weights(
            mock.versions[cached_version].weights_hash, mock.weights[cached_version]
        )
    assert await check_version(mock, synchronizer, version) == expected


def shorten_first_download_timeout(client, monkeypatch):
    """Return an event that is set when that download has ended. Other calls keep their timeout."""
    execute, has_ended = client._execute_call, asyncio.Event()

    async def execute_call(call, timeout_s=None):
        if has_ended.is_set() or not call.is_download:
            return await execute(call, timeout_s)
        try:
            return await execute(call, 0.2)
        finally:
            has_ended.set()

    monkeypatch.setattr(client, "_execute_call", execute_call)
    return has_ended


async def test_download_outlasts_a_rebuild(mock, client, synchronizer, monkeypatch):
    has_timed_out = shorten_first_download_timeout(client, monkeypatch)

    async def rebuild_slowly(request, handler):
        if "/weights" in request.path:
            await has_timed_out.wait()
        return await handler(request)

    mock.intercept_all(rebuild_slowly)
    assert await check_version(mock, synchronizer, 0) == ({0}, 0)


async def test_download_does_not_wait_for_a_failed_rebuild(mock, client, synchronizer, monkeypatch):
    async def fail_rebuild(request, handler):
        if "/weights" in request.path:
            raise RequestError(ErrorCode.STORAGE_UNAVAILABLE, "Cannot rebuild it.")
        return await handler(request)

    shorten_first_download_timeout(client, monkeypatch)
    mock.intercept_all(fail_rebuild)
    with pytest.raises(NetworkUnavailableError, match="Cannot rebuild it"):
        await asyncio.wait_for(synchronizer.get_weights(0), TIMEOUT_S)


async def test_eviction_preserves_files_that_it_did_not_write(mock, client, tmp_path):
    directory = tmp_path / "cache"
    (directory / "photos").mkdir(parents=True)
    (directory / "notes.txt").write_text("notes")
    await WeightsSynchronizer(client, directory, max_disk_bytes=1).get_weights(0)
    assert (directory / "notes.txt").read_text() == "notes"
