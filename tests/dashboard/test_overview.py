"""The overview presents nothing of an undone version as current."""

import math
import random

import pytest

from mirelay.ledger.lineage import iterate_lineage
from mirelay.ledger.overview import create_ledger_overview, create_network_status
from mirelay.protocol import commands, events
from mirelay.protocol.evaluations import create_evaluation, is_evaluated_version
from mirelay.protocol.records import Evaluation
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver
from tests.support.findings import HARM


@pytest.mark.parametrize("seed", range(3))
def test_losses_follow_the_lineage_through_reverts_and_overturned_turns(seed):
    generator, driver = random.Random(seed), LedgerDriver.create_funded()
    state, lineage = driver.state, []
    for _ in range(40):
        action = generator.choice(["accept"] * 4 + ["revert", "overturn"]) if lineage else "accept"
        if action == "accept":
            turn_id = driver.complete_turn(driver.add_account())
            driver.report_audit(turn_id)
            driver.report_evaluation(state.head.version)
        elif action == "revert":
            driver.send(OPERATOR, commands.RevertVersion(generator.choice(lineage).version, ""))
        else:
            turn_id = generator.choice(lineage).turn_id
            challenge_id = driver.start_challenge(turn_id, driver.add_account())
            driver.report_challenge(challenge_id, is_upheld=True)
            if state.pending_undos:
                driver.report_undo(finding=HARM)
        lineage = list(iterate_lineage(state.versions.__getitem__, state.head.version))[-2::-1]
        overview = create_ledger_overview(state)
        losses = [(point.version, point.loss_micros) for point in overview.evaluations]
        evaluated = [record for record in lineage if record.version in (4, 8, 16, 32)]
        assert losses == [(record.version, record.turn_id) for record in evaluated]
        shown_ids = {turn.turn_id for turn in (*overview.recent_turns, *state.open_turns)}
        assert set(overview.undone_turn_ids) == shown_ids - {record.turn_id for record in lineage}
    assert len(lineage) < len(state.turns)


def test_evaluation_that_outlasts_the_next_scheduled_version_is_published():
    driver = LedgerDriver.create_funded()
    state = driver.state
    driver.send(OPERATOR, commands.FundPool(128 * state.parameters.max_reward))

    def accept_versions(head_version):
        while state.head.version < head_version:
            driver.report_audit(driver.complete_turn(driver.add_account()))
            driver.advance_time(WINDOW_MS)

    accept_versions(50)
    driver.report_evaluation(32)
    assert [item.version for item in state.evaluations] == [32]
    accept_versions(127)
    assert state.unevaluated_version == 64
    accept_versions(128)
    assert state.unevaluated_version == 128


@pytest.mark.parametrize(("rules_version", "expected_version"), [(5, 48), (6, 32)])
def test_earlier_rules_replace_a_pending_evaluation(rules_version, expected_version):
    state = LedgerDriver(rules_version=rules_version).state
    for version in range(1, 49):
        state.apply_event(
            events.VersionAccepted(version, version - 1, "0" * 64, None, 0, reasons=())
        )
    assert state.unevaluated_version == expected_version


def test_evaluations_are_rare_coarse_and_never_repeated():
    assert sum(map(is_evaluated_version, range(1, 50_001))) == 78
    assert create_evaluation(16, 8, 1.2345, 0.6789) == Evaluation(16, 8, 1_230_000, 68)
    assert create_evaluation(0, 1, 1, None, 1.234).word_error_percent == 123
    assert create_evaluation(16, 8, math.nan, math.nan) == Evaluation(16, 8, None, None)
    driver = LedgerDriver.create_funded()
    for _ in range(5):
        driver.complete_turn(driver.add_account())
    for version in (3, 5, 4, 4):
        driver.report_evaluation(version)
    assert driver.state.evaluations == [create_network_status(driver.state).evaluation]
    assert driver.state.evaluations[0].version == 4
    driver.send(OPERATOR, commands.RevertVersion(4, ""))
    assert create_network_status(driver.state).evaluation is None
