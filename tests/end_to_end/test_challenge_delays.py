"""Challenges on real replicas whose validator is stopped or has a backlog of audits."""

import asyncio

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import JobKind
from mirelay.protocol.records import Outcome
from mirelay.protocol.subjects import compute_subject_hash
from tests.support.findings import FULL_SCORE, HARM
from tests.support.networks import INITIAL_BALANCE
from tests.support.waiting import wait_until

pytestmark = pytest.mark.slow

BOND = 100


async def test_challenge_after_closure_cancels_no_reward_and_is_not_free(start_network):
    window_ms, gate_timeout_ms = 25_000, 8000
    network = await start_network(window_ms=window_ms, gate_timeout_ms=gate_timeout_ms)
    holder, other_account = await network.add_contributor(), await network.add_contributor()
    turn_id = (await network.accept_turn(holder)).turn_id
    await network.validator.report_audit(turn_id)
    turn = await network.wait_for_turn(turn_id, lambda turn: turn.audit)
    await holder.stop_polling()
    await network.client.submit_request(network.operator.key, commands.CloseNetwork("Finished"))
    await network.validator.stop_polling()

    await other_account.send_request(commands.OpenChallenge(turn_id, BOND, "no evidence"))

    async def get_time_ms():
        return (await network.client.get_scheduler_status(0)).time_ms

    overdue_ms = max(turn.window_end_ms, await get_time_ms()) + gate_timeout_ms
    await wait_until(get_time_ms, lambda time_ms: time_ms > overdue_ms + gate_timeout_ms)
    assert (await network.client.get_turn(turn_id)).settlement is None
    network.validator.start_polling()
    await network.validator.report_challenge(1, is_upheld=False)
    settlement = await network.wait_for_settlement(turn_id)
    assert (settlement.outcome, settlement.reward) == (Outcome.PAID, turn.reward)
    assert turn.reward > 0
    await network.synchronize()
    assert await other_account.get_balance() == INITIAL_BALANCE - BOND
    await network.audit_ledger()


async def test_later_audits_do_not_precede_a_challenge(start_network):
    """The chain refills the backlog after each audit, as it does beside a saturated validator."""
    network = await start_network(window_ms=300_000)
    validator, client = network.validator, network.validator.client
    await validator.stop_polling()
    challenger = await network.add_contributor()

    async def poll_gates():
        return await client.poll_job(kinds=(JobKind.GATE,))

    async def accept_turn():
        holder = await network.add_contributor()
        gate = asyncio.create_task(wait_until(poll_gates))  # It keeps the validator online.
        await holder.submit_turn(await holder.start_turn())
        turn = (await gate).turn
        subject_hash = compute_subject_hash(turn)
        await validator.send_request(commands.ReportGate(turn.turn_id, subject_hash, None))
        return turn.turn_id

    challenged_id = await accept_turn()
    earlier_ids = [challenged_id, await accept_turn(), await accept_turn()]
    await challenger.send_request(commands.OpenChallenge(challenged_id, BOND))
    await accept_turn()

    audited_ids = []
    kinds = (JobKind.AUDIT, JobKind.CHALLENGE, JobKind.CONFIRMATION)
    while (job := await wait_until(lambda: client.poll_job(kinds=kinds))).kind is JobKind.AUDIT:
        audited_ids.append(turn_id := job.turn.turn_id)
        assert turn_id in earlier_ids, f"The audits of {audited_ids} preceded the challenge."
        subject_hash = compute_subject_hash(job.turn)
        await validator.send_request(commands.ReportAudit(turn_id, subject_hash, FULL_SCORE))
        await accept_turn()
    subject_hash = compute_subject_hash(job.turn, job.challenge)
    await validator.send_request(commands.ReportChallenge(1, subject_hash, True, HARM))
    job = await wait_until(lambda: client.poll_job(kinds=(JobKind.CONFIRMATION,)))
    subject_hash = compute_subject_hash(job.turn, job.challenge)
    await validator.send_request(commands.ReportConfirmation(challenged_id, subject_hash, HARM, 1))
    assert (await network.wait_for_settlement(challenged_id)).outcome is Outcome.OVERTURNED
