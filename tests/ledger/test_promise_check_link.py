"""The promise check counts a link's deposits. Its mutations can only remove the whole offer."""

import json

import pytest

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.ledger_checker import compute_request_id
from tests.support.ledger.sponsorship import count_redemptions, publish_voucher


@pytest.mark.parametrize(("max_count", "is_violated"), [(2, False), (1, True)])
def test_redemption_beyond_the_offered_count_is_a_violation(driver, max_count, is_violated):
    assert count_redemptions(driver, publish_voucher(driver, 2, 2), "ab") == 2
    entries = list(map(json.loads, driver.export_lines()))
    [command], offer_events = entries[-2]["commands"], entries[-2]["events"]
    command["payload"] = command["payload"].replace('"max_count":2', f'"max_count":{max_count}')
    [event] = (item for item in offer_events if item["type"] == "request_applied")
    event["request_id"] = compute_request_id(command)
    checker = Checker([{"kind": "ledger", "replica_id": 0, "entries": entries}]).check_history()
    assert ("a link's deposits are limited" in checker.violations) is is_violated
