"""Random sequences of all commands, checked against the promises at every ledger index."""

from collections import Counter

import pytest
from hypothesis import settings
from hypothesis.stateful import (
    run_state_machine_as_test,
)

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from tests.support.ledger.state_machine import LedgerMachine


@pytest.mark.slow
def test_promises_hold_at_every_index_of_random_histories(monkeypatch):
    monkeypatch.setattr("mirelay.ledger.rules.archives.CHECKPOINT_INTERVAL", 1)
    coverage = Counter()
    run_state_machine_as_test(
        lambda: LedgerMachine(coverage), settings=settings(max_examples=150, stateful_step_count=50)
    )
    # A new network has the newest rules, so there are none to activate.
    expected = {*Outcome, *events.Event.__args__} - {events.NetworkCreated, events.RulesActivated}
    expected -= {events.TurnDisrupted, events.FeeRefunded, events.PayoutsRecorded}  # Retired.
    assert expected - coverage.keys() == set()
