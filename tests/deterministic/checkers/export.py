"""Runs those checks of the history checker that need only the final ledger."""

from mirelay.simulation.checker import books, forfeits, pipeline, undos
from mirelay.simulation.checker.ledger_view import LedgerView
from tests.deterministic.checkers.violation import ViolationError

_VIOLATION_KINDS = {
    books.check_outcome_amounts: "wrong_settlement",
    books.check_deferred_deposits: "wrong_deferral",
    forfeits.check_forfeits: "wrong_forfeit",
    pipeline.check_signed_parents: "unsigned_parent",
    pipeline.check_transitions: "wrong_transition",
    undos.check_inverses: "unsigned_parent",
    undos.check_undone_turns: "wrong_undo",
}


def check_export(entries):
    ledger = LedgerView([entry.to_stored_entry() for entry in entries])
    for check, kind in _VIOLATION_KINDS.items():
        for message in check(ledger, None):
            raise ViolationError(kind, message)
