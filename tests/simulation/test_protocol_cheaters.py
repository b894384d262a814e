"""Cheaters who abuse the protocol, against a real replica and validator."""

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.protocol_cheaters import holders
from mirelay.simulation.protocol_cheaters.challengers import Challenger
from tests.contributor.network import BALANCE, run_in_background, run_network


async def test_copiers_and_a_spammer_lose_money_and_the_honest_turn_does_not(tmp_path):
    async with run_network(tmp_path, window_ms=600_000) as network:
        client = network.client
        names = ("honest", "copier", "spammer")
        states = {name: await network.create_account(name) for name in names}
        await network.contribute(states["honest"])
        for copier_type in (holders.InFlightCopier, holders.AcceptedCopier):
            (turn,) = await network.contribute(states["copier"], None, copier_type)
            assert turn.submission.segments == (await client.get_turn(1)).submission.segments
            assert turn.settlement.outcome is Outcome.REJECTED
        async with run_in_background(Challenger(client, states["spammer"], 0).send_spam()):
            turn = await network.wait_for_turn(1, lambda turn: turn.dismissed_challenge_count >= 3)
        entries = await client.get_ledger(1)
    assert turn.settlement is None
    progress = RunProgress({state.load_key().public_key: name for name, state in states.items()})
    for event in (event for entry in entries for event in entry.events):
        progress.apply_event(event, 0.0)
    bonds = [
        event.amount
        for entry in entries
        for event in entry.events
        if isinstance(event, events.Transfer) and event.source.startswith("bond:")
    ]
    net_credits = sum(item.net_credits for item in progress.challenges.values())
    assert -BALANCE <= net_credits == -sum(bonds) <= -300
    assert 1 <= progress.max_challenge_backlog <= 3
    assert progress.expected_turn_counts == {"honest": 1, "copier": 2}
