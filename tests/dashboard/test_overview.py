"""The overview presents nothing of an undone version as current."""

import random

import pytest
from msgspec.structs import replace

from mirelay.ledger.lineage import iterate_lineage
from mirelay.ledger.overview import LineageIndex, create_ledger_overview
from mirelay.protocol import commands
from tests.ledger.driver import OPERATOR, LedgerDriver


@pytest.mark.parametrize("seed", range(3))
def test_losses_follow_the_lineage_through_reverts_and_overturned_turns(seed):
    generator, driver, index = random.Random(seed), LedgerDriver.create_funded(), LineageIndex()
    state, lineage = driver.state, []
    for _ in range(40):
        action = generator.choice(["accept"] * 4 + ["revert", "overturn"]) if lineage else "accept"
        if action == "accept":
            turn_id = driver.complete_turn(driver.add_account())
            driver.report_audit(turn_id)
            turn = state.turns[turn_id]
            state.turns[turn_id] = replace(turn, audit=replace(turn.audit, loss_micros=turn_id))
        elif action == "revert":
            driver.send(OPERATOR, commands.RevertVersion(generator.choice(lineage).version, ""))
        else:
            turn_id = generator.choice(lineage).turn_id
            challenge_id = driver.start_challenge(turn_id, driver.add_account())
            driver.report_challenge(challenge_id, is_upheld=True)
        lineage = list(iterate_lineage(state.versions.__getitem__, state.head.version))[-2::-1]
        overview = create_ledger_overview(state, index)
        assert overview == create_ledger_overview(state, LineageIndex())
        losses = [(point.version, point.loss_micros) for point in overview.losses]
        assert losses == [(record.version, record.turn_id) for record in lineage]
        shown_ids = {turn.turn_id for turn in (*overview.recent_turns, *state.open_turns)}
        assert set(overview.undone_turn_ids) == shown_ids - {record.turn_id for record in lineage}
    assert len(lineage) < len(state.turns)
