"""What the dashboard says about unpaid turns, outages and a long queue, in Chromium."""

import re
import shlex

import msgspec
import pytest
from playwright.async_api import expect

from mirelay.ledger import pages
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.subjects import compute_subject_hash
from tests.dashboard.pages import check_page_width, check_rows, submit_search
from tests.ledger.driver import LedgerDriver
from tests.support.commands import run_mirelay_process

pytestmark = pytest.mark.slow


@pytest.fixture
def window_ms():
    return 500


@pytest.mark.parametrize("replica_count", [1])
async def test_settled_turns_without_a_reward_lead_with_their_cause(page, network):
    for finding in (
        Reason("no_benefit"),
        Reason("norm_too_small", {"value": "0", "limit": "2"}),
        None,
    ):
        contributor = await network.add_contributor()
        await contributor.submit_turn(turn := await contributor.start_turn())
        subject_hash = compute_subject_hash(await contributor.client.get_turn(turn.turn_id))
        await network.validator.send_request(
            commands.ReportGate(turn.turn_id, subject_hash, finding)
        )
    await network.validator.send_request(commands.ReportAudit(3, subject_hash, 0))
    for turn_id in (1, 2, 3):
        await network.wait_for_settlement(turn_id)
    causes = [
        "The change did not improve the model in a test.",
        "The model was unchanged, or nearly so.",
        "The change was accepted, but added too little for a reward.",
    ]
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#refusals .muted")).to_have_text(causes[0])
    await expect(page.locator("#rejections .muted")).to_have_text(causes[1])
    await check_page_width(page)
    await page.locator("#refusals").get_by_role("link", name="Turn 1").click()
    await expect(page.locator("#verdict h2 + *")).to_have_text(causes[0])
    await check_rows(page, "verdict", {"Status": "refused"})
    await check_rows(page, "pay", {"Refunded": "400", "Forfeited": "0"})
    await page.locator("#verdict .id").click()
    await expect(page.locator("#account ~ #turn-list")).to_contain_text(causes[0])
    await page.get_by_role("link", name="All turns").click()
    await expect(page.locator(".turns .badge")).to_have_text(["no reward", "rejected", "refused"])
    await expect(page.locator(".turns tr")).to_contain_text(causes[::-1])
    await expect(page.locator(".turns .good")).to_have_count(0)
    await check_page_width(page)


async def test_replicas_that_die_during_turns_are_reported_first(page, network):
    leader_id = await network.cluster.wait_until_serving()
    viewed_id, other_id = (index for index in range(3) if index != leader_id)
    contributor = await network.add_contributor()
    await contributor.submit_turn(await contributor.start_turn())
    await page.goto(network.invite.urls[viewed_id])
    await expect(page.locator("#members .badge")).to_have_text("submitted")
    await expect(outage := page.locator("#outage")).to_be_hidden()
    network.cluster.kill_node(Role.REPLICA, other_id)
    await expect(outage).to_contain_text(f"Replica {other_id} is unreachable.")
    await network.validator.report_gate(1)
    await (await network.add_contributor()).start_turn()
    await expect(page.locator("#chain strong")).to_have_text(["since v1", "v1"])
    network.cluster.kill_node(Role.REPLICA, leader_id)
    await expect(outage).to_contain_text("The network has stopped")
    await expect(outage).to_be_in_viewport()
    network.cluster.kill_node(Role.REPLICA, viewed_id)
    await page.get_by_role("link", name="All turns").click()
    await expect(page.locator("#message")).to_contain_text("unavailable")


@pytest.mark.parametrize("replica_count", [1])
async def test_online_ticket_shows_its_position_and_wait_in_a_long_queue(page, network):
    for _ in range(3):
        await network.pay_turn(await network.add_contributor())
    await (await network.add_contributor()).start_turn()  # Nobody else gets a turn meanwhile.
    for _ in range(40):
        contributor = await network.add_contributor()
        await contributor.send_request(commands.JoinQueue())
        contributor.start_polling()
    await page.goto(network.invite.urls[0])
    await submit_search(page, contributor.account_id[:8])
    wait = re.compile(r"^\d+ (s|min) to \d+ (s|min|h)$")
    await check_rows(page, "position", {"Position": "40", "Device": "online", "Wait": wait})


@pytest.mark.parametrize("replica_count", [1])
async def test_inverse_links_to_the_version_that_it_undoes(page, network):
    driver = LedgerDriver.create_funded()
    for _ in range(2):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.undo_version(1)
    driver.report_undo()
    for path, body in {
        "network": pages.create_network_page(driver.state, network.invite.ca_pem),
        "versions/1": pages.create_version_page(driver.state, 1),
        "versions/3": pages.create_version_page(driver.state, 3),
    }.items():
        content = msgspec.json.encode(body)
        await page.route(
            f"**/v1/pages/{path}", lambda route, _, body=content: route.fulfill(body=body)
        )
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#interventions")).to_contain_text("v3 undid v1")
    await page.locator("#interventions").get_by_role("link", name="v3").click()
    await expect(page.locator("#version")).to_contain_text("It subtracts 100% of the change of v1.")
    await page.locator("#version").get_by_role("link", name="v1").click()
    await expect(page.locator("#version")).to_contain_text("v3 subtracted 100% of its change.")


@pytest.mark.parametrize("replica_count", [1])
async def test_published_terms_complete_the_commands_and_amounts(page, network):
    wheel_url = "https://example.org/mirelay-1-py3-none-any.whl"
    await run_mirelay_process(
        *("network", "link", "--sponsor", "2", "--install-source", wheel_url),
        *("--credit-value", "0.015 EUR", "--directory", network.cluster.layout.directory),
    )
    await page.goto(network.invite.urls[0])
    await check_rows(page, "terms", {"Reward": "0 to 100 (1.5 EUR)", "Deposit": "400 (6 EUR)"})
    await check_page_width(page)
    install, join, *_ = map(shlex.split, await page.locator("#join pre").all_text_contents())
    assert install[-1] == f"mirelay @ {wheel_url}"
    assert (await run_mirelay_process(*join[1:], "--directory", network.directory / "state"))[
        0
    ] == 0
    await check_rows(page, "books", {"Account balances": "400"})
