"""Accounts with a public voucher share half of the calls, however many there are of each kind."""

import pytest

from mirelay.protocol import commands
from tests.scheduling.harness import Harness


@pytest.mark.parametrize(("sponsored_count", "funded_count"), [(600, 20), (20, 600)])
def test_neither_kind_of_account_displaces_the_other(sponsored_count, funded_count):
    harness = Harness(0, pipeline_depth=16)
    sponsored_ids = {harness.add_account(is_sponsored=True) for _ in range(sponsored_count)}
    funded_ids = {harness.add_account() for _ in range(funded_count)}
    harness.run_for(100, unready=harness.accounts)
    called_ids = set(harness.scheduler.calls.account_ids)
    assert (len(called_ids & sponsored_ids), len(called_ids & funded_ids)) == (17, 16)
    minority = min(sponsored_ids, funded_ids, key=len) - called_ids
    assert max(harness.poll_presence(item, has_head=False).position for item in minority) < 40


def test_sponsored_accounts_get_every_call_that_no_other_needs():
    harness = Harness(0, pipeline_depth=16)
    for _ in range(40):
        harness.add_account(is_sponsored=True)
    harness.run_for(100, unready=harness.accounts)
    assert len(harness.scheduler.calls.account_ids) == 33


def test_deferred_newcomer_is_called_while_another_still_downloads():
    harness = Harness(0)
    deferred_id = harness.add_account(is_sponsored=True)
    for _ in range(3):
        harness.run_for(1000, [deferred_id])
        turn = harness.state.find_pending_turn(deferred_id)
        harness.apply_request(deferred_id, commands.WithdrawTurn(turn.turn_id))
        harness.apply_request(deferred_id, commands.JoinQueue())
    downloading_id = harness.add_account(is_sponsored=True)
    harness.run_for(3000, unready=[downloading_id])
    harness.run_for(1000, [deferred_id], [downloading_id])
    assert harness.state.is_deferred(deferred_id)
    assert harness.state.find_pending_turn(deferred_id)
