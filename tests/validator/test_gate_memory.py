"""A validator that has just started judges like one that has seen every turn."""

import shutil

import numpy as np
import pytest

from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.secret_checks import SecretChecker
from tests.contributor.network import BALANCE, run_network
from tests.support.validator.copy_flows import fetch_delta, submit_delta

pytestmark = pytest.mark.slow


@pytest.fixture
async def network(tmp_path):
    options = {"has_validator": False, "gate_timeout_ms": 120_000, "lease_ms": 100_000}
    async with run_network(tmp_path, **options) as network:
        yield network


async def append_versions(network, monkeypatch, count):
    """Append honest turns without the gate's random tests, and return their account."""
    account = await network.create_account("author", 40 * BALANCE)
    with monkeypatch.context() as patch:
        patch.setattr(SecretChecker, "check_child", lambda *_: None)
        async with network.run_validator():
            await network.contribute(account, network.create_options(64), turn_count=count)
    return account


async def test_new_validator_refuses_a_copy_of_an_older_version(network, monkeypatch):
    """F1600: it knew only the last 4 deltas."""
    await append_versions(network, monkeypatch, 10)
    shutil.rmtree(network.validator_config.data_directory)
    copier, delta = await network.create_account(), await fetch_delta(network, 2, 3)
    async with network.run_validator():
        turn = await submit_delta(network, copier, 0.5 * delta)
    assert (turn.version, turn.refusal and turn.refusal.finding.code) == (None, "copied_delta")


async def test_new_validator_refuses_a_padded_copy_of_a_reverted_version(network, monkeypatch):
    """F1711."""
    await append_versions(network, monkeypatch, 6)
    delta = await fetch_delta(network, 5, 6)
    await network.operator.revert_version(6, "Test.")
    shutil.rmtree(network.validator_config.data_directory)
    padding = np.random.default_rng(0).permutation(delta)
    async with network.run_validator():
        turn = await submit_delta(
            network, await network.create_account(), (delta + padding / 2) / 2
        )
    assert (turn.version, turn.refusal and turn.refusal.finding.code) == (None, "copied_delta")


async def test_refusals_raise_the_limit_of_a_validator_that_starts_after_them(network, monkeypatch):
    """F1233."""

    def check_child(checker, limits, gradient, parent, child, delta, refusal_count, ancestors, _):
        counts.append(refusal_count)
        return Finding(ReasonCode.NO_BENEFIT) if refusal_count < 2 else None

    counts = []
    monkeypatch.setattr(SecretChecker, "check_child", check_child)
    for name in "abcd":
        async with network.run_validator():
            await network.contribute(await network.create_account(name))
        shutil.rmtree(network.validator_config.data_directory)
    assert counts == [0, 1, 2, 0]


@pytest.mark.parametrize(
    "is_erased",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="F1233: the sums are not in the ledger"
            ),
        ),
    ],
)
async def test_sums_of_harm_to_each_class_survive_a_restart(network, monkeypatch, is_erased):
    def check_child(checker, *_):
        groups, pairs = checker.harm_sums
        sums.append((groups.max(), pairs.max()))
        checker.harm_sums = groups + 1, pairs + 2

    sums = []
    monkeypatch.setattr(SecretChecker, "check_child", check_child)
    for name in "ab":
        async with network.run_validator():
            (turn,) = await network.contribute(await network.create_account(name))
            await network.wait_for_turn(turn.turn_id)
        if is_erased:
            shutil.rmtree(network.validator_config.data_directory)
    assert sums == [(0, 0), (1, 2)]
