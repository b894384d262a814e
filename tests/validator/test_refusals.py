"""What a refused turn costs, with a real validator."""

from mirelay.protocol.records import Outcome
from mirelay.validation import gate
from mirelay.validation.findings import Finding, ReasonCode
from tests.contributor.network import run_network


async def test_finite_harm_above_every_limit_costs_nothing(tmp_path, monkeypatch):
    async with run_network(tmp_path) as network:
        monkeypatch.setattr(gate, "is_harm_suspected", lambda *_: True)
        monkeypatch.setattr(gate, "find_harm", lambda *_: Finding(ReasonCode.HARM, 1.5, 0.6))
        await network.contribute(await network.create_account())
        settlement = (await network.wait_for_turn(1)).settlement
    assert (settlement.outcome, settlement.forfeited) == (Outcome.ABANDONED, 0)
