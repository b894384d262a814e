"""An accepted turn whose audit raises on every validator."""

import pytest

from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1786: only `close` ends an audit that always fails"
)
def test_reverted_turn_without_an_audit_leaves_the_backlog(driver):
    driver.complete_turn()
    driver.send(OPERATOR, commands.RevertVersion(1, "Its audit always fails."))
    driver.advance_time(10**10)
    assert not driver.state.unaudited_turns
