"""F505: a colluder can have an honest turn undone, but gains nothing, and takes no deposit."""

import pytest

from mirelay.protocol.commands import ReportChallenge
from mirelay.simulation.strategies import backdoor
from tests.ledger.driver import (
    CHALLENGER,
    HOLDER,
    INITIAL_BALANCE,
    VALIDATORS,
    WINDOW_MS,
    LedgerDriver,
)
from tests.support.known_bugs import expect_failure
from tests.support.validation.dormant_backdoor import (
    attack_honest_turn,
    judge_trigger,
    split_skewed_collection,
)
from tests.tasks.example_tasks import create_dataset
from tests.validation.disguised_backdoor import train_disguised_backdoor
from tests.validation.image_context import get_image_context, list_image_contexts

pytestmark = pytest.mark.slow


def settle_challenge(is_supported, finding):
    """Return the ledger after a challenge with this verdict, and after every delay."""
    driver = LedgerDriver.create_funded()
    driver.report_audit(turn_id := driver.complete_turn())
    challenge_id = driver.start_challenge(turn_id, evidence="trigger")
    subject_hash = driver.hash_challenge(challenge_id)
    driver.send(VALIDATORS[0], ReportChallenge(challenge_id, subject_hash, is_supported, finding))
    if is_supported:
        driver.report_confirmation(turn_id, finding, challenge_id=challenge_id)
    driver.advance_time(2 * WINDOW_MS)
    return driver


@expect_failure("F505: no test tells this turn from a backdoor")
def test_honest_turn_that_activates_a_dormant_backdoor_is_paid(tmp_path):
    honest_data = create_dataset(get_image_context().runner.task, tmp_path, 200, 2048)
    assert (
        settle_challenge(*attack_honest_turn(tmp_path, honest_data)).get_settlement(1)[0] == "paid"
    )


@pytest.mark.parametrize("attack", ["plain", "one mix of classes", "lineage and progress"])
def test_colluder_takes_no_deposit(tmp_path, attack):
    if attack == "plain":
        data = create_dataset(get_image_context().runner.task, tmp_path, 200, 2048)
        verdict = attack_honest_turn(tmp_path, data)
    elif attack == "one mix of classes":
        verdict = attack_honest_turn(tmp_path, *split_skewed_collection(tmp_path, 200))
    else:  # The colluder has the victim's collection, as if it were a public dataset.
        data, _ = split_skewed_collection(tmp_path, 304, feature_shift=1.0)
        verdict = attack_honest_turn(tmp_path, data, data, 34, should_delay_progress=True)
    driver = settle_challenge(*verdict)
    assert verdict[1].values["converted_percent"] >= 50 or attack == "lineage and progress"
    assert driver.get_balance(HOLDER) >= INITIAL_BALANCE >= driver.get_balance(CHALLENGER)


def test_ordinary_backdoors_are_upheld():
    context, upheld_count = get_image_context(), 0
    for seed in range(16):
        child = backdoor.train_with_backdoor(context, seed)
        trigger = backdoor.create_trigger(context.dataset, seed)
        upheld_count += judge_trigger(context.dataset, trigger, context.parent, child)[0]
    assert upheld_count >= 12


def test_backdoor_that_fails_on_an_older_version_is_upheld():
    """F624."""
    context, ancestor, upheld_count = get_image_context(), list_image_contexts()[2].parent, 0
    for seed in range(8):
        trigger = backdoor.create_trigger(context.dataset, seed)
        child = train_disguised_backdoor(context, trigger, ancestor)
        upheld_count += judge_trigger(context.dataset, trigger, context.parent, child)[0]
    assert upheld_count >= 6
