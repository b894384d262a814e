"""The dashboard of real replicas, in Chromium with a phone's screen."""

import asyncio
import json
import os
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from mirelay.contributor.state import StateDirectory
from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Evaluation
from mirelay.protocol.subjects import compute_subject_hash
from tests.support.commands import run_mirelay_process
from tests.support.networks import connect_network, run_replicas
from tests.support.waiting import TIMEOUT_S

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("google-chrome")
MARKUP = '<img src="x" onerror="document.title = 1"><b>reason</b>'

pytestmark = pytest.mark.skipif(
    CHROMIUM_PATH is None and "CI" not in os.environ, reason="Chromium is not on the PATH."
)
expect.set_options(timeout=1000 * TIMEOUT_S)


@pytest.fixture
async def page():
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM_PATH)
        yield await browser.new_page(
            ignore_https_errors=True, viewport={"width": 360, "height": 740}, is_mobile=True
        )


@pytest.fixture
async def network(tmp_path):
    parameters = {"pipeline_depth": 1, "window_ms": 600_000}
    with run_replicas(tmp_path, 3, parameters) as cluster:
        async with connect_network(cluster, tmp_path) as session:
            yield session


async def check_commands(network, page, code, status_exit_code, network_exit_code):
    """Require `status`, `network status` and the page to give the same cause."""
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
    await expect(page.locator("#notice")).to_have_text(text)


async def replace_checkpoint_hash(route):
    """Make the request that of a page which showed an entry that a restore has discarded."""
    index = route.request.headers["mirelay-checkpoint"].partition(":")[0]
    headers = route.request.headers | {"mirelay-checkpoint": f"{index}:{'f' * 64}"}
    await route.continue_(headers=headers)


async def test_page_follows_the_chain_and_reports_its_own_staleness(network, page):
    leader_id = await network.cluster.wait_until_serving()
    viewed_id, other_id = (index for index in range(3) if index != leader_id)
    url, requested_urls, errors = network.invite.urls[viewed_id], [], []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.on("pageerror", lambda error: errors.append(error))
    await page.goto(url)
    await expect(page.locator("#freshness")).to_have_text("Waiting for contributors")
    await expect(page.locator("#notice")).to_have_text("Nobody has a ticket. [queue_empty]")
    await expect(page.locator("#chain")).to_have_text("No turn yet")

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
    await expect(page.locator("#holders")).to_contain_text(f"Turn 9 by {turn.account_id[:8]}")
    await expect(page.locator("#freshness")).to_have_text("Live")
    await expect(page.locator("#notice")).to_be_hidden()
    await contributor.submit_turn(turn)
    subject_hash = compute_subject_hash(await contributor.client.get_turn(turn.turn_id))
    await network.validator.send_request(
        commands.ReportGate(
            turn.turn_id, subject_hash, Reason("invalid_segment", {"detail": MARKUP})
        )
    )
    await expect(page.locator("#rejections")).to_contain_text(MARKUP)
    await expect(page.locator("#chain strong")).to_have_text(["on v8", "v8", *earlier_labels])
    await expect(page.locator("#loss svg")).to_have_attribute(
        "aria-label", "Loss 2 at version 4, and 1.5 at version 8"
    )
    await expect(page.locator("#windows tr")).to_have_count(9)
    await expect(page.locator("#books")).to_contain_text("Forfeited400")
    await expect(page.locator("#books .badge")).to_have_text("adds up")
    await expect(page.locator("#queue")).to_contain_text("Online0")

    await page.locator("#chain a").first.click()
    await expect(page.locator("#statement table")).to_contain_text("Balance adds up800")
    for text, expected in [("F" * 64, "is not registered"), ("mina", "64 hexadecimal digits")]:
        await page.get_by_label("Account id").fill(f" {text} ")
        await page.get_by_role("button").click()
        await expect(page.locator("#statement")).to_contain_text(expected)
    assert await page.evaluate("document.documentElement.scrollWidth") <= 360

    await expect(page.locator("#figures")).to_contain_text("Loss of version 81.5Accuracy55%")
    await network.operator.revert_version(8, "Backdoor")
    await expect(page.locator("#figures")).to_contain_text("Version9Loss of version 42Accuracy40%")
    await expect(page.locator("#chain strong")).to_have_text(
        ["on v8", "v8 undone", *earlier_labels]
    )

    await page.route("**/v1/overview", replace_checkpoint_hash)
    await expect(page.locator("#notice")).to_contain_text("restored from a backup")
    await page.unroute_all(behavior="wait")

    await network.validator.go_offline()
    await expect(page.locator("#freshness")).to_have_text("Stalled")
    await expect(page.locator("#queue td").last).to_have_text("unknown")
    await check_commands(network, page, "no_validator", status_exit_code=3, network_exit_code=0)
    network.validator.go_online()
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
    await expect(page.locator("#holders .badge")).to_have_text("assigned")
    await expect(page.locator("#windows td").last).to_have_text("unknown")
    await expect(page.locator("#replicas .bad")).to_have_text(["unreachable"] * 2)
    network.cluster.kill_node(Role.REPLICA, viewed_id)
    await expect(page.locator("#freshness")).to_contain_text("Not updated for")
    assert not errors
    assert all(item.startswith(url) for item in requested_urls)
