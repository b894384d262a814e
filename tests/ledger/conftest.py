import pytest

from tests.ledger.driver import LedgerDriver


@pytest.fixture
def driver():
    return LedgerDriver.create_funded()
