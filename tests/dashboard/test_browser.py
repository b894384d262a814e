"""The dashboard of real replicas, in Chromium with a phone's screen."""

import asyncio
import json
import re

import pytest
from playwright.async_api import expect

from mirelay.contributor.state import StateDirectory
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Evaluation
from mirelay.protocol.subjects import compute_subject_hash
from tests.dashboard.pages import MARKUP, check_page_width
from tests.support.commands import run_mirelay_process


async def check_commands(network, page, code, status_exit_code, network_exit_code):
    """Require `status`, `network status` and the page to give the same causes."""
    await expect(page.locator("#notice")).to_contain_text(f"[{code}]")
    state = StateDirectory(network.directory / "state")
    state.initialize(network.invite)
    account_result, network_result = await asyncio.gather(
        run_mirelay_process("status", "--json", "--directory", state.path),
        run_mirelay_process("network", "status", "--directory", network.cluster.layout.directory),
    )
    assert (account_result[0], network_result[0]) == (status_exit_code, network_exit_code)
    text = f"{json.loads(account_result[1])['stall']['cause']} [{code}]"
    assert network_result[1].splitlines()[0] == f"Stalled: {text}"
    causes = re.findall(r"^Stalled: (.*)", network_result[1], re.MULTILINE)
    await expect(page.locator("#notice p")).to_have_text(causes)


async def replace_checkpoint_hash(route):
    """Make the request that of a page which showed an entry that a restore has discarded."""
    index = route.request.headers["mirelay-checkpoint"].partition(":")[0]
    headers = route.request.headers | {"mirelay-checkpoint": f"{index}:{'f' * 64}"}
    await route.continue_(headers=headers)


@pytest.mark.slow
async def test_page_follows_the_chain_and_reports_its_own_staleness(network, page):
    leader_id = await network.cluster.wait_until_serving()
    viewed_id, other_id = (index for index in range(3) if index != leader_id)
    url, requested_urls = network.invite.urls[viewed_id], []
    page.on("request", lambda request: requested_urls.append(request.url))
    await page.goto(url)
    await expect(page.locator("#freshness")).to_have_text("Waiting for contributors")
    await expect(page.locator("#notice")).to_have_text("Nobody has a ticket. [queue_empty]")
    await expect(page.locator("#chain p")).to_have_text("No turn yet.")

    contributor = await network.add_contributor()
    evaluations = {4: Evaluation(4, 2, 2_000_000, 40), 8: Evaluation(8, 2, 1_500_000, 55)}
    for version in range(1, 9):
        author = contributor if version > 6 else await network.add_contributor()
        turn = await network.accept_turn(author)
        await network.validator.report_audit(turn.turn_id)
        if evaluation := evaluations.get(version):
            report = commands.ReportEvaluation(turn.turn_id, compute_subject_hash(turn), evaluation)
            await network.validator.send_request(report)
    earlier_labels = [f"v{version}" for version in range(7, 0, -1)]
    turn = await contributor.start_turn()
    await expect(page.locator("#members")).to_contain_text(f"Turn 9 by {turn.account_id[:8]}")
    await expect(page.locator("#freshness")).to_have_text("Live")
    await expect(page.locator("#notice")).to_be_hidden()
    await contributor.submit_turn(turn)
    subject_hash = compute_subject_hash(await contributor.client.get_turn(turn.turn_id))
    await network.validator.send_request(
        commands.ReportGate(
            turn.turn_id, subject_hash, Reason("invalid_segment", {"detail": MARKUP})
        )
    )
    await expect(page.locator("#rejections")).to_contain_text("The upload was unreadable.")
    await page.locator("#rejections").get_by_role("link", name="Turn 9").click()
    await expect(page.locator("#verdict")).to_contain_text(MARKUP)
    await page.go_back()
    await expect(page.locator("#chain strong")).to_have_text(["on v8", "v8", *earlier_labels])
    await expect(page.locator("#quality svg").first).to_have_attribute(
        "aria-label", "Accuracy 40% at version 4, and 55% at version 8"
    )
    await expect(page.locator("#quality svg").last).to_have_attribute(
        "aria-label", "Loss 2 at version 4, and 1.5 at version 8"
    )
    await expect(page.locator("#windows tr")).to_have_count(9)
    await expect(page.locator("#books")).to_contain_text("Forfeited400")
    await expect(page.locator("#books .badge")).to_have_text("adds up")
    await expect(page.locator("#queue")).to_contain_text("Online0")

    await check_page_width(page)
    await page.locator("#chain .id").first.click()
    await expect(page.locator("#statement table")).to_contain_text("Balance adds up800")
    for text, expected in [("F" * 64, "is not registered"), ("mina", "8 hexadecimal digits")]:
        await page.get_by_label("Account id").fill(f" {text} ")
        await page.get_by_role("button").click()
        await expect(page.locator("#message")).to_contain_text(expected)
    await page.get_by_role("link", name="Overview").click()

    await expect(page.locator("#figures")).to_contain_text(
        "accuracy at v855%Held-out loss at v81.5"
    )
    await network.operator.revert_version(8, "Backdoor")
    await expect(page.locator("#figures")).to_contain_text(
        "Version9Held-out accuracy at v440%Held-out loss at v42"
    )
    await expect(page.locator("#chain strong")).to_have_text(
        ["on v8", "v8 undone", *earlier_labels]
    )

    await page.route("**/v1/overview", replace_checkpoint_hash)
    await expect(page.locator("#notice")).to_contain_text("restored from a backup")
    await page.unroute_all(behavior="wait")

    await network.validator.stop_polling()
    await expect(page.locator("#freshness")).to_have_text("Stalled")
    await expect(page.locator("#queue td").last).to_have_text("unknown")
    await check_commands(network, page, "no_validator", status_exit_code=3, network_exit_code=0)
    await network.operator.set_paused(True, MARKUP)
    await expect(page.locator("#notice p")).to_contain_text(
        [f"{MARKUP} [paused]", "[no_validator]"]
    )
    await network.operator.set_paused(False)
    network.validator.start_polling()
    await contributor.start_turn()

    await network.operator.set_paused(True)
    await expect(page.locator("#notice")).to_contain_text("Paused.")
    await expect(page.locator("progress[value]")).to_have_count(1)
    await expect(page.locator("#windows td").last).to_contain_text("min")
    for replica_id in (other_id, leader_id):
        network.cluster.kill_node(Role.REPLICA, replica_id)
    await check_commands(network, page, "no_majority", status_exit_code=1, network_exit_code=1)
    await expect(page.locator("#freshness")).to_have_text("This view may be outdated")
    await expect(page.locator("progress")).to_have_count(0)
    await expect(page.locator("#members .badge")).to_have_text("assigned")
    await expect(page.locator("#windows td").last).to_have_text("unknown")
    await expect(page.locator("#replicas .bad")).to_have_text(["unreachable"] * 2)
    network.cluster.kill_node(Role.REPLICA, viewed_id)
    await expect(page.locator("#freshness")).to_contain_text("Not updated for")
    assert all(item.startswith(url) for item in requested_urls)
