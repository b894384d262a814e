"""Refusals, with a real replica, validator and contributor."""

import pytest

from mirelay.protocol.records import Outcome
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.secret_checks import SecretChecker
from mirelay.validator.gradients import GradientCache
from tests.contributor.network import BALANCE, run_network
from tests.support.validator.copy_flows import fetch_delta, submit_delta

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("is_near_limit", [False, True])
async def test_refusal_is_free_and_publishes_no_value(tmp_path, monkeypatch, is_near_limit):
    finding = Finding(ReasonCode.HARM, 0.2, 0.1, is_near_limit=is_near_limit)
    monkeypatch.setattr(SecretChecker, "check_child", lambda *_: finding)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(1)
    assert (turn.settlement.outcome, turn.settlement.refunded) == (Outcome.ABANDONED, turn.deposit)
    assert turn.is_inconclusive is is_near_limit
    assert not {"value", "limit"} & turn.refusal.finding.values.keys()


async def test_new_validator_refuses_a_delta_with_a_negative_slope_before_it_has_a_gradient(
    tmp_path, monkeypatch
):
    async def find_no_gradient(*_):
        return None

    async with run_network(tmp_path, has_validator=False, gate_timeout_ms=120_000) as network:
        account = await network.create_account(balance=4 * BALANCE)
        async with network.run_validator():
            await network.contribute(account, network.create_options(turn_count=32))
        delta = await fetch_delta(network, 0, 1)
        await network.operator.revert_version(1, "Test.")
        monkeypatch.setattr(GradientCache, "find_gradient", find_no_gradient)
        async with network.run_validator():
            turn = await submit_delta(network, account, -0.3 * delta)
    assert (turn.version, turn.settlement.forfeited) == (None, 0)


async def test_refusals_are_counted_for_each_parent(tmp_path, monkeypatch):
    def check_child(checker, limits, gradient, parent, child, delta, refusal_count, ancestors, _):
        calls.append((refusal_count, len(ancestors)))
        return Finding(ReasonCode.NO_BENEFIT) if refusal_count < 2 else None

    calls = []
    monkeypatch.setattr(SecretChecker, "check_child", check_child)
    async with run_network(tmp_path) as network:
        for name in "abcd":
            await network.contribute(await network.create_account(name))
    assert list(dict.fromkeys(calls)) == [(0, 1), (1, 1), (2, 1), (0, 2)]
