"""Windows, audits, pay, challenges and restores."""

import pytest

from mirelay.ledger.lineage import iterate_lineage
from mirelay.protocol import commands, events
from mirelay.protocol.errors import ErrorCode
from mirelay.protocol.records import Outcome
from tests.ledger.driver import (
    BOND,
    CHALLENGER,
    DEPOSIT,
    HOLDER,
    INITIAL_BALANCE,
    INITIAL_POOL,
    MAX_REWARD,
    OPERATOR,
    SUCCESSOR,
    UNREGISTERED,
    WINDOW_MS,
    get_events,
    get_refusal_code,
)
from tests.support.findings import FULL_SCORE, HARM

PAID_IN_FULL = (Outcome.PAID, MAX_REWARD, DEPOSIT, 0)
OVERTURNED = (Outcome.OVERTURNED, 0, 0, DEPOSIT)


def get_lineage(driver):
    state = driver.state
    return [
        item.version for item in iterate_lineage(state.versions.__getitem__, state.head.version)
    ]


def test_promise_4_reward_is_paid_once_when_the_window_closes(driver):
    turn_id = driver.complete_turn()
    driver.report_audit(turn_id)
    assert not driver.advance_time(WINDOW_MS - 1).events
    driver.advance_time(1)
    assert driver.get_settlement(turn_id) == PAID_IN_FULL
    assert not driver.advance_time(WINDOW_MS).events
    assert get_refusal_code(driver.report_audit(turn_id)) is ErrorCode.TURN_CLOSED
    assert driver.get_balance(HOLDER) == INITIAL_BALANCE + MAX_REWARD


def test_promise_4_reward_waits_for_the_audit(driver):
    turn_id = driver.complete_turn()
    assert not driver.advance_time(10 * WINDOW_MS).events
    driver.report_audit(turn_id)
    assert driver.get_settlement(turn_id) == PAID_IN_FULL


def test_promise_4_reward_waits_for_a_timely_challenge(driver):
    turn_id = driver.complete_turn()
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS - 1)
    challenge_id = driver.start_challenge(turn_id)
    assert not driver.advance_time(10 * WINDOW_MS).events
    driver.report_challenge(challenge_id, is_upheld=False)
    assert driver.get_settlement(turn_id) == PAID_IN_FULL
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE - BOND
    assert driver.get_books().forfeited_pool == BOND


def test_challenge_is_refused_when_the_window_has_closed(driver):
    turn_id = driver.complete_turn()
    driver.advance_time(WINDOW_MS)
    entry = driver.send(CHALLENGER, commands.OpenChallenge(turn_id, BOND))
    assert get_refusal_code(entry) is ErrorCode.WINDOW_CLOSED


def test_turn_is_audited_once(driver):
    turn_id = driver.complete_turn()
    driver.report_audit(turn_id)
    entry = driver.report_audit(turn_id)
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


