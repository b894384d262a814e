"""The dashboard's answers follow the ledger, in Chromium."""

import pytest
from playwright.async_api import expect

from mirelay.protocol.signing import SigningKey
from tests.dashboard.pages import submit_search

pytestmark = pytest.mark.slow


@pytest.fixture
def window_ms():
    return 1000


@pytest.fixture
def replica_count():
    return 1


async def test_search_finds_an_account_that_is_registered_later(page, network):
    key = SigningKey.generate()
    await page.goto(network.invite.urls[0])
    await submit_search(page, key.public_key[:8])
    await expect(page.locator("#message")).to_contain_text("No account id starts")
    request = network.operator.issue_voucher(1).create_request(key.public_key)
    await network.client.submit_request(key, request)
    await expect(page).to_have_url(f"{network.invite.urls[0]}/#accounts/{key.public_key}")


async def test_turn_without_a_reward_does_not_count_as_paid(page, network, monkeypatch):
    monkeypatch.setattr("tests.support.actors.FULL_SCORE", 0)
    turn = await network.accept_turn(await network.add_contributor())
    await network.validator.report_audit(turn.turn_id)
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#terms")).to_contain_text("last 1 settled turns")
    assert "0 got paid" in await page.locator("#terms").text_content()
