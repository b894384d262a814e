"""Bonds that return untested raise no bond of another turn (F1803)."""

from mirelay.ledger.rules.review import compute_bond
from tests.ledger.driver import BOND, LedgerDriver


def test_challenges_of_one_turn_double_the_bond_of_another_once():
    driver = LedgerDriver.create_funded()
    first_id, second_id = driver.complete_turn(), driver.complete_turn()
    for _ in range(3):
        driver.start_challenge(first_id)
    bonds = [compute_bond(driver.state, driver.state.turns[item]) for item in (first_id, second_id)]
    assert bonds == [8 * BOND, 2 * BOND]
