"""The limits of the public voucher."""

from mirelay.ledger.pages import create_network_page
from mirelay.protocol import commands
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.errors import ErrorCode
from tests.ledger.driver import DEPOSIT, OPERATOR, create_key, get_refusal_code
from tests.support.known_bugs import expect_failure
from tests.support.ledger.sponsorship import count_redemptions, publish_voucher

HOUR_MS = 3_600_000


def test_voucher_is_limited_by_account_by_hour_and_in_total(driver):
    token = publish_voucher(driver, 5, 3)
    assert count_redemptions(driver, token, "aa") == 1
    assert count_redemptions(driver, token, "bcde") == 2
    driver.advance_time(HOUR_MS - 1)
    assert count_redemptions(driver, token, "d") == 0
    driver.advance_time(1)
    assert count_redemptions(driver, token, "adefg") == 2
    driver.advance_time(HOUR_MS)
    assert count_redemptions(driver, token, "g") == 0


@expect_failure("F1811: a deposit that no turn uses never returns to the link")
def test_accounts_that_never_take_a_turn_do_not_use_up_the_link(driver):
    token = publish_voucher(driver, 5, 5)
    count_redemptions(driver, token, "abcde")  # One stranger has all five keys.
    driver.advance_time(30 * 24 * HOUR_MS)
    assert count_redemptions(driver, token, ["newcomer"]) == 1


def test_replaced_or_revoked_voucher_is_refused(driver):
    first, second = (publish_voucher(driver, 5, 5) for _ in range(2))
    assert [count_redemptions(driver, token, "a") for token in (first, second)] == [0, 1]
    driver.send(OPERATOR, commands.SetEnrollment(Enrollment()))
    assert count_redemptions(driver, second, "b") == 0


def test_deposit_pays_for_a_turn_but_for_no_withdrawal_or_bond(driver):
    count_redemptions(driver, publish_voucher(driver, 1, 1), "a")
    key, turn_id = create_key("a"), driver.complete_turn()
    for request in (commands.WithdrawCredits(1, ""), commands.OpenChallenge(turn_id, DEPOSIT)):
        assert get_refusal_code(driver.send(key, request)) is ErrorCode.INSUFFICIENT_FUNDS
    assert driver.complete_turn(key) == turn_id + 1


def test_enrollment_that_was_read_before_a_revocation_does_not_undo_it(driver):
    revision = create_network_page(driver.state, "").enrollment_revision + 1
    driver.send(OPERATOR, commands.SetEnrollment(Enrollment(), revision))
    entry = driver.send(
        OPERATOR, commands.SetEnrollment(Enrollment("https://a.example/b.whl"), revision)
    )
    assert get_refusal_code(entry) is ErrorCode.STATE_CONFLICT
