"""Only the leader's token gives a connection priority at a replica that does not know the calls."""

import pytest

from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.replica.routes.priority_tokens import LIFETIME_MS, create_token, find_token_account
from tests.ledger.driver import REPLICA, VALIDATORS, LedgerDriver

NETWORK_ID = LedgerDriver().state.network_id
KEYS = {Role.REPLICA: REPLICA, Role.VALIDATOR: VALIDATORS[0]}


def create_state(time_ms):
    driver = LedgerDriver()
    driver.advance_time(time_ms)
    return driver.state


@pytest.mark.parametrize(
    ("role", "time_ms", "expected"),
    [
        (Role.REPLICA, LIFETIME_MS - 1, "holder"),
        (Role.REPLICA, LIFETIME_MS, None),
        (Role.VALIDATOR, 0, None),
    ],
)
def test_token_needs_a_current_replica_and_expires(role, time_ms, expected):
    token = create_token(KEYS[role], NETWORK_ID, "holder", 0)
    assert find_token_account(create_state(time_ms), token) == expected


def test_altered_token_is_refused():
    token = create_token(KEYS[Role.REPLICA], NETWORK_ID, "holder", 0)
    for altered_token in (token.replace("holder", "other"), token[:-1], "\udcff"):
        with pytest.raises(RequestError):
            find_token_account(create_state(0), altered_token)
