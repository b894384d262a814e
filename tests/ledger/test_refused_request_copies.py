"""A refusal by the leader's check leaves no receipt, and still no copy applies later (F907)."""

import pytest

from mirelay.ledger.decisions import decide_command
from mirelay.protocol import commands
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.protocol.signing import Purpose
from mirelay.replica import refused_requests
from mirelay.replica.refused_requests import RefusedRequests
from tests.ledger.driver import OPERATOR, UNREGISTERED, LedgerDriver


@pytest.mark.parametrize("memory", ["kept", "evicted", "new leader"])
@pytest.mark.parametrize(
    ("key", "operation"),
    [
        (UNREGISTERED, commands.WithdrawCredits(1, "reference")),
        (UNREGISTERED, commands.JoinQueue()),
        (UNREGISTERED, commands.OpenChallenge(1, max_bond=1000)),
        (OPERATOR, commands.RevertVersion(1, "explanation")),
    ],
    ids=["withdrawal", "join", "challenge", "revert"],
)
def test_refused_request_applies_only_with_a_new_signature(monkeypatch, key, operation, memory):
    monkeypatch.setattr(refused_requests, "MAX_REFUSAL_COUNT", 0 if memory == "evicted" else 1)
    driver = LedgerDriver.create_funded()
    state, refusals = driver.state, RefusedRequests(driver.state, 1)

    def sign_request():
        checkpoint = LedgerPosition(state.index, driver.entries[-1].hash)
        return key.sign(state.network_id, Purpose.REQUEST, operation, checkpoint)

    def check_request(message):
        with refusals.guard_check(message):
            decide_command(state, message)

    with pytest.raises(RequestError):
        check_request(copy := sign_request())
    if memory == "new leader":
        refusals = RefusedRequests(state, state.index)
    driver.redeem_voucher(UNREGISTERED, 1000)
    driver.complete_turn()
    with pytest.raises(RequestError, match="may be a copy"):
        check_request(copy)
    check_request(sign_request())
