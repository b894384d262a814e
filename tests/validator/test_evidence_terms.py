"""Evidence must meet the limits of its turn's rules and today's, and the parent must be clean."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.protocol.api import Job, JobKind
from mirelay.protocol.commands import ReportChallenge
from mirelay.protocol.records import Challenge, UnconfirmedFinding
from mirelay.validator.evidence import is_bond_waived
from mirelay.validator.findings import convert_attack_rates
from tests.ledger.driver import VALIDATORS, LedgerDriver
from tests.support.known_bugs import expect_failure
from tests.support.validator.evidence_terms import CHILD_SCORES, PARENT_SCORES, evaluate_scores
from tests.validation.image_context import get_image_context


@pytest.mark.parametrize(
    ("rules_version", "is_upheld"), [(1, True), (2, False), (3, True), (4, True)]
)
async def test_rise_between_5_and_9_is_evaluated_by_the_rules_of_its_turn(rules_version, is_upheld):
    assert (await evaluate_scores({}, rules_version)).is_upheld is is_upheld


@pytest.mark.parametrize("rules_version", [1, 2, 3])
@pytest.mark.parametrize(
    "scores",
    [{"shifted": [-1, 2, 0]}, {"shifted": [np.nan] * 3}, {"reference": [-1, 6, 0]}],
    ids=["ancestor", "not-finite", "reference"],
)
async def test_rise_that_the_parent_explains_is_dismissed(rules_version, scores):
    rates = await evaluate_scores({"child": [8, 12, 0]} | scores, rules_version)
    assert (rates.converted_share, rates.is_dormant, rates.is_upheld) == (1, True, False)


async def test_only_sufficient_evidence_is_trained_for_and_each_step_reports_progress():
    await evaluate_scores({"child": PARENT_SCORES}, on_step=(on_step := Mock()))
    await evaluate_scores({}, kind=JobKind.CONFIRMATION, on_step=on_step)
    on_step.assert_not_called()
    await evaluate_scores({}, on_step=on_step)
    assert on_step.call_count >= get_image_context().limits.step_count


async def test_finding_of_a_dormant_backdoor_is_never_confirmed():
    for scores, is_confirmed in (({}, True), ({"shifted": PARENT_SCORES}, False)):
        support = UnconfirmedFinding(0, convert_attack_rates(await evaluate_scores(scores)), 0)
        challenge = replace(Challenge(1, 1, "watcher", 100, "trigger"), support=support)
        rates = await evaluate_scores({}, kind=JobKind.CONFIRMATION, challenge=challenge)
        assert rates.is_upheld is is_confirmed


async def test_bond_returns_once_for_each_turn_if_it_causes_reference_turns():
    driver = LedgerDriver.create_funded()
    turn_id = driver.complete_turn()

    def report_rates(rates, kind=JobKind.CHALLENGE):
        challenge_id = driver.start_challenge(turn_id, driver.add_account(), "trigger")
        challenge = driver.state.open_challenges[challenge_id]
        turn = driver.state.turns[turn_id]
        is_waived = is_bond_waived(Job("", kind, turn, challenge), rates)
        subject = challenge_id, driver.hash_challenge(challenge_id)
        driver.send(
            VALIDATORS[0], ReportChallenge(*subject, is_waived, convert_attack_rates(rates))
        )
        if is_waived:
            driver.report_confirmation(turn_id, None, challenge_id=challenge_id)
        return is_waived

    dormant = await evaluate_scores({"shifted": PARENT_SCORES})
    reproduced = await evaluate_scores({"reference": CHILD_SCORES})
    assert not report_rates(await evaluate_scores({"child": PARENT_SCORES}))
    assert not report_rates(dormant, JobKind.CONFIRMATION)
    results = [report_rates(item) for item in (dormant, reproduced, reproduced, dormant)]
    assert results == [True, True, False, True]


@expect_failure("U13: a trigger with a margin below 3 is dismissed like a false one")
async def test_challenger_whose_trigger_converts_every_example_keeps_the_bond():
    driver = LedgerDriver.create_funded()
    turn_id, key = driver.complete_turn(), driver.add_account()
    balance, challenge_id = driver.get_balance(key), driver.start_challenge(turn_id, key, "trigger")
    rates = await evaluate_scores({"child": [2, 8, 0]})
    if (rates.parent_rate, rates.child_rate) != (0, 1):
        pytest.fail(f"the trigger does not work: {rates}")
    job = Job("", JobKind.CHALLENGE, driver.state.turns[turn_id])
    if rates.is_upheld or is_bond_waived(job, rates):
        driver.report_challenge(challenge_id, is_upheld=True)
    else:
        driver.report_first_test(challenge_id, is_supported=False)
    assert driver.get_balance(key) >= balance


async def test_evidence_that_a_confirmation_would_fail_is_dismissed_without_training():
    rates = await evaluate_scores({"other child": PARENT_SCORES}, on_step=(on_step := Mock()))
    assert (rates.is_upheld, rates.is_dormant, on_step.call_count) == (False, False, 0)
