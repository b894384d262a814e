"""Two contributors submit a child of the same parent: one child, one reward."""

import asyncio

import pytest

from mirelay.protocol.errors import ErrorCode
from tests.support.end_to_end.late_holder import check_only_child
from tests.support.networks import INITIAL_BALANCE

pytestmark = pytest.mark.slow

LEASE_MS = 3000


@pytest.mark.parametrize(
    ("order", "replica_count"), [("late_first", 1), ("replacement_first", 1), ("concurrent", 3)]
)
async def test_late_holder_and_replacement_both_submit(start_network, order, replica_count):
    network = await start_network(replica_count, lease_ms=LEASE_MS)
    holder, replacement = await network.add_contributor(), await network.add_contributor()
    late_turn = await holder.start_turn()
    late_submission = await holder.upload_turn(late_turn)
    await holder.stop_polling()

    turn = await replacement.start_turn()
    submission = await replacement.upload_turn(turn)
    assert (turn.parent_version, turn.parent_hash) == (0, late_turn.parent_hash)
    late, timely = holder.try_request(late_submission), replacement.try_request(submission)
    if order == "late_first":
        late_code, code = await late, await timely
    elif order == "replacement_first":
        code, late_code = await timely, await late
    else:
        late_code, code = await asyncio.gather(late, timely)

    assert (late_code, code) == (ErrorCode.TURN_CLOSED, None)
    await check_only_child(network, replacement, turn.turn_id, submission)
    await network.wait_for_settlement(late_turn.turn_id)
    assert await holder.get_balance() == INITIAL_BALANCE
    assert await holder.try_request(late_submission) is ErrorCode.TURN_CLOSED


@pytest.mark.parametrize("offset_ms", [-20, 40])
async def test_submission_races_the_expiry_of_its_lease(start_network, offset_ms):
    network = await start_network(lease_ms=LEASE_MS)
    holder, replacement = await network.add_contributor(), await network.add_contributor()
    turn = await holder.start_turn()
    submission = await holder.upload_turn(turn)
    replacement_start = asyncio.create_task(replacement.start_turn())
    await holder.stop_polling()
    await holder.send_poll()
    # The delay only aims at the race. Either side may win it.
    await asyncio.sleep((LEASE_MS + offset_ms) / 1000)

    if (code := await holder.try_request(submission)) is None:
        await check_only_child(network, holder, turn.turn_id, submission)
        assert (await replacement_start).parent_version == 1
    else:
        assert code is ErrorCode.TURN_CLOSED
        turn = await replacement_start
        submission = await replacement.upload_turn(turn)
        await replacement.send_request(submission)
        await check_only_child(network, replacement, turn.turn_id, submission)
