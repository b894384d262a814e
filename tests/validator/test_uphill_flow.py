"""Refusals without a fee, with a real replica, validator and contributor."""

from unittest.mock import Mock

import pytest

from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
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


async def test_new_validator_refuses_a_delta_that_is_uphill_at_the_mean(tmp_path, monkeypatch):
    """The fourth such turn passes, so that no head can make the test refuse every turn."""
    for name in ("check_submission", "find_uphill_delta"):
        monkeypatch.setattr(jobs, name, lambda *_: None)
    monkeypatch.setattr(jobs, "find_export_harm", lambda *_: None)
    async with run_network(tmp_path, has_validator=False, gate_timeout_ms=120_000) as network:
        account, turns = await network.create_account(balance=20 * BALANCE), []
        async with network.run_validator():
            await network.contribute(account, network.create_options(32), turn_count=9)
            delta = await fetch_delta(network, 0, 9)
        monkeypatch.setattr(jobs, "find_export_harm", Mock(wraps=gate.find_export_harm))
        for _ in range(4):
            async with network.run_validator():
                turns.append(await submit_delta(network, account, -0.1 * delta))
        hashes = [version.weights_hash for version in await network.client.get_versions(2, 8)]
    assert [call.args[2] for call in jobs.find_export_harm.call_args_list] == [hashes] * 4
    assert [turn.version for turn in turns] == [None, None, None, 10]
    assert [turn.settlement.forfeited for turn in turns] == [0] * 4


@pytest.mark.parametrize("is_near_limit", [False, True])
async def test_finding_near_its_limit_costs_no_fee(tmp_path, monkeypatch, is_near_limit):
    finding = Finding(ReasonCode.HARM, 0.2, 0.1, is_near_limit=is_near_limit)
    monkeypatch.setattr(jobs, "check_submission", lambda *_: finding)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(1)
    assert (turn.version, turn.settlement.forfeited == 0) == (None, is_near_limit)
