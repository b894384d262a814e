from mirelay.protocol import commands
from mirelay.protocol.enrollment import Enrollment, Sponsorship
from mirelay.protocol.vouchers import VoucherToken
from tests.ledger.driver import DEPOSIT, OPERATOR, create_key


def publish_voucher(driver, max_count, max_hourly_count):
    voucher = commands.Voucher(DEPOSIT, serial=str(driver.state.index), is_public=True)
    token = VoucherToken.create(OPERATOR, driver.state.network_id, voucher)
    sponsorship = Sponsorship(token.voucher, token.redemption_seed, max_count, max_hourly_count)
    driver.send(OPERATOR, commands.SetEnrollment(Enrollment(sponsorship=sponsorship)))
    return token


def count_redemptions(driver, token, names):
    """All accounts redeem in one entry."""
    funded, keys = driver.get_books().funded, map(create_key, names)
    driver.apply(*(driver.sign(key, token.create_request(key.public_key)) for key in keys))
    return (driver.get_books().funded - funded) // DEPOSIT
