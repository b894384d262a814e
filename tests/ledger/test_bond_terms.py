"""The bond of a challenge after a change of `challenge_bond`."""

import pytest

from tests.ledger.driver import BOND, LedgerDriver


@pytest.mark.parametrize("new_bond", [BOND // 2, 3 * BOND])
@pytest.mark.parametrize("rules_version", [2, 3])
def test_challenge_has_the_bond_of_its_turn_from_rules_3(rules_version, new_bond):
    driver = LedgerDriver.create_funded(rules_version=rules_version)
    turn_id = driver.complete_turn()
    driver.change_parameters(challenge_bond=new_bond)
    for _ in range(2):
        driver.start_challenge(turn_id)
    bond = BOND if rules_version >= 3 else new_bond
    assert [item.bond for item in driver.state.open_challenges.values()] == [bond, 2 * bond]
