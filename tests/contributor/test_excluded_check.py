from types import SimpleNamespace

from mirelay.contributor.check.findings import Verdict, assess_credits
from mirelay.protocol.api import Account


def test_check_fails_for_an_excluded_account():
    account = Account("0" * 64, 1000, 0, None, (), exclusion_reason="")
    assert assess_credits(account, SimpleNamespace(deposit=400)).verdict is Verdict.FAILED
