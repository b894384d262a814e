"""The quality curve joins only evaluations on one secret dataset, in Chromium."""

import msgspec
import pytest
from playwright.async_api import expect

from mirelay.ledger.overview import create_ledger_overview
from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR, LedgerDriver, compute_hash


@pytest.fixture
def replica_count():
    return 1


@pytest.mark.parametrize(
    ("rotation_version", "expected_line_count", "expected_start"),
    [(2, 2, 4), (6, 1, 8), (8, 0, 16)],
    ids=["before all evaluations", "between two", "during one"],
)
async def test_curve_has_a_gap_at_a_rotation(
    page, network, rotation_version, expected_line_count, expected_start
):
    driver = LedgerDriver.create_funded()
    for version in range(1, 17):
        driver.report_audit(driver.complete_turn(driver.add_account()))
        if version == rotation_version:
            driver.send(OPERATOR, commands.RotateSecret(compute_hash("new")))
        if version in (4, 8, 16):
            driver.report_evaluation(version)
    overview = msgspec.to_builtins(create_ledger_overview(driver.state))

    async def replace_evaluations(route):
        body = await (await route.fetch()).json()
        body["ledger"] |= {key: value for key, value in overview.items() if "evaluation" in key}
        await route.fulfill(json=body)

    await page.route("**/v1/overview", replace_evaluations)
    await page.goto(network.invite.urls[0])
    summary = await page.locator("#quality svg").get_attribute("aria-label")
    assert summary.partition(" at version ")[2].partition(",")[0] == str(expected_start)
    await expect(page.locator("#quality .curve")).to_have_count(expected_line_count)
    await expect(page.get_by_text("not comparable")).to_have_count(int(expected_line_count < 2))
    await page.unroute_all(behavior="ignoreErrors")
