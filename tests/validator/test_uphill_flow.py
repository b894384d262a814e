"""Negated training, with a real replica, validator and contributor."""

from mirelay.validator import jobs
from tests.contributor.network import BALANCE, run_network
from tests.validator.test_copy_flows import fetch_delta, submit_delta


async def test_uphill_delta_that_passes_the_other_checks_is_refused_without_a_fee(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(jobs, "check_submission", lambda *_: None)
    async with run_network(tmp_path, gate_timeout_ms=120_000) as network:
        account = await network.create_account(balance=4 * BALANCE)
        await network.contribute(account, network.create_options(turn_count=32))
        delta = await fetch_delta(network, 0, 1)
        await network.operator.revert_version(1, "Test.")
        turn = await submit_delta(network, account, -0.3 * delta)
    assert (turn.version, turn.is_inconclusive, turn.settlement.forfeited) == (None, True, 0)
    assert "No fee applies" in turn.settlement.explanation
