"""Every viewer reads the overview each second, so a long challenge window must not enlarge it."""

from mirelay.ledger.overview import create_ledger_overview
from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR, LedgerDriver


def test_overview_has_the_pending_and_only_the_newest_accepted_turns():
    driver = LedgerDriver.create_funded()
    driver.send(OPERATOR, commands.FundPool(100_000))
    for _ in range(100):
        driver.report_audit(driver.complete_turn(driver.add_account()))
    driver.start_turn()
    overview = create_ledger_overview(driver.state)
    assert [turn.turn_id for turn in overview.status.open_turns] == list(range(93, 102))
    assert overview.omitted_turn_count == 92


def test_overview_has_only_the_newest_deferred_turns():
    driver = LedgerDriver.create_funded()
    key = driver.add_account(balance=100_000)
    for _ in range(30):
        driver.withdraw_turn(key)
    overview = create_ledger_overview(driver.state)
    assert [turn.turn_id for turn in overview.status.open_turns] == list(range(23, 31))
