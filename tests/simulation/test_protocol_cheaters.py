"""Cheaters who abuse the protocol, against a real replica and validator."""

import pytest

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.progress import RunProgress
from mirelay.simulation.protocol_cheaters import holders, idlers
from mirelay.simulation.protocol_cheaters.challengers import Challenger
from tests.contributor.network import BALANCE, open_device, run_in_background, run_network
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

STALLER_REASON_CODES = {
    idlers.FalseHeadTicket: "no_submission",
    idlers.SlowUploader: "no_submission",
    idlers.SeniorStaller: "no_submission",
    idlers.TogglingStaller: "no_submission",
    idlers.UnreadyMember: "not_ready",
    idlers.StallingHolder: "withdrawn_self_check",
}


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
        async with run_in_background(
            Challenger(client, states["spammer"], tmp_path, 0).send_spam()
        ):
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


async def test_stallers_use_their_whole_time_and_an_idle_ticket_blocks_nobody(tmp_path):
    terms = {"turn_duration_ms": 400, "turn_timeout_ms": 2000, "slot_ms": 2000}
    async with run_network(tmp_path, **terms) as network:
        idle_state, options = await network.create_account("idle"), network.create_options()
        async with (
            open_device(idle_state) as (client, device),
            run_in_background(idlers.IdleTicket(client, device, options).run()),
        ):
            await wait_until(lambda: network.get_account(idle_state), lambda item: item.ticket)
            for member_type, reason_code in STALLER_REASON_CODES.items():
                state = await network.create_account(member_type.__name__)
                (turn,) = await network.contribute(state, options, member_type)
                assert (turn.settlement.outcome, turn.submission) == (Outcome.ABANDONED, None)
                (entry, *_) = await client.get_ledger(turn.settlement.ledger_index)
                (closed,) = (item for item in entry.events if isinstance(item, events.TurnClosed))
                assert (closed.reasons[0].code, closed.forfeited) == (reason_code, 0)
                assert turn.settlement.time_ms - turn.assigned_ms >= 0.9 * terms["slot_ms"]
                has_weights = any(state.weights_directory.glob("*"))
                assert has_weights == (member_type is not idlers.FalseHeadTicket)
            assert not (await network.get_account(idle_state)).turn_ids
