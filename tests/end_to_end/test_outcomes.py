"""Each outcome of a turn, on a real replica."""

import pytest

from mirelay.protocol import commands, events
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome
from mirelay.protocol.subjects import compute_subject_hash
from tests.support.models import POOL_FUNDING
from tests.support.networks import INITIAL_BALANCE, list_events

DEPOSIT, REWARD, BOND = 400, 100, 100
UNREACHED_WINDOW_MS = 3_600_000


async def check_settlement(network, contributor, turn_id, outcome, *, reward=0, forfeited=0):
    settlement = await network.wait_for_settlement(turn_id)
    assert (settlement.outcome, settlement.reward) == (outcome, reward)
    assert (settlement.forfeited, settlement.refunded) == (forfeited, DEPOSIT - forfeited)
    await network.audit_ledger()
    assert await contributor.get_balance() == INITIAL_BALANCE + reward - forfeited


async def test_offline_holder_is_paid_after_the_window_and_withdraws(start_network):
    network = await start_network(window_ms=1500)
    holder = await network.add_contributor()
    turn = await network.accept_turn(holder)
    await holder.stop_polling()
    await network.validator.report_audit(turn.turn_id)
    await check_settlement(network, holder, turn.turn_id, Outcome.PAID, reward=REWARD)
    assert (await network.wait_for_settlement(turn.turn_id)).time_ms >= turn.window_end_ms

    total = INITIAL_BALANCE + REWARD
    excess = commands.WithdrawCredits(total + 1, "payee")
    assert await holder.try_request(excess) is ErrorCode.INSUFFICIENT_FUNDS
    withdrawal = commands.WithdrawCredits(total, "payee")
    assert await holder.send_request(withdrawal) == await holder.send_request(withdrawal)
    (event,) = list_events(await network.audit_ledger(), events.CreditsWithdrawn)
    books = (await network.client.get_status()).books
    assert (event.amount, books.withdrawn, books.reward_pool) == (
        total,
        total,
        POOL_FUNDING - REWARD,
    )


async def test_closed_window_refuses_challenges_and_pays_only_after_the_audit(start_network):
    network = await start_network()
    holder = await network.add_contributor()
    turn = await network.accept_turn(holder)
    while (head := await network.client.get_head()).time_ms < turn.window_end_ms:
        await network.client.get_head(min_index=head.ledger_index + 1)
    challenge = commands.OpenChallenge(turn.turn_id, BOND)
    assert await holder.try_request(challenge) is ErrorCode.WINDOW_CLOSED
    withdrawal = commands.WithdrawCredits(INITIAL_BALANCE - DEPOSIT + 1, "payee")
    assert await holder.try_request(withdrawal) is ErrorCode.INSUFFICIENT_FUNDS
    await network.validator.report_audit(turn.turn_id)
    await check_settlement(network, holder, turn.turn_id, Outcome.PAID, reward=REWARD)


async def test_rejected_turn_forfeits_its_deposit_and_only_accepted_segments_are_public(
    start_network,
):
    network = await start_network()
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    submission = await holder.upload_turn(turn)
    blob_path = f"/v1/blobs/{submission.segments[0].hash}"
    responses = [await network.fetch_raw(0, blob_path)]
    await holder.send_request(submission)
    responses.append(await network.fetch_raw(0, blob_path))
    await network.validator.report_gate(turn.turn_id, GateDecision.REJECT)
    await check_settlement(network, holder, turn.turn_id, Outcome.REJECTED, forfeited=DEPOSIT)
    responses.append(await network.fetch_raw(0, blob_path))
    assert {response.decode_error().code for response in responses} == {ErrorCode.NOT_FOUND}

    turn = await network.accept_turn(holder)
    response = await network.fetch_raw(0, f"/v1/blobs/{turn.submission.segments[0].hash}")
    assert (turn.version, [response.body]) == (1, (await holder.encode_delta(turn))[0])


async def test_refused_turns_keep_their_deposits_and_the_second_returns_later(start_network):
    network = await start_network()
    holder, turns = await network.add_contributor(), []
    for _ in range(2):
        turn = await holder.start_turn()
        await holder.submit_turn(turn)
        await network.validator.report_gate(turn.turn_id, GateDecision.REFUSE)
        await check_settlement(network, holder, turn.turn_id, Outcome.ABANDONED)
        turns.append(await network.client.get_turn(turn.turn_id))
    delays_ms = [turn.settlement.time_ms - turn.refusal.time_ms for turn in turns]
    assert delays_ms[0] == 0
    assert delays_ms[1] >= (await network.client.get_status()).parameters.turn_duration_ms


