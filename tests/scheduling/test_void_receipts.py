from mirelay.ledger.statement import create_statement
from mirelay.protocol.commands import VoidTurn
from mirelay.protocol.entries import Proposal
from tests.scheduling.harness import Harness


def test_only_the_first_void_in_a_row_announces_priority():
    harness = Harness()
    account_id = harness.accounts[0]
    for _ in range(2):
        command = VoidTurn(harness.assign_turn(account_id).turn_id, ())
        harness.ledger.apply_proposal(Proposal(harness.clock.time_ms, (command,)))
    receipts = create_statement(harness.state, account_id).recent_receipts
    assert ["priority" in receipt.evidence[-1] for receipt in receipts] == [False, True]
