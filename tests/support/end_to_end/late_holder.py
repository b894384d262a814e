from mirelay.protocol import events
from tests.support.networks import INITIAL_BALANCE, list_events


async def check_only_child(network, winner, turn_id, submission):
    await network.validator.report_gate(turn_id)
    await network.validator.report_audit(turn_id)
    settlement = await network.wait_for_settlement(turn_id)
    entries = await network.audit_ledger()
    (child,) = list_events(entries, events.VersionAccepted)
    assert (child.parent_version, child.turn_id) == (0, turn_id)
    assert child.weights_hash == submission.weights_hash
    rewards = [
        (transfer.destination, transfer.amount)
        for transfer in list_events(entries, events.Transfer)
        if transfer.source.startswith("reserved:") and transfer.destination != "reward_pool"
    ]
    assert rewards == [(winner.account_id, settlement.reward)]
    assert await winner.get_balance() == INITIAL_BALANCE + settlement.reward
