"""`contribute` stops after exactly three consecutive losses, in the order of the turns."""

import pytest
from click import ClickException

from mirelay.cli.sessions import ReceiptPrinter
from mirelay.protocol.reasons import Reason
from mirelay.protocol.records import Outcome, Settlement, Suspicion, Turn, TurnState


def create_settlement(outcome, forfeited):
    return Settlement(outcome, "code", "", 0, 400 - forfeited, forfeited, 0, 1)


REFUSAL = Suspicion(validator_index=0, finding=Reason("harm"), time_ms=0)
FREE_REFUSAL = Suspicion(0, Reason("harm", {"is_inconclusive": 1}), time_ms=0)
FIELDS = {
    "free": {"state": TurnState.REFUSED, "refusal": FREE_REFUSAL, "rules_version": 3},
    "late": {
        "refusal": FREE_REFUSAL,
        "rules_version": 3,
        "settlement": create_settlement(Outcome.ABANDONED, 10),
    },
    "accepted": {"state": TurnState.ACCEPTED, "version": 1},
    "paid": {"version": 1, "settlement": create_settlement(Outcome.PAID, 0)},
    "voided": {"settlement": create_settlement(Outcome.VOIDED, 0)},
    "expired": {"settlement": create_settlement(Outcome.ABANDONED, 10)},
    "refused": {"state": TurnState.REFUSED, "refusal": REFUSAL},
    "charged": {"refusal": REFUSAL, "settlement": create_settlement(Outcome.ABANDONED, 10)},
}


@pytest.mark.parametrize(
    "receipts",
    [
        "1:expired 2:expired 3:paid 4:expired 5:voided 6:expired 7:expired",
        "1:accepted 2:expired 3:expired 1:paid 4:expired",
        "1:refused 2:refused 3:refused",
        "1:refused 1:charged 2:refused 2:charged 3:refused",
        "1:expired 2:accepted 3:expired 4:accepted 5:expired 6:expired 7:expired",
        "1:free 2:free 3:free 4:expired 5:free 6:free 6:late 7:refused",
        " ".join(f"{index}:{'accepted' if index == 12 else 'free'}" for index in range(1, 25)),
    ],
)
def test_only_the_last_receipt_stops_the_run(receipts):
    *turns, last_turn = (
        Turn(int(turn_id), "account", 0, "hash", 400, 0, 1, 0, **FIELDS[kind])
        for turn_id, kind in (item.split(":") for item in receipts.split())
    )
    print_receipt = ReceiptPrinter(as_json=True)
    for turn in turns:
        print_receipt(turn)
    with pytest.raises(ClickException, match=f"{12 if '24:' in receipts else 3} consecutive turns"):
        print_receipt(last_turn)
