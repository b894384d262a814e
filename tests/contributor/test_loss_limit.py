"""`contribute` stops after 3 consecutive forfeits or 12 failures, in the order of the turns."""

import pytest
from click import ClickException

from mirelay.cli.receipt_printer import ReceiptPrinter
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome, Settlement, Turn, TurnState, UnconfirmedFinding


def create_settlement(outcome, forfeited):
    return Settlement(outcome, "code", "", 0, 400 - forfeited, forfeited, 0, 1)


REFUSAL = UnconfirmedFinding(validator_index=0, finding=Reason("harm"), time_ms=0)
INCONCLUSIVE_REFUSAL = UnconfirmedFinding(0, Reason("harm", {"is_inconclusive": 1}), time_ms=0)
RETURNED = create_settlement(Outcome.ABANDONED, 0)
FIELDS = {
    "accepted": {"state": TurnState.ACCEPTED, "version": 1},
    "paid": {"version": 1, "settlement": create_settlement(Outcome.PAID, 0)},
    "voided": {"settlement": create_settlement(Outcome.VOIDED, 0)},
    "rejected": {"settlement": create_settlement(Outcome.REJECTED, 400)},
    "withdrawn": {"settlement": RETURNED},
    "deferred": {"state": TurnState.DEFERRED, "refusal": REFUSAL},
    "refused": {"refusal": REFUSAL, "settlement": RETURNED},
    "inconclusive": {"refusal": INCONCLUSIVE_REFUSAL, "settlement": RETURNED},
}


def format_receipts(*kinds):
    return " ".join(f"{turn_id}:{kind}" for turn_id, kind in enumerate(kinds, 1))


@pytest.mark.parametrize(
    ("receipts", "expected_count"),
    [
        ("1:rejected 2:rejected 3:paid 4:rejected 5:voided 6:rejected 7:rejected", 3),
        ("1:accepted 2:rejected 3:rejected 1:paid 4:rejected", 3),
        ("1:deferred " + format_receipts(*["refused"] * 11, "deferred"), 12),
        ("1:rejected 2:accepted 3:rejected 4:accepted 5:rejected 6:rejected 7:rejected", 3),
        (format_receipts(*["inconclusive", "withdrawn", "refused"] * 4), 12),
        (format_receipts(*["refused", "withdrawn", "rejected"] * 3), 3),
        (format_receipts(*["inconclusive"] * 11, "accepted", *["inconclusive"] * 12), 12),
        (format_receipts(*["voided", "withdrawn"] * 12), 12),
    ],
)
def test_only_the_last_receipt_stops_the_run(receipts, expected_count):
    *turns, last_turn = (
        Turn(int(turn_id), "account", 0, "hash", 400, 0, 1, 0, **FIELDS[kind])
        for turn_id, kind in (item.split(":") for item in receipts.split())
    )
    print_receipt = ReceiptPrinter(as_json=True)
    for turn in turns:
        print_receipt(turn)
    with pytest.raises(ClickException, match=f"{expected_count} consecutive turns"):
        print_receipt(last_turn)
