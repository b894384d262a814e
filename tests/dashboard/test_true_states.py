"""The dashboard describes partial undos, deferrals, limits and outages as they are, in Chromium."""

import re

import msgspec
import pytest
from playwright.async_api import expect

from mirelay.ledger import pages
from mirelay.ledger.overview import create_ledger_overview
from mirelay.protocol import commands
from mirelay.protocol.enrollment import Enrollment
from tests.dashboard.pages import check_rows
from tests.ledger.driver import OPERATOR, LedgerDriver
from tests.support.commands import run_mirelay_process


@pytest.fixture
def replica_count():
    return 1


@pytest.fixture
def driver():
    driver = LedgerDriver.create_funded()
    for _ in range(2):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    return driver


async def serve_page(page, path, body):
    content = msgspec.json.encode(body)
    await page.route(f"**/v1/pages/{path}", lambda route: route.fulfill(body=content))


async def edit_responses(page, path, edit_body):
    async def fulfill_route(route):
        edit_body(body := await (await route.fetch()).json())
        await route.fulfill(json=body)

    await page.route(f"**/v1/{path}", fulfill_route)


@pytest.mark.parametrize("percent", [0, 40])
async def test_partly_undone_version_shows_the_share_that_remains(page, network, driver, percent):
    driver.undo_version(1, is_whole=False)
    driver.report_undo(percent=percent)
    state = driver.state
    assert create_ledger_overview(state).undone_turn_ids == ()
    await serve_page(page, "network", pages.create_network_page(state, network.invite.ca_pem))
    await serve_page(page, "versions/1", pages.create_version_page(state, 1))
    await serve_page(page, "turns", pages.create_turn_list(state, [1, 2], 3))
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#interventions")).to_contain_text(f"v3 undid {percent}% of v1")
    await page.locator("#interventions").get_by_role("link", name="v1").click()
    await expect(page.locator("#version")).to_contain_text(f"still contains {100 - percent}% of")
    await page.get_by_role("link", name="All turns").click()
    await expect(page.locator("#turn-list")).to_contain_text("v1")
    await expect(page.locator(".undone")).to_have_count(0)


async def test_revert_names_the_undo_that_it_discards(page, network, driver):
    driver.undo_version(1)
    driver.report_undo()
    driver.send(OPERATOR, commands.RevertVersion(3, ""))
    state = driver.state
    await serve_page(page, "network", pages.create_network_page(state, network.invite.ca_pem))
    await serve_page(page, "versions/4", pages.create_version_page(state, 4))
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#interventions .item")).to_contain_text(
        ["v4 restored v2, and discarded v3", "v3 undid v1, but v4 discarded that undo"]
    )
    await page.locator("#interventions").get_by_role("link", name="v4").first.click()
    await expect(page.locator("#version")).to_contain_text("It discards v3.")


async def test_deferred_account_is_shown_no_position(page, network):
    contributor = await network.add_contributor()
    for _ in range(3):
        turn = await contributor.start_turn()
        await contributor.send_request(commands.WithdrawTurn(turn.turn_id))
    await contributor.stop_polling()
    await contributor.send_request(commands.JoinQueue(400))
    await page.goto(f"{network.invite.urls[0]}/#accounts/{contributor.account_id}")
    await check_rows(page, "position", {"Device": re.compile("online|offline")})
    assert "all other tickets go first for" in await page.locator("#position").text_content()
    await check_rows(page, "position", {"Position": "deferred", "Wait": "unknown"})


@pytest.mark.slow
async def test_closed_network_advertises_no_reward(page, network):
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#terms")).to_contain_text("Reward")
    await network.operator.close_network("Finished")
    await expect(page.locator("#freshness")).to_have_text("Closed")
    await expect(page.locator("#terms")).not_to_contain_text("Reward")


async def test_used_up_hourly_sponsorships_are_not_offered(page, network):
    sponsorship = network.operator.create_sponsorship(400, max_count=5, max_hourly_count=1)
    async with network.create_client() as client:
        request = commands.SetEnrollment(Enrollment(sponsorship=sponsorship), 1)
        await client.submit_request(network.operator.key, request)
        link = (await client.get_network_page()).link
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#join")).to_contain_text("The operator sponsors your deposit.")
    assert (await run_mirelay_process("join", link, "--directory", network.directory / "a"))[0] == 0
    await expect(page.locator("#join")).to_contain_text("sponsored deposits are used up. Join in")


@pytest.mark.slow
async def test_view_without_a_majority_is_not_live(page, network):
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#freshness")).not_to_have_text("Loading")
    await edit_responses(
        page,
        "overview",
        lambda body: body.update(stall=None, replicas=[*body["replicas"], None, None]),
    )
    await expect(page.locator("#freshness")).to_have_text("This view may be outdated")
    await page.unroute_all(behavior="ignoreErrors")


async def test_empty_page_of_a_turn_list_does_not_deny_its_turns(page, network):
    await (await network.add_contributor()).start_turn()
    await page.goto(f"{network.invite.urls[0]}/#turns?before=1")
    await expect(page.locator("#turn-list")).to_have_text("Turns 1 in totalNo older turn.")


@pytest.mark.slow
async def test_focus_stays_in_the_section_of_a_link_that_disappears(page, network):
    contributor = await network.add_contributor()
    turn = await contributor.start_turn()
    await page.goto(network.invite.urls[0])
    await page.locator("#members a").first.focus()
    await contributor.send_request(commands.WithdrawTurn(turn.turn_id))
    await expect(page.locator("#members")).to_contain_text("Nobody is training.")
    await expect(page.locator("#members h2")).to_be_focused()
