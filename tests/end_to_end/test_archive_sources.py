"""`mirror archive` reports no file as lost that an earlier store can supply (F1132)."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from yarl import URL

from mirelay.client import mirrors
from mirelay.operator.stores.archiving import archive_versions
from tests.support.end_to_end import archive as shared_archive
from tests.support.end_to_end.archive_damage import archive_segments, get_segment_key
from tests.support.faults import flip_bit
from tests.support.object_stores import serve_archive

pytestmark = pytest.mark.slow

network = shared_archive.network


@pytest.fixture
async def move_archive(network, tmp_path, monkeypatch):
    """Return a function that moves the archive from its first store. The second one is lost."""
    async with serve_archive(tmp_path / "old", monkeypatch) as old_stores:
        await archive_segments(network, old_stores)
    monkeypatch.setattr(mirrors, "MIRROR_TIMEOUT_S", 0.3)

    async def run_move(inject_fault, *, is_loss_accepted=True):
        async def get_file(request):
            await inject_fault(key := request.path.lstrip("/"))
            return web.FileResponse(tmp_path / "old" / "0" / key)

        async with (
            RawTestServer(get_file, host="127.0.0.1", port=URL(next(iter(old_stores))).port),
            serve_archive(tmp_path / "new", monkeypatch) as stores,
        ):
            return await archive_versions(
                network.operator, stores, 1, is_loss_accepted=is_loss_accepted
            )

    return run_move


@pytest.mark.parametrize(("failure_count", "delay_s"), [(0, 0.6), (4, 0.6), (12, 0)])
async def test_slow_store_with_an_outage_loses_no_file(move_archive, failure_count, delay_s):
    failed_keys = []

    async def delay_or_fail(key):
        if len(failed_keys) < failure_count:
            failed_keys.append(key)
            raise web.HTTPServiceUnavailable
        await asyncio.sleep(delay_s)

    assert (await move_archive(delay_or_fail)).lost_keys == ()


async def test_corrupt_file_does_not_exclude_a_store(network, tmp_path, move_archive):
    flip_bit(tmp_path / "old" / "0" / (corrupt_key := get_segment_key(network, 1)))
    assert (await move_archive(lambda key: asyncio.sleep(0))).lost_keys == (corrupt_key,)


@pytest.mark.parametrize("is_blocked", [False, True])
async def test_unreadable_file_does_not_exclude_a_store(network, move_archive, is_blocked):
    unreadable_key = get_segment_key(network, 1)

    async def block_or_fail(key):
        if key == unreadable_key:
            await asyncio.sleep(3600 * is_blocked)
            raise web.HTTPInternalServerError

    assert (await move_archive(block_or_fail)).lost_keys == (unreadable_key,)


async def test_refusal_names_the_stores_that_may_have_the_files(network, move_archive):
    async def fail_request(key):
        raise web.HTTPServiceUnavailable

    with pytest.raises(ValueError, match="may still have them") as raised:
        await move_archive(fail_request, is_loss_accepted=False)
    urls = (await network.client.get_network()).archive.urls
    assert all(url in str(raised.value) for url in urls)
