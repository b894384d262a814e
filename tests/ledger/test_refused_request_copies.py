"""A refusal by the leader's check leaves no receipt in the ledger (F907)."""

import pytest

from mirelay.ledger.decisions import decide_command
from mirelay.protocol.commands import WithdrawCredits
from mirelay.protocol.errors import RequestError
from tests.ledger.driver import HOLDER, LedgerDriver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F907: the second copy applies")
def test_delayed_copy_of_a_refused_request_does_not_apply():
    driver = LedgerDriver.create_funded()
    message = driver.sign(HOLDER, WithdrawCredits(driver.get_balance(HOLDER) + 1, "reference"))
    with pytest.raises(RequestError):
        decide_command(driver.state, message)
    driver.redeem_voucher(HOLDER, 1)
    driver.apply(message)
    assert not driver.state.withdrawals
