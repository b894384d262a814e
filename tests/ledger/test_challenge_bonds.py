"""Bonds that return untested raise no bond of another turn (F1803)."""

import pytest

from mirelay.ledger.rules.review import compute_bond
from tests.ledger.driver import BOND, LedgerDriver


@pytest.mark.parametrize(("rules_version", "expected_factor"), [(4, 8), (5, 2)])
def test_challenges_of_one_turn_double_the_bond_of_another_once(rules_version, expected_factor):
    driver = LedgerDriver.create_funded(rules_version=rules_version)
    first_id, second_id = driver.complete_turn(), driver.complete_turn()
    for _ in range(3):
        driver.start_challenge(first_id)
    bonds = [compute_bond(driver.state, driver.state.turns[item]) for item in (first_id, second_id)]
    assert bonds == [8 * BOND, expected_factor * BOND]
