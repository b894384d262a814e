"""F2120: a revert finds its steering record without reading every later one."""

import random

import pytest

from mirelay.ledger import state as ledger_state
from mirelay.ledger.rules import steering as steering_rules
from mirelay.ledger.tables import Table
from mirelay.protocol import commands
from mirelay.protocol.steering import Steering
from tests.ledger.driver import OPERATOR, LedgerDriver
from tests.support.ledger.steering import add_versions


def set_block_size(monkeypatch, size):
    for module in ledger_state, steering_rules:
        monkeypatch.setattr(module, "STEERING_BLOCK_SIZE", size, raising=False)


def add_steered_versions(driver, count):
    for _ in range(count):
        add_versions(driver, 1)
        if (version := driver.state.head.version) >= driver.state.steering.next_version:
            driver.report_steering(limits_json=str(version))


def test_revert_reads_few_of_the_later_records(monkeypatch):
    set_block_size(monkeypatch, 4)
    driver = LedgerDriver.create_funded()
    driver.send(OPERATOR, commands.FundPool(10**6))
    add_steered_versions(driver, 240)
    history, revisions, find_item = driver.state.steering_history, set(), Table.find_item

    def record_read(table, key):
        if table is history.table:
            revisions.add(key)
        return find_item(table, key)

    monkeypatch.setattr(Table, "find_item", record_read)
    (event,) = steering_rules.restore_steering(driver.state, 10)
    assert event.steering.version == 8
    assert len(revisions) <= 8 < len(history) / 3


@pytest.mark.parametrize("seed", range(4))
def test_result_does_not_depend_on_the_block_size(monkeypatch, seed):
    def run_history(block_size):
        set_block_size(monkeypatch, block_size)
        driver, generator = LedgerDriver.create_funded(), random.Random(seed)
        driver.send(OPERATOR, commands.FundPool(10**6))
        for _ in range(8):
            add_steered_versions(driver, generator.randrange(8, 40))
            state = driver.state
            if generator.random() < 0.2:
                driver.change_recipe(steering=Steering(version=state.head.version))
            versions = list(filter(state.is_in_lineage, range(1, state.head.version + 1)))
            driver.send(OPERATOR, commands.RevertVersion(generator.choice(versions), ""))
        assert len(driver.state.reverts) == 8
        return list(driver.state.steering_history)

    assert run_history(2) == run_history(1000)
