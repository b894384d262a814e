"""Every path to the leader checks the client's checkpoints."""

import re
from types import SimpleNamespace

import pytest

from mirelay.protocol import api, commands
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER, HASH_HEADER, LedgerPosition
from mirelay.protocol.errors import RequestError
from mirelay.replica.checkpoints import refuse_lost_checkpoint
from tests.replica.raw_http import add_header, format_request, format_signed


def find_header(reply, name):
    match = re.search(rf"\r\n{name}: (\w+)", reply.head.decode())
    return match and match[1]


@pytest.mark.slow
async def test_direct_forwarded_and_batched_requests_are_checked(start_network):
    network = await start_network(3)
    leader_id = await network.cluster.wait_until_serving()
    leader, follower = network.endpoints[leader_id], network.endpoints[(leader_id + 1) % 3]
    key = (await network.add_contributor()).key
    head = await network.synchronize()
    valid, lost = (f"{head.ledger_index}:{item}" for item in (head.ledger_hash, "f" * 64))

    def format_forwarded(message):
        return add_header(format_signed(network, key, message), api.UNREACHABLE_HEADER, leader_id)

    for endpoint, request in (
        (follower, format_request("GET", "/v1/status")),
        (follower, format_request("GET", "/v1/versions/0/weights")),
        (follower, format_signed(network, key, api.Presence("device", 1))),
        (follower, format_forwarded(api.Presence("device", 2))),
        (follower, format_forwarded(commands.WithdrawCredits(1, ""))),
        (leader, format_signed(network, key, commands.WithdrawCredits(1, ""))),
    ):
        reply = await endpoint.exchange(add_header(request, CHECKPOINT_HEADER, f"{valid}, {lost}"))
        assert (reply.outcome, find_header(reply, HASH_HEADER)) == ("history_diverged", None)
        # Had the refused attempt been applied, this one would be a replay.
        reply = await endpoint.exchange(add_header(request, CHECKPOINT_HEADER, valid))
        await network.synchronize()
        (entry,) = await network.client.get_ledger(int(find_header(reply, api.INDEX_HEADER)), 1)
        assert (reply.outcome, find_header(reply, HASH_HEADER)) == ("ok", entry.hash)

    for value in ("0", "1:", "1:" + "F" * 64, "9" * 17, "1,1,1"):
        request = format_request("GET", "/v1/head", headers={CHECKPOINT_HEADER: value})
        assert (await leader.exchange(request)).outcome == "malformed_request"


@pytest.mark.parametrize(
    "change", [{"is_ready_leader": False}, {"quorum_contact_ms": 1000}, {"last_index": 9}]
)
def test_only_a_confirmed_leader_reports_that_the_ledger_is_shorter(change):
    node = SimpleNamespace(is_ready_leader=True, quorum_contact_ms=1001, last_index=8)
    arguments = (SimpleNamespace(node=node), LedgerPosition(9, None), 1000)
    with pytest.raises(RequestError, match="history_diverged"):
        refuse_lost_checkpoint(*arguments)
    vars(node).update(change)
    assert refuse_lost_checkpoint(*arguments) is None
