"""The pages' data agrees with the lineage and with the credits that moved."""

import json
import random
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from mirelay.ledger import pages
from mirelay.protocol import commands
from mirelay.protocol.pages import ROWS_PER_PAGE, PaySummary
from mirelay.protocol.types import MAX_INTEGER
from mirelay.replica.routes.pages import PageApi
from tests.ledger.driver import FULL_SCORE, INITIAL_BALANCE, OPERATOR, LedgerDriver


@pytest.mark.parametrize("seed", range(3))
def test_each_version_names_the_revert_that_first_removed_it(seed):
    generator, driver = random.Random(seed), LedgerDriver.create_funded()
    state, expected_explanations = driver.state, {}
    for step in range(30):
        driver.report_audit(driver.complete_turn(driver.add_account()))
        if generator.random() < 0.3:
            lineage = list(filter(state.is_in_lineage, range(1, len(state.versions))))
            driver.send(OPERATOR, commands.RevertVersion(generator.choice(lineage), f"{step}."))
            assert (
                pages.create_version_page(state, state.head.version).revert.explanation
                == f"{step}."
            )
            for record in state.versions:
                if not state.is_in_lineage(record.source_version):
                    expected_explanations.setdefault(record.version, f"{step}.")
    assert expected_explanations
    for record in state.versions:
        page = pages.create_version_page(state, record.version)
        explanation = page.undone_by and page.undone_by.explanation
        assert explanation == expected_explanations.get(record.version)
        assert page.turn is None or page.turn.undone_by == page.undone_by


def test_pagination_lists_each_turn_once():
    driver = LedgerDriver.create_funded()
    for _ in range(2 * ROWS_PER_PAGE + 1):
        driver.withdraw_turn(driver.add_account())
    for turn_ids in ((), range(1, 2 * ROWS_PER_PAGE + 1), range(1, 2 * ROWS_PER_PAGE + 2, 2)):
        listed_ids, has_older_turns = [], True
        while has_older_turns:
            page = pages.create_turn_list(
                driver.state, turn_ids, min(listed_ids, default=MAX_INTEGER)
            )
            assert bool(turn_ids) <= len(page.turns) <= ROWS_PER_PAGE
            listed_ids += [item.turn.turn_id for item in page.turns]
            has_older_turns = page.has_older_turns
        assert listed_ids == list(reversed(turn_ids))


async def test_short_id_finds_every_match_among_other_accounts():
    generator, driver = random.Random(0), LedgerDriver.create_funded()
    accounts = driver.state.account_turn_ids
    expected_ids = sorted("0123abcd" + generator.randbytes(28).hex() for _ in range(20))

    def add_accounts(count):
        accounts.update((generator.randbytes(32).hex(), ()) for _ in range(count))

    accounts.update(dict.fromkeys(expected_ids, ()))
    add_accounts(4000)
    api = PageApi(SimpleNamespace(get_ledger=lambda: driver), None, "")
    request = make_mocked_request("GET", "/", match_info={"prefix": "0123abcd"})
    assert json.loads((await api.get_matches(request)).body) == expected_ids


def test_pay_summary_equals_the_changes_of_the_balances():
    driver = LedgerDriver.create_funded()
    paid, abandoned, overturned, pending = (driver.add_account() for _ in range(4))
    driver.report_audit(driver.complete_turn(paid), FULL_SCORE // 2)
    driver.advance_time(driver.state.parameters.window_ms)
    driver.withdraw_turn(abandoned)
    driver.overturn_turn(driver.complete_turn(overturned))
    driver.report_audit(driver.complete_turn(pending))
    reward, dropout_cost, forfeit = (
        abs(driver.get_balance(key) - INITIAL_BALANCE) for key in (paid, abandoned, overturned)
    )
    page = pages.create_network_page(driver.state, "")
    assert dropout_cost == 0
    assert page.pay == PaySummary(3, 1, reward, 1, forfeit)
    assert [(item.version, item.restored_version) for item in page.reverts] == [(3, 1)]
