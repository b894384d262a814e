"""A delta that is far smaller than most recent ones earns proportionally less."""

import pytest

from mirelay.protocol.commands import ReportAudit
from tests.ledger.driver import VALIDATORS, WINDOW_MS, LedgerDriver


def run_turn(driver, size_percent):
    """Return the reward. A full one is 20."""
    turn_id = driver.complete_turn(driver.add_account())
    report = ReportAudit(
        turn_id, driver.hash_turn(turn_id), 60_000, 1024, size_percent=size_percent
    )
    driver.send(VALIDATORS[1], report)
    driver.advance_time(WINDOW_MS)
    return driver.state.turns[turn_id].audit.reward


@pytest.mark.parametrize(
    ("recent_size", "size", "expected_reward"),
    [(100, 71, 20), (100, 9, 3), (400, 50, 4), (35, 25, 20), (35, 800, 20), (2, 2, 3), (0, 0, 0)],
)
def test_reward_follows_the_size_relative_to_recent_turns(recent_size, size, expected_reward):
    driver = LedgerDriver.create_funded()
    for _ in range(8):
        run_turn(driver, recent_size)
    assert run_turn(driver, size) == expected_reward
