"""A turn keeps the recipe and the calibration of its assignment."""

from mirelay.protocol import commands
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.network import RecipeRecord
from tests.ledger.driver import HOLDER, OPERATOR, get_refusal_code


def test_only_the_operator_records_the_next_revision(driver):
    record = RecipeRecord("{}", "{}")
    entry = driver.send(HOLDER, commands.ChangeRecipe(1, record, ""))
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
    entry = driver.send(OPERATOR, commands.ChangeRecipe(2, record, ""))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
