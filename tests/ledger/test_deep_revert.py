"""F2120: a revert finds its steering record without reading one for every eight versions."""

from mirelay.ledger.rules.steering import restore_steering
from mirelay.ledger.tables import Table
from mirelay.protocol.steering import Steering
from tests.ledger.driver import LedgerDriver
from tests.support.ledger.steering import add_versions


def test_long_chain_has_few_records():
    steering, record_count = Steering(), 0
    while steering.version < 400_000:
        steering, record_count = Steering(version=steering.next_version), record_count + 1
    assert record_count < 100


def test_revert_reads_no_record_of_retired_rules(monkeypatch):
    with LedgerDriver.create_retired() as driver:
        for _ in range(4):
            add_versions(driver, 8)
            driver.report_steering(limits_json="{}")
    history, revisions, find_item = driver.state.steering_history, set(), Table.find_item

    def record_read(table, key):
        if table is history.table:
            revisions.add(key)
        return find_item(table, key)

    driver.report_steering(limits_json="[]")
    monkeypatch.setattr(Table, "find_item", record_read)
    (event,) = restore_steering(driver.state, 10)
    assert (event.steering.version, revisions) == (0, {5, 6})
