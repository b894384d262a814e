"""The statuses of members and of unsuccessful turns, in Chromium."""

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from mirelay.protocol.commands import GateDecision, WithdrawTurn
from mirelay.protocol.reasons import describe_reasons
from tests.dashboard.pages import check_page_width, check_rows, submit_search
from tests.support.findings import GATE_FINDINGS
from tests.support.networks import connect_network, run_replicas


@pytest.fixture
async def network(tmp_path):
    """No slot, timeout or delay ends during a test."""
    parameters = {
        "pipeline_depth": 4,
        "turn_duration_ms": 200_000,
        "slot_ms": 200_000,
        "window_ms": 200_000,
    }
    with run_replicas(tmp_path, 1, parameters) as cluster:
        async with connect_network(cluster, tmp_path) as session:
            yield session


def report_readiness(member):
    send_presence = member.client.send_presence
    member.client.send_presence = lambda key, create_presence: send_presence(
        key, lambda: replace(create_presence(), progress=1, weights_hash=member.reply.head_hash)
    )


@pytest.mark.slow
async def test_members_show_their_readiness_and_slots(page, network):
    members = [await network.add_contributor() for _ in range(3)]
    first_turn = await members[0].start_turn()
    await network.operator.change_parameters({"slot_ms": 1000}, "Ends the later slots.")
    await members[1].start_turn()
    await page.goto(network.invite.urls[0])
    badges = page.locator("#members .badge")
    await expect(badges).to_have_text(["training", "training"])
    report_readiness(members[0])
    await expect(badges).to_have_text(["submitting", "training"])
    report_readiness(members[1])
    await expect(badges).to_have_text(["submitting", "ready"])
    await members[0].send_request(WithdrawTurn(first_turn.turn_id))
    last_turn = await members[2].start_turn()
    report_readiness(members[2])
    await expect(badges).to_have_text(["submitting", "submitting"])
    await members[2].submit_turn(last_turn)
    await expect(badges).to_have_text(["preparing", "submitted"])


async def test_refused_and_deferred_turns_show_their_cause_and_no_loss(page, network):
    contributor = await network.add_contributor()
    await contributor.submit_turn(await contributor.start_turn())
    await network.validator.report_gate(1, GateDecision.REFUSE)
    await contributor.send_request(WithdrawTurn((await contributor.start_turn()).turn_id))
    await page.goto(network.invite.urls[0])
    await expect(page.locator("#chain li > span")).to_have_text(["deferred", "refused"])
    await expect(page.locator("#members p")).to_have_text("Nobody is training.")
    await check_rows(page, "deferrals", {"2": contributor.account_id[:8]})
    await check_page_width(page)

    await submit_search(page, "turn 1")
    await check_rows(page, "verdict", {"Status": "refused"})
    cause = describe_reasons([GATE_FINDINGS[GateDecision.REFUSE]])
    await expect(page.locator("#verdict")).to_contain_text(cause)
    await check_rows(page, "pay", {"Refunded": "400", "Forfeited": "0"})
    await submit_search(page, "turn 2")
    await expect(page.locator("#pay")).to_contain_text("due in")
