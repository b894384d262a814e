"""A visitor's path through the pages of a follower, in Chromium."""

import json
import re
import shlex

import pytest
from playwright.async_api import expect

from mirelay.contributor.state import StateDirectory
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.tokens import encode_voucher
from tests.dashboard.pages import (
    MARKUP,
    check_download,
    check_page_width,
    check_rows,
    submit_search,
)
from tests.support.commands import run_mirelay_process
from tests.support.networks import INITIAL_BALANCE


@pytest.fixture
def window_ms():
    return 1000


async def check_keyboard_order(page, network, contributor):
    """Tab through every control, while new turns change the list that has the focus."""
    await page.get_by_role("link", name="Overview").focus()
    focused_link = page.locator("#chain").get_by_role("link", name="Turn 1")
    for element in await page.locator("a, input, button, pre").element_handles():
        assert await element.evaluate("element => element === document.activeElement")
        if await element.text_content() == "Turn 1":
            await network.pay_turn(contributor)
            await network.operator.revert_version(1, MARKUP)
            await expect(page.locator("#chain strong")).to_have_text(["v2 undone", "v1 undone"])
            await expect(focused_link).to_be_focused()
        await page.keyboard.press("Tab")
    await expect(page.locator("#interventions a").first).to_be_focused()
    await page.keyboard.press("Enter")
    await expect(page.locator("main")).to_be_focused()


async def check_queue_position(page, network):
    """A more senior ticket counts only while its device is online."""
    senior, junior = await network.add_contributor(), await network.add_contributor()
    for contributor in (senior, junior):
        await contributor.send_request(JoinQueue())
    await submit_search(page, junior.account_id[:8])
    await check_rows(page, "position", {"Position": "1", "Device": "offline"})
    for contributor in (senior, junior):
        contributor.start_polling()
    await check_rows(page, "position", {"Position": "2", "Device": "online"})


async def check_class_list(page):
    """A long list of classes is text, and stays expanded across a refresh."""
    class_names = [MARKUP] * 30
    options = {"class_names": class_names, "backbone": {"library": "timm"}, "lora_rank": 8}

    async def replace_task(route):
        response = await route.fetch()
        task = {
            "task_name": "photo-classes",
            "task_options_json": json.dumps(options),
        }
        await route.fulfill(json=await response.json() | task)

    await page.route("**/v1/pages/network", replace_task)
    await page.get_by_text("30 classes").press("Enter")
    class_names.append("heron")
    await expect(page.locator("#task details[open]")).to_contain_text(f"{MARKUP}, heron")
    await expect(page.locator("#join pre").first).to_contain_text("'WHEEL[heic,timm,peft]'")
    await expect(page.locator("#join pre").last).to_have_text("mirelay contribute DATA")
    await page.unroute_all(behavior="wait")


@pytest.mark.slow
async def test_pages_show_terms_pay_reverts_exclusions_and_queue_positions(page, network):
    follower_id = (await network.cluster.wait_until_serving() + 1) % 3
    contributor = await network.add_contributor()
    turn, short_id = await network.pay_turn(contributor), contributor.account_id[:8]
    await network.operator.change_parameters({"max_reward": 70, "deposit": 500}, "")
    await network.synchronize()
    reward = await contributor.get_balance() - INITIAL_BALANCE
    assert reward > 70

    await page.goto(network.invite.urls[follower_id])
    await expect(page.locator("#task")).to_contain_text("Task stub")
    await check_rows(page, "terms", {"Reward": "0 to 70", "Deposit": "500"})
    await expect(page.locator("#terms")).to_contain_text("There is no fee")
    await expect(page.locator("#terms")).to_contain_text(f"1 got paid (mean {reward})")
    join_commands = page.locator("#join pre")
    await expect(join_commands.last).to_have_text("mirelay contribute DATA --task TASK")
    await join_commands.nth(1).focus()
    arguments = shlex.split(await page.evaluate("getSelection().toString()"))
    arguments[arguments.index("VOUCHER")] = encode_voucher(network.operator.issue_voucher(500))
    state = StateDirectory(network.directory / "state")
    assert (await run_mirelay_process(*arguments[1:], "--directory", state.path))[0] == 0

    await check_keyboard_order(page, network, contributor)
    await expect(page.locator("#version")).to_contain_text(f"restores the weights of v0. {MARKUP}")
    await submit_search(page, "V1")
    await expect(page.locator("#version")).to_contain_text(f"v3 undid it. {MARKUP}")
    await check_rows(page, "verdict", {"Author": short_id, "Status": "paid"})
    await check_rows(page, "pay", {"Reward": str(reward), "Deposit": "400", "Refunded": "400"})
    await check_download(page, network, turn)
    await check_page_width(page)

    await contributor.stop_polling()
    await network.operator.set_excluded(contributor.account_id, True, MARKUP)
    await submit_search(page, "turn 1")
    await expect(page.locator("#turn")).to_contain_text("It became v1")
    await check_rows(page, "verdict", {"Author": f"{short_id} excluded"})
    await submit_search(page, f" {short_id.upper()} ")
    await expect(page.locator("#account")).to_contain_text(contributor.account_id)
    await expect(page.locator("#position")).to_contain_text(MARKUP)
    payment_times = page.locator("#turn-list td:last-child")
    await expect(payment_times).to_have_text([re.compile(r"paid \d+ s ago")] * 2)
    await check_page_width(page)
    await page.go_back()
    await expect(page.locator("#turn h2")).to_have_text("Turn 1")
    await page.get_by_role("link", name="Overview").click()
    await expect(page.locator("#interventions .muted")).to_have_text([MARKUP] * 2)
    await check_class_list(page)
    await expect(join_commands.first).to_contain_text("/whl/cpu 'WHEEL'")

    for query, expected in [
        ("v9", "Version 9 is above the head 3."),
        ("9", "Turn 9 does not exist."),
    ]:
        await submit_search(page, query)
        await expect(page.locator("#message")).to_have_text(expected)
    await check_queue_position(page, network)
