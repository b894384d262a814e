"""Runs the independent checkers on a `LedgerDriver`'s history."""

import json

from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.checker.promises import CHECKS_BY_PROMISE
from mirelay.simulation.history import History
from tests.ledger.promise_oracle import PromiseOracle


def list_violations(driver):
    ledger = LedgerView(list(map(json.loads, driver.export_lines())))
    checks = (check for promise in (2, 4, 5) for check in CHECKS_BY_PROMISE[promise])
    return [message for check in checks for message in check(ledger, History([]))]


def run_oracle(driver):
    oracle = PromiseOracle(driver.entries[0])
    for entry in driver.entries[1:]:
        oracle.check_entry(entry)