@pytest.mark.parametrize(("score", "reward"), [(0, 0), (FULL_SCORE // 10, 20)])
def test_low_audit_score_lowers_pay_and_keeps_the_deposit(driver, score, reward):
    turn_id = driver.complete_turn()
    driver.report_audit(turn_id, score)
    driver.advance_time(WINDOW_MS)
    assert driver.get_settlement(turn_id) == (Outcome.PAID, reward, DEPOSIT, 0)
    assert driver.get_books().reward_pool == INITIAL_POOL - reward


@pytest.mark.parametrize("interval_ms", [0, WINDOW_MS])
def test_audit_uses_the_scores_of_paid_and_open_turns(driver, interval_ms):
    for divisor in 10, 10, 10, 10, 10, 5:
        driver.report_audit(driver.complete_turn(driver.add_account()), FULL_SCORE // divisor)
        driver.advance_time(interval_ms)
    assert [turn.audit.reward for turn in driver.state.turns.values()] == [20, 20, 20, 20, 20, 95]


def test_promise_3_overturn_appends_a_version_that_restores_the_parent(driver):
    driver.complete_turn(SUCCESSOR)
    turn_id = driver.complete_turn(HOLDER)
    driver.overturn_turn(turn_id)
    head = driver.state.head
    assert driver.get_settlement(turn_id) == OVERTURNED
    assert (head.version, head.parent_version, head.restored_version) == (3, 2, 1)
    assert (head.weights_hash, head.segments) == (driver.state.versions[1].weights_hash, ())


def test_failed_inverse_keeps_later_pay_and_voids_pending_turns(driver):
    bad_id, later_id = driver.complete_turn(HOLDER), driver.complete_turn(SUCCESSOR)
    pending_id = driver.start_turn(CHALLENGER)
    driver.overturn_turn(bad_id)
    driver.report_undo(finding=HARM)
    driver.report_audit(later_id)
    driver.advance_time(WINDOW_MS)
    assert driver.get_settlement(later_id) == PAID_IN_FULL
    assert driver.get_settlement(pending_id) == (Outcome.VOIDED, 0, DEPOSIT, 0)
    assert get_lineage(driver) == [0]


def test_overturning_an_undone_turn_restores_nothing(driver):
    first_id, second_id = driver.complete_turn(HOLDER), driver.complete_turn(SUCCESSOR)
    driver.overturn_turn(first_id)
    driver.report_undo(finding=HARM)
    driver.complete_turn(CHALLENGER)
    entry = driver.overturn_turn(second_id)
    assert driver.get_settlement(second_id) == OVERTURNED
    assert not get_events(entry, events.VersionAccepted)
    assert get_lineage(driver) == [4, 0]


def test_restore_never_names_another_restore(driver):
    for key in (HOLDER, SUCCESSOR):
        driver.overturn_turn(driver.complete_turn(key))
    assert [item.restored_version for item in driver.state.versions] == [None, None, 0, None, 0]


def test_upheld_challenge_earns_less_than_the_deposit_and_returns_other_bonds(driver):
    turn_id = driver.complete_turn()
    driver.report_audit(turn_id)
    other_id = driver.start_challenge(turn_id, SUCCESSOR)
    driver.report_challenge(driver.start_challenge(turn_id, CHALLENGER), is_upheld=True)
    assert driver.get_settlement(turn_id) == OVERTURNED
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE + DEPOSIT // 2
    assert driver.get_balance(SUCCESSOR) == INITIAL_BALANCE
    assert get_lineage(driver) == [0]
    entry = driver.report_challenge(other_id, is_upheld=True)
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT


def test_challenge_award_does_not_make_sponsored_credits_withdrawable(driver):
    driver.redeem_voucher(UNREGISTERED, DEPOSIT, is_sponsored=True)
    challenge_id = driver.start_challenge(driver.complete_turn(UNREGISTERED))
    driver.report_challenge(challenge_id, is_upheld=True)
    assert driver.get_balance(CHALLENGER) == INITIAL_BALANCE
    assert driver.get_sponsored_balance(CHALLENGER) == DEPOSIT // 2


def test_bond_doubles_and_never_exceeds_max_bond(driver):
    turn_id = driver.complete_turn()
    driver.start_challenge(turn_id)
    entry = driver.send(SUCCESSOR, commands.OpenChallenge(turn_id, 2 * BOND - 1))
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS
    driver.send(SUCCESSOR, commands.OpenChallenge(turn_id, 2 * BOND))
    assert driver.get_balance(SUCCESSOR) == INITIAL_BALANCE - 2 * BOND


def test_challenge_backlog_is_logarithmic_in_the_funds_and_spam_loses_every_bond(driver):
    spammer, turn_id = driver.add_account(1_000_000), driver.complete_turn()
    for _ in range(20):
        driver.send(spammer, commands.OpenChallenge(turn_id, 10**9))
    assert len(driver.state.open_challenges) == 13
    for challenge_id in list(driver.state.open_challenges):
        driver.report_challenge(challenge_id, is_upheld=False)
    driver.report_audit(turn_id)
    driver.advance_time(WINDOW_MS)
    assert driver.get_balance(spammer) == 1_000_000 - BOND * (2**13 - 1)
    assert driver.get_settlement(turn_id) == PAID_IN_FULL


@pytest.mark.parametrize("challenger", [HOLDER, CHALLENGER], ids=["same account", "colluder"])
def test_self_challenge_loses_half_of_the_deposit(driver, challenger):
    challenge_id = driver.start_challenge(driver.complete_turn(HOLDER), challenger)
    driver.report_challenge(challenge_id, is_upheld=True)
    total = driver.get_balance(HOLDER) + driver.get_balance(CHALLENGER)
    assert total == 2 * INITIAL_BALANCE - DEPOSIT // 2


def test_turn_from_before_a_rotation_is_undone_but_keeps_its_deposit(driver):
    """F2232: an honest turn can harm examples of another distribution than its gate read."""
    earlier_id = driver.complete_turn(HOLDER)
    driver.send(OPERATOR, commands.RotateSecret("1" * 64))
    later_id = driver.complete_turn(HOLDER)
    for turn_id in later_id, earlier_id:
        driver.report_challenge(driver.start_challenge(turn_id), is_upheld=True)
    earlier, later = (driver.state.turns[item] for item in (earlier_id, later_id))
    assert (earlier.is_overturned, earlier.settlement) == (True, None)
    assert later.settlement.forfeited == DEPOSIT


def test_operator_cannot_return_to_an_earlier_secret(driver):
    first_hash = driver.state.secret_data_hash
    entry = driver.send(HOLDER, commands.RotateSecret("1" * 64))
    assert get_refusal_code(entry) is ErrorCode.UNAUTHORIZED
    driver.send(OPERATOR, commands.RotateSecret("1" * 64))
    entry = driver.send(OPERATOR, commands.RotateSecret(first_hash))
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
    assert driver.state.secret_data_hash == "1" * 64


def test_sponsored_credits_cannot_back_a_bond(driver):
    driver.redeem_voucher(UNREGISTERED, 10 * BOND, is_sponsored=True)
    entry = driver.send(UNREGISTERED, commands.OpenChallenge(driver.complete_turn(), BOND))
    assert get_refusal_code(entry) is ErrorCode.INSUFFICIENT_FUNDS


def test_operator_revert_moves_no_credits_and_requires_a_surviving_turn(driver):
    for key in (HOLDER, SUCCESSOR):
        driver.complete_turn(key)
    entry = driver.send(OPERATOR, commands.RevertVersion(2, ""))
    assert not get_events(entry, events.Transfer)
    assert get_lineage(driver) == [1, 0]
    for version in (2, 3, 4):  # Undone, a restore, and beyond the head.
        entry = driver.send(OPERATOR, commands.RevertVersion(version, ""))
        assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
