"""The dashboard under a path prefix, behind the nginx configuration of docs/deployment.md."""

import pytest
from playwright.async_api import expect

from mirelay.protocol.links import encode_link
from mirelay.protocol.network import Role
from tests.dashboard.pages import check_download, submit_search


@pytest.fixture
def replica_count():
    return 1


@pytest.mark.slow
async def test_pages_and_downloads_work_behind_the_documented_proxy(proxy_url, page, network):
    turn, requested_urls = await network.accept_turn(await network.add_contributor()), []
    page.on("request", lambda request: requested_urls.append(request.url))
    await page.goto(proxy_url.rstrip("/"))
    await expect(page.locator("#join")).to_contain_text(encode_link(network.invite))
    await page.locator("#chain").get_by_role("link", name="v1").click()
    await check_download(page, network, turn)
    await submit_search(page, turn.account_id[:8])
    await expect(page.locator("#turn-list td").last).to_have_text("due in 10 min")
    async with network.http.post(f"{proxy_url}v1/requests") as response:
        assert response.status == 403
    network.cluster.kill_node(Role.REPLICA, 0)
    await expect(page.locator("#notice")).to_contain_text("[replica_unreachable]")
    await expect(page.locator("#turn-list td").last).to_have_text("unknown")
    assert all(url.startswith(proxy_url) for url in requested_urls[1:])
