import itertools

from mirelay.protocol import commands
from mirelay.protocol.reasons import Reason
from tests.ledger.driver import VALIDATORS


def run_turns(driver, keys, verdicts):
    """`verdicts` has an "r" for each refusal and an "a" for each acceptance."""
    for key, verdict in zip(itertools.cycle(keys), verdicts):
        if verdict == "a":
            driver.report_audit(driver.complete_turn(key), score_micros=0)
        else:
            driver.submit_turn(key, turn_id := driver.start_turn(key))
            finding = Reason("no_benefit")
            driver.send(
                VALIDATORS[0], commands.ReportGate(turn_id, driver.hash_turn(turn_id), finding)
            )
        driver.advance_time(60_000)


def add_accounts(driver, count):
    return [driver.add_account(balance=5000) for _ in range(count)]
