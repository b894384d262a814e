"""No read, poll or command takes time in proportion to the open turns or the lineage."""

import random

import pytest

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.lineage import iterate_lineage
from mirelay.ledger.overview import create_ledger_overview, create_network_status
from mirelay.ledger.rules.undoing import find_due_undo
from mirelay.ledger.statement import create_statement
from mirelay.ledger.tables import Table
from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.records import Archive
from mirelay.replica.routes.metrics import _list_ledger_gauges
from tests.ledger.driver import DEPOSIT, HOLDER, OPERATOR, WINDOW_MS, LedgerDriver

TURN_COUNT = 1200
ARCHIVE = Archive("https://first.invalid", 128, "https://second.invalid")


@pytest.fixture(scope="module")
def long_driver():
    driver = LedgerDriver.create_funded(window_ms=86_400_000)
    driver.send(OPERATOR, commands.FundPool(10**6))
    driver.redeem_voucher(HOLDER, 10**6)
    for _ in range(TURN_COUNT):
        driver.report_audit(driver.complete_turn())
        driver.advance_time(1)
    driver.undo_version(2)
    return driver


def decide_request(driver, request):
    return decide_command(driver.state, driver.sign(OPERATOR, request))


def refuse_archive(driver):
    with pytest.raises(RequestError, match="from 0 to 0"):
        decide_request(driver, commands.ArchiveVersions(ARCHIVE, 0))


@pytest.mark.parametrize(
    "read_state",
    [
        lambda driver: create_network_status(driver.state),
        lambda driver: create_ledger_overview(driver.state),
        lambda driver: create_statement(driver.state, HOLDER.public_key),
        lambda driver: list(_list_ledger_gauges(driver.state)),
        lambda driver: find_due_undo(driver.state),
        lambda driver: decide_request(driver, commands.UndoVersion(1, "")),
        lambda driver: decide_request(driver, commands.RevertVersion(1, "")),
        lambda driver: decide_request(driver, commands.CloseNetwork("")),
        refuse_archive,
    ],
)
def test_long_window_does_not_lengthen_a_step(long_driver, monkeypatch, read_state):
    keys, find_item = set(), Table.find_item
    monkeypatch.setattr(
        Table, "find_item", lambda table, key: keys.add(key) or find_item(table, key)
    )
    read_state(long_driver)
    assert len(keys) < TURN_COUNT * 2 // 3


def test_summaries_count_the_turns_that_they_do_not_list(long_driver):
    state = long_driver.state
    status = create_network_status(state)
    assert status.open_turns[0].turn_id == 1 and status.open_turns[-1].turn_id == TURN_COUNT
    assert len(status.open_turns) + status.unlisted_turn_count == TURN_COUNT
    assert create_ledger_overview(state).omitted_turn_count == TURN_COUNT - 8
    assert create_statement(state, HOLDER.public_key).locked == TURN_COUNT * DEPOSIT


@pytest.mark.parametrize("seed", range(8))
def test_shortcuts_equal_a_full_walk(seed):
    generator, driver = random.Random(seed), LedgerDriver.create_funded(pipeline_depth=3)
    state, keys = driver.state, {}
    for _ in range(80):
        driver.advance_time(generator.choice([0, 1, WINDOW_MS // 8]))
        if len(state.pending_turns) < 3:
            key = driver.add_account()
            keys[driver.start_turn(key)] = key
        if generator.random() < 0.1:
            driver.send(OPERATOR, commands.RevertVersion(generator.randint(1, 40), ""))
        elif generator.random() < 0.6:
            turn_id = generator.choice(state.pending_turns).turn_id
            driver.submit_turn(keys[turn_id], turn_id)
            driver.report_gate(turn_id)
            driver.report_audit(turn_id)
        lineage = {
            item.version for item in iterate_lineage(state.versions.__getitem__, state.head.version)
        }
        assert set(filter(state.is_in_lineage, range(state.head.version + 2))) == lineage
        parents = [turn.parent_version for turn in state.open_turns]
        earliest_parents = [turn.parent_version for turn in state.list_earliest_open_turns()]
        assert min(earliest_parents, default=0) == min(parents, default=0)
