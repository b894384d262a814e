"""A validator that has just started judges like one that has seen every turn."""

import shutil

import numpy as np
import pytest

from mirelay.validation.findings import Finding, ReasonCode
from tests.contributor.network import BALANCE, run_network
from tests.support.gates import script_gate
from tests.support.known_bugs import expect_failure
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
        script_gate(patch)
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


@expect_failure("F1233: the count of refusals is only in the memory of one validator")
async def test_refusals_raise_the_limit_of_a_validator_that_starts_after_them(network, monkeypatch):
    def find_finding(refusal_count, is_copy):
        counts.append(refusal_count)
        return Finding(ReasonCode.NO_BENEFIT)

    counts = []
    script_gate(monkeypatch, find_finding)
    for name in "ab":
        async with network.run_validator():
            await network.contribute(await network.create_account(name))
    assert counts == [0, 1]
