"""Only the leader's token gives a connection priority at a replica that does not know the calls."""

from types import SimpleNamespace

import pytest

from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.replica.routes.priority_tokens import LIFETIME_MS, create_token, find_token_account

NETWORK_ID = "0" * 64
KEYS = {role: SigningKey.generate() for role in (Role.REPLICA, Role.VALIDATOR)}


def create_state(time_ms):
    members = {role: SimpleNamespace(role=role, public_key=KEYS[role].public_key) for role in KEYS}
    return SimpleNamespace(network_id=NETWORK_ID, time_ms=time_ms, members=members)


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
