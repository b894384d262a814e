"""Viewers of account pages cannot make a follower open many connections to the leader."""

import asyncio
from unittest.mock import Mock

from mirelay.replica.routes.pages import PageApi


async def test_concurrent_lookups_are_bounded_and_the_rest_have_no_position():
    core, reply_event, paths = Mock(), asyncio.Event(), []
    core.get_ledger().state.tickets = account_ids = [str(index) for index in range(100)]

    async def fetch_from_peer(replica_id, path, body_type):
        paths.append(path)
        await reply_event.wait()
        return "position"

    page_api = PageApi(core, Mock(fetch_from_peer=fetch_from_peer), "")
    tasks = [asyncio.create_task(page_api._fetch_position(item)) for item in account_ids]
    await asyncio.sleep(0)
    assert len(paths) == 4
    assert await asyncio.gather(*tasks[4:]) == [None] * 96
    reply_event.set()
    assert await asyncio.gather(*tasks[:4]) == ["position"] * 4
    assert await page_api._fetch_position(account_ids[-1]) == "position"
