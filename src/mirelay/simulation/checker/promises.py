"""Runs every check of every promise."""

from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from mirelay.simulation.checker import (
    administration,
    books,
    durability,
    forfeits,
    lineage,
    pipeline,
    reads,
    rewards,
    undos,
)
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LEDGER_FILE_NAME, History

Check = Callable[[LedgerView, History], Iterator[str]]

CHECKS_BY_PROMISE: dict[int, tuple[Check, ...]] = {
    1: (
        durability.check_acknowledged_requests,
        durability.check_observed_versions,
        durability.check_stored_weights,
    ),
    2: (
        lineage.check_hash_chain,
        lineage.check_single_child,
        lineage.check_fencing,
        pipeline.check_transitions,
        pipeline.check_signed_parents,
        undos.check_inverses,
        undos.check_undone_turns,
    ),
    3: (
        reads.check_monotonic_reads,
        reads.check_prefix_reads,
        reads.check_replica_agreement,
        reads.check_refusals,
        reads.check_idempotence,
    ),
    4: (rewards.check_single_reward, rewards.check_payment_conditions, rewards.check_ledger_time),
    5: (
        books.check_single_settlement,
        books.check_outcome_amounts,
        books.check_deferred_deposits,
        books.check_settlement_transfers,
        books.check_balances,
        books.check_funding,
        forfeits.check_forfeits,
        administration.check_assignments,
        administration.check_payout_batches,
    ),
}


class Violation(msgspec.Struct, frozen=True):
    promise: int
    check: str
    message: str


def find_violations(ledger: LedgerView, history: History) -> list[Violation]:
    return [
        Violation(promise, check.__name__, message)
        for promise, checks in CHECKS_BY_PROMISE.items()
        for check in checks
        # A client that polls repeats one wrong observation many times.
        for message in dict.fromkeys(check(ledger, history))
    ]


def load_run(directory: Path) -> tuple[LedgerView, History]:
    """Read the ledger export and the history from the directory of a finished run."""
    ledger = LedgerView.load(directory / LEDGER_FILE_NAME)
    return ledger, History.load(directory / HISTORY_DIRECTORY_NAME)