async def test_successor_of_an_overturned_turn_submits_on_its_inverse(start_network):
    network = await start_network(window_ms=UNREACHED_WINDOW_MS)
    cheater, successor = await network.add_contributor(), await network.add_contributor()
    turn = await network.accept_turn(cheater)
    await network.operator.change_parameters({"window_ms": 1000}, "")
    next_turn = await successor.start_turn()
    await network.validator.report_audit(turn.turn_id)
    challenger = await network.add_contributor()
    await challenger.send_request(commands.OpenChallenge(turn.turn_id, BOND, "evidence"))
    await network.validator.report_challenge(1, is_upheld=True)
    assert (await network.wait_for_turn(turn.turn_id, lambda item: item.deferral)).is_overturned
    await network.validator.report_undo(turn.turn_id, head_version=1)

    inverse = await network.synchronize()
    await successor.submit_turn(next_turn)
    await network.validator.report_gate(next_turn.turn_id)
    next_turn = await network.wait_for_turn(next_turn.turn_id, lambda item: item.version)
    assert (next_turn.parent_version, next_turn.parent_hash) == (2, inverse.weights_hash)
    await network.validator.report_audit(next_turn.turn_id)
    assert (await network.wait_for_settlement(next_turn.turn_id)).reward > 0
    await network.check_weights(0)


@pytest.mark.slow
async def test_overturned_turn_voids_its_successor_if_the_inverse_fails(start_network):
    network = await start_network(window_ms=UNREACHED_WINDOW_MS)
    cheater, successor = await network.add_contributor(), await network.add_contributor()
    turn = await network.accept_turn(cheater)
    next_turn = await successor.start_turn()
    await network.validator.report_audit(turn.turn_id)
    challenger = await network.add_contributor()
    await challenger.send_request(commands.OpenChallenge(turn.turn_id, BOND))
    await network.validator.report_challenge(1, is_upheld=True)
    await check_settlement(network, cheater, turn.turn_id, Outcome.OVERTURNED, forfeited=DEPOSIT)
    terms = (await network.validator._wait_for_job(f"undo-{turn.turn_id}-0")).undo
    subject = turn.turn_id, compute_subject_hash(turn, terms), 1, turn.submission.weights_hash
    await network.validator.send_request(commands.ReportUndo(*subject, Reason("inverse_failed")))
    await check_settlement(network, successor, next_turn.turn_id, Outcome.VOIDED)

    await network.operator.change_parameters({"window_ms": 1000}, "")
    next_turn = await network.pay_turn(successor)
    assert (next_turn.parent_version, next_turn.parent_hash) == (2, turn.parent_hash)
    await network.check_weights(0)


async def test_upheld_challenge_overturns_the_turn_and_a_failed_one_costs_its_bond(start_network):
    network = await start_network(window_ms=UNREACHED_WINDOW_MS)
    cheater, challenger = await network.add_contributor(), await network.add_contributor()
    turn = await network.accept_turn(cheater)
    await network.validator.report_audit(turn.turn_id)
    for challenge_id, is_upheld in ((1, False), (2, True)):
        await challenger.send_request(commands.OpenChallenge(turn.turn_id, BOND))
        await network.validator.report_challenge(challenge_id, is_upheld=is_upheld)
    await check_settlement(network, cheater, turn.turn_id, Outcome.OVERTURNED, forfeited=DEPOSIT)
    assert await challenger.get_balance() == INITIAL_BALANCE - BOND + DEPOSIT // 2
    head = await network.client.get_head()
    assert (head.version, head.weights_hash) == (2, turn.parent_hash)


async def test_withdrawn_turn_keeps_its_deposit(start_network):
    network = await start_network()
    holder = await network.add_contributor()
    turn_id = (await holder.start_turn()).turn_id
    await holder.send_request(commands.WithdrawTurn(turn_id))
    await check_settlement(network, holder, turn_id, Outcome.ABANDONED)


@pytest.mark.slow
@pytest.mark.parametrize("cause", ["heartbeat", "ready", "submission"])
async def test_expired_turn_keeps_its_deposit(start_network, cause):
    parameters = {"lease_ms": 2000} if cause == "heartbeat" else {"turn_timeout_ms": 1500}
    network = await start_network(**parameters)
    holder, non_holder = await network.add_contributor(), await network.add_contributor()
    non_holder.start_polling()
    turn_id = (await holder.start_turn()).turn_id
    if cause == "heartbeat":
        await holder.stop_polling()
    elif cause == "submission":
        await holder.wait_for_slot()
    settlement = await network.wait_for_settlement(turn_id)
    assert cause in settlement.explanation
    await check_settlement(network, holder, turn_id, Outcome.ABANDONED)


async def test_submission_without_a_validator_is_voided(start_network):
    network = await start_network(gate_timeout_ms=500)
    holder = await network.add_contributor()
    turn = await holder.start_turn()
    await network.validator.stop_polling()
    await holder.submit_turn(turn)
    await check_settlement(network, holder, turn.turn_id, Outcome.VOIDED)
    assert (await network.client.get_account(holder.account_id)).ticket.number == turn.ticket_number
