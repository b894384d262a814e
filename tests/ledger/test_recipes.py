"""A turn keeps the recipe and the calibration of its assignment."""

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import RecipeRecord
from tests.ledger.driver import HOLDER, OPERATOR, WINDOW_MS, get_refusal_code
from tests.support.findings import FULL_SCORE


def test_only_the_operator_records_the_next_revision(driver):
    record = RecipeRecord("{}", "{}")
    entry = driver.send(HOLDER, commands.ChangeRecipe(1, record, ""))
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
    entry = driver.send(OPERATOR, commands.ChangeRecipe(2, record, ""))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_pay_compares_only_scores_of_the_same_calibration(driver):
    for _ in range(4):
        driver.report_audit(driver.complete_turn(), FULL_SCORE // 10)
        driver.advance_time(WINDOW_MS)
    driver.change_recipe("other rate")
    driver.complete_turn()
    driver.change_recipe("other rate", "other calibration")
    driver.complete_turn()
    for turn_id, revision, reward in ((5, 1, 50), (6, 2, 10)):
        driver.report_audit(turn_id, FULL_SCORE // 10)
        turn = driver.state.turns[turn_id]
        assert (turn.recipe_revision, turn.reward) == (revision, reward)
