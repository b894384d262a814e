"""The bond of a challenge after a change of `challenge_bond`."""

import pytest

from tests.ledger.driver import BOND, LedgerDriver


@pytest.mark.parametrize("new_bond", [BOND // 2, 3 * BOND])
def test_challenge_has_the_bond_of_its_turn(new_bond):
    driver = LedgerDriver.create_funded()
    turn_id = driver.complete_turn()
    driver.change_parameters(challenge_bond=new_bond)
    for _ in range(2):
        driver.start_challenge(turn_id)
    assert [item.bond for item in driver.state.open_challenges.values()] == [BOND, 2 * BOND]
