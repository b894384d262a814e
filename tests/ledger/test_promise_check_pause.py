"""F2254: the promise check detects a turn that starts after the network should have paused."""

import json

from benchmarks.promise_check.checker import Checker
from benchmarks.promise_check.mutations import negate_scores

CHECK_NAME = "no turn starts without a gain"


def test_turns_after_audits_without_a_gain_are_a_violation(driver):
    for _ in range(24):
        driver.report_audit(driver.complete_turn())
        driver.advance_time(driver.state.parameters.window_ms)
    entries = list(map(json.loads, driver.export_lines()))
    records = [{"kind": "ledger", "replica_id": 0, "entries": entries}]
    with negate_scores(records):
        assert CHECK_NAME in Checker(records).check_history().violations
    checker = Checker(records).check_history()
    assert checker.check_counts[CHECK_NAME] == 24 and CHECK_NAME not in checker.violations
