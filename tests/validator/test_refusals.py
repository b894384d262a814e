"""Refusals, with a real replica, validator and contributor."""

import numpy as np
import pytest

from mirelay.protocol.records import Outcome
from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.public_checks import interpolate_weights
from mirelay.validation.secret_sample import SecretSample
from mirelay.validator.gradients import GradientCache
from tests.contributor.network import BALANCE, run_network
from tests.support.gates import script_gate
from tests.support.known_bugs import expect_failure
from tests.support.validator.copy_flows import fetch_delta, submit_delta

pytestmark = pytest.mark.slow


async def test_refusal_is_free_and_publishes_no_value(tmp_path, monkeypatch):
    finding = Finding(ReasonCode.HARM, 0.2, 0.1)
    script_gate(monkeypatch, lambda **_: finding)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(1)
    assert (turn.settlement.outcome, turn.settlement.refunded) == (Outcome.ABANDONED, turn.deposit)
    assert not {"value", "limit"} & turn.refusal.finding.values.keys()


@pytest.mark.parametrize(
    "share",
    [1, pytest.param(0.3, marks=expect_failure("F68: a sample can miss it", is_strict=False))],
)
async def test_new_validator_refuses_a_delta_with_a_negative_slope_before_it_has_a_gradient(
    tmp_path, monkeypatch, share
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
            turn = await submit_delta(network, account, -share * delta)
    assert (turn.version, turn.settlement.forfeited) == (None, 0)


async def test_refusals_are_counted_for_each_parent(tmp_path, monkeypatch):
    def find_finding(refusal_count, is_copy):
        calls.append(refusal_count)
        return Finding(ReasonCode.NO_BENEFIT) if refusal_count < 2 else None

    calls = []
    script_gate(monkeypatch, find_finding)
    async with run_network(tmp_path) as network:
        for name in "abcd":
            await network.contribute(await network.create_account(name))
    assert calls == [0, 1, 2, 0]


async def test_scaled_turn_is_audited_and_continued(tmp_path, monkeypatch):
    """The norm is 1.6 times the cap, which 0.5.0 rejected."""

    def exceed_cap(trainer):
        parent, child = trainer.base.weights, trainer.get_trained_weights()
        share = 1.6 * trainer.limits.max_norm / trainer.metric.compute_delta_norm(parent, child)
        return interpolate_weights(parent, child, share)

    monkeypatch.setattr(gate, "_measure_slope", lambda *_: 0.0)
    monkeypatch.setattr(SecretSample, "measure_harms", lambda *_: np.zeros(32))
    async with run_network(tmp_path, centibits_per_parameter=800) as network:
        options = network.create_options(create_weights=exceed_cap, is_self_check_enabled=False)
        await network.contribute(await network.create_account("a"), options)
        await network.contribute(await network.create_account("b"))
        scaled, following = [await network.wait_for_turn(turn_id) for turn_id in (1, 2)]
    assert (scaled.scale_percent, scaled.settlement.forfeited) == (50, 0)
    assert scaled.audit is not None
    assert following.parent_hash == scaled.version_hash != scaled.submission.weights_hash


async def test_each_gate_on_one_parent_has_a_new_sample(tmp_path, monkeypatch):
    def judge_child(limits, sample, *_, **__):
        samples.append(sample.parent_losses.tobytes())
        return Finding(ReasonCode.HARM)

    samples = []
    monkeypatch.setattr(gate, "judge_child", judge_child)
    async with run_network(tmp_path) as network:
        for name in "abc":
            await network.contribute(await network.create_account(name))
    assert len(set(samples)) == len(samples) == 3
