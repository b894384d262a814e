"""Which answers of the replicas confirm a view."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from mirelay.client.confirmed_reads import OutdatedViewError, confirm_current_view
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.overviews import fetch_conclusive_overview
from mirelay.protocol.api import RecoveryState, ReplicaStatus

LEADER = ReplicaStatus(0, True, True, 0, 5, 21, 20, RecoveryState.CURRENT)
FOLLOWER = replace(LEADER, is_leader=False, last_index=20, applied_index=19)
DEPOSED = replace(LEADER, term=4, last_index=30, applied_index=10)
CUT_OFF = replace(FOLLOWER, leader_id=None, last_index=10, applied_index=10)
RECOVERING = replace(DEPOSED, is_leader=False, recovery_state=RecoveryState.RECOVERING)


def create_client(statuses):
    async def get_replica_status(replica_id):
        if statuses[replica_id] == "silent":
            await asyncio.Event().wait()
        if statuses[replica_id] is None:
            raise NetworkUnavailableError("Refused")
        return replace(statuses[replica_id], replica_id=replica_id)

    return AsyncMock(
        replica_count=len(statuses),
        replica_ids=range(len(statuses)),
        generations={},
        get_replica_status=get_replica_status,
        record_confirmation=Mock(),
    )


@pytest.mark.parametrize(
    "statuses",
    [
        [LEADER],
        [LEADER, FOLLOWER, "silent"],
        [DEPOSED, FOLLOWER, LEADER],
        [None, FOLLOWER, FOLLOWER],
        [CUT_OFF, CUT_OFF, FOLLOWER, FOLLOWER, LEADER],
    ],
)
async def test_majority_confirms_the_acknowledged_index(statuses):
    await confirm_current_view(client := create_client(statuses), timeout_s=0)
    client.get_network.assert_awaited_once_with(min_index=20)


@pytest.mark.parametrize(
    "statuses",
    [
        [DEPOSED, None, None],
        [DEPOSED, FOLLOWER, None],
        [DEPOSED, RECOVERING, None],
        [CUT_OFF, CUT_OFF, None],
    ],
)
async def test_other_answers_confirm_nothing(statuses):
    with pytest.raises(OutdatedViewError, match="2 are needed"):
        await confirm_current_view(create_client(statuses), timeout_s=0)


async def test_overview_comes_from_the_leader_and_raises_the_index_of_later_reads():
    client = create_client([CUT_OFF, FOLLOWER, LEADER])
    client.get_overview.side_effect = lambda replica_id=0: Mock(replica_id=replica_id, stall=None)
    assert (await fetch_conclusive_overview(client)).replica_id == 2
    client.get_network.assert_awaited_once_with(min_index=20)
