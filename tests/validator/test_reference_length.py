"""F2160: the length and the codec budget of a gate's reference turn."""

import pytest

from mirelay.validation.findings import Finding, ReasonCode
from mirelay.validation.secret_checks import SecretChecker
from mirelay.validator import gates, terms
from tests.contributor.network import run_network


@pytest.mark.slow
async def test_longest_reference_turn_replaces_the_cached_one(tmp_path, monkeypatch):
    def check_child(*arguments):
        arguments[-1]()  # `get_reference`
        return Finding(ReasonCode.HARM)

    def train_reference_turn(runner, recipe, limits, *_, is_longest):
        calls.append((is_longest, limits.bits_per_parameter))

    calls = []
    monkeypatch.setattr(SecretChecker, "check_child", check_child)
    monkeypatch.setattr(gates, "_LONGEST_REFERENCE_REFUSAL_COUNT", 2)
    monkeypatch.setattr(terms, "train_reference_turn", train_reference_turn)
    async with run_network(tmp_path, centibits_per_parameter=200) as network:
        for name in "abc":
            await network.contribute(await network.create_account(name))
    assert list(dict.fromkeys(calls)) == [(False, 2.0), (True, 2.0)]
