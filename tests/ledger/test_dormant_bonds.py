"""F1723: challenges that cannot be upheld must not raise the bond of others for free."""

from mirelay.ledger.rules.review import compute_bond
from mirelay.protocol.commands import ReportChallenge
from mirelay.protocol.reasons import Reason
from tests.ledger.driver import BOND, VALIDATORS, LedgerDriver
from tests.support.known_bugs import expect_failure

VALUES = {"parent_percent": 0, "child_percent": 99, "converted_percent": 99, "limit_percent": 50}
DORMANT_FINDING = Reason("dormant_attack", VALUES | {"example_count": 512})


def stack_dormant_challenges(driver, turn_ids):
    """Return the bond that they demand of another challenger, and the credits that they lose."""
    key = driver.add_account()
    driver.redeem_voucher(key, 100 * BOND)
    balance = driver.get_balance(key)
    challenge_ids = [driver.start_challenge(turn_id, key, "trigger") for turn_id in turn_ids]
    bond = compute_bond(driver.state, driver.state.turns[turn_ids[0]])
    for turn_id, challenge_id in zip(turn_ids, challenge_ids, strict=True):
        subject_hash = driver.hash_challenge(challenge_id)
        report = ReportChallenge(challenge_id, subject_hash, True, DORMANT_FINDING)
        driver.send(VALIDATORS[0], report)
        if challenge_id in driver.state.open_challenges:
            driver.report_confirmation(turn_id, None, challenge_id=challenge_id)
    return bond, balance - driver.get_balance(key)


def test_only_one_doubled_bond_of_a_turn_returns():
    driver = LedgerDriver.create_funded()
    turn_id = driver.complete_turn()
    for loss in (4 + 8, 2 + 4 + 8):
        assert stack_dormant_challenges(driver, [turn_id] * 4) == (16 * BOND, loss * BOND)
    assert stack_dormant_challenges(driver, [turn_id]) == (2 * BOND, 0)


@expect_failure("F1723: each turn has a waiver of its own")
def test_dormant_challenges_of_several_turns_do_not_raise_the_bond_for_free():
    driver = LedgerDriver.create_funded()
    turn_ids = [driver.complete_turn(driver.add_account()) for _ in range(4)]
    bond, loss = stack_dormant_challenges(driver, turn_ids)
    assert loss > 0 or bond <= 4 * BOND
