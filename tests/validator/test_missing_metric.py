"""F1909: a turn whose steering record has no metric is scored in the Euclidean one."""

from tests.support.validator import audits as shared_audits

chain = shared_audits.chain


async def test_honest_sgd_turn_is_paid_and_an_old_sum_is_not(chain):
    shared_delta = chain.draw_delta(0)
    deltas = [shared_delta + chain.draw_delta() for _ in range(24)]
    for delta in deltas:
        chain.append_delta(delta)
    auditor = await chain.start_auditor()
    assert await chain.score_delta(auditor, shared_delta + chain.draw_delta(0.1)) > 0
    assert await chain.score_delta(auditor, sum(deltas[:6])) == 0
