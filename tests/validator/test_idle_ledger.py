"""Timeouts on a ledger without other writes."""

import pytest

from mirelay.validation.findings import Finding, ReasonCode
from tests.contributor.network import run_network
from tests.support.gates import script_gate


@pytest.mark.slow
async def test_refused_turn_closes_without_the_second_validator(tmp_path, monkeypatch):
    script_gate(monkeypatch, lambda **_: Finding(ReasonCode.HARM))
    parameters = {"window_ms": 86_400_000, "gate_timeout_ms": 5000}
    async with run_network(tmp_path, validator_count=2, **parameters) as network:
        *_, turn = await network.contribute(await network.create_account())
        turn = await network.wait_for_turn(turn.turn_id)
    assert (turn.settlement.reason_code, turn.settlement.forfeited) == ("refused", 0)
