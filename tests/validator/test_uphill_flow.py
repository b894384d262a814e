"""Inconclusive refusals, with a real replica, validator and contributor."""

from unittest.mock import Mock

import pytest

from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validator import jobs
from tests.contributor.network import BALANCE, run_network
from tests.validator.test_copy_flows import fetch_delta, submit_delta


async def test_uphill_delta_that_passes_the_other_checks_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(jobs, "check_submission", lambda *_: None)
    async with run_network(tmp_path, gate_timeout_ms=120_000) as network:
        account = await network.create_account(balance=4 * BALANCE)
        await network.contribute(account, network.create_options(turn_count=32))
        delta = await fetch_delta(network, 0, 1)
        await network.operator.revert_version(1, "Test.")
        turn = await submit_delta(network, account, -0.3 * delta)
    assert (turn.version, turn.is_inconclusive, turn.settlement.forfeited) == (None, True, 0)


async def test_new_validator_refuses_a_delta_that_is_uphill_at_the_mean(tmp_path, monkeypatch):
    """Each validator counts the same refusals, which relax the limits."""
    monkeypatch.setattr(jobs, "check_submission", lambda *_: None)
    monkeypatch.setattr(jobs, "find_export_harm", lambda *_: None)
    async with run_network(tmp_path, has_validator=False, gate_timeout_ms=120_000) as network:
        account, turns = await network.create_account(balance=20 * BALANCE), []
        async with network.run_validator():
            await network.contribute(account, network.create_options(32), turn_count=9)
            delta = await fetch_delta(network, 0, 9)
        monkeypatch.setattr(jobs, "find_export_harm", Mock(wraps=gate.find_export_harm))
        for name in "abcd":  # The deposit of an account's second refusal returns a turn later.
            account = await network.create_account(name)
            async with network.run_validator():
                turns.append(await submit_delta(network, account, -0.1 * delta))
        hashes = [version.weights_hash for version in await network.client.get_versions(2, 8)]
    calls = jobs.find_export_harm.call_args_list
    assert [(call.args[2], call.args[4]) for call in calls] == [(hashes, item) for item in range(4)]
    assert [turn.version for turn in turns] == [None] * 4
    assert [turn.settlement.forfeited for turn in turns] == [0] * 4


@pytest.mark.parametrize("is_near_limit", [False, True])
async def test_finding_near_its_limit_is_inconclusive(tmp_path, monkeypatch, is_near_limit):
    finding = Finding(ReasonCode.HARM, 0.2, 0.1, is_near_limit=is_near_limit)
    monkeypatch.setattr(jobs, "check_submission", lambda *_: finding)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(1)
    assert (turn.version, turn.is_inconclusive) == (None, is_near_limit)
    assert turn.settlement.refunded == turn.deposit
