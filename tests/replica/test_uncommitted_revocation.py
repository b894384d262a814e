"""A serving replica ends a replaced peer only for a committed replacement."""

from unittest.mock import Mock

import pytest

from mirelay.consensus.peers import PeerDirectory
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import Peer
from mirelay.protocol.tls import NodeIdentity
from mirelay.replica.routes.internal import InternalApi


@pytest.mark.parametrize(
    ("member", "expected_code"),
    [
        (Mock(generation=0, public_key="old"), ErrorCode.REPLICA_RECOVERING),
        (Mock(generation=1, public_key="new"), ErrorCode.MEMBER_REPLACED),
    ],
)
def test_refusal_is_final_once_the_ledger_has_the_successor(member, expected_code):
    core = Mock(is_serving=True, peers=PeerDirectory(0, 3 * [Peer("https://127.0.0.1:1", 0)]))
    core.peers.update_peer(1, Peer("https://127.0.0.1:2", 1), log_index=9, public_key="new")
    core.get_ledger().state.members = {(Role.REPLICA, 1): member}
    with pytest.raises(RequestError) as refusal:
        InternalApi(Mock(core=core))._refuse_replaced_node(NodeIdentity("replica", 1, 0))
    assert refusal.value.code is expected_code
