"""Prints receipts, and limits the number of consecutive turns that fail."""

import itertools
from collections.abc import Callable

import click
import msgspec

from mirelay.cli.contributor_text import format_turn
from mirelay.protocol.records import Outcome, Turn

# Unsuitable data or hardware fails every turn, so an unattended run stops.
MAX_CONSECUTIVE_LOSS_COUNT = 3  # Of deposits.
# It includes dropouts. The gate has its widest limits after 11 refusals on one parent.
MAX_CONSECUTIVE_REFUSAL_COUNT = 12


class ReceiptPrinter:
    """Prints each receipt, and ends the run after consecutive unsuccessful turns."""

    def __init__(self, as_json: bool, print_text: Callable[[str], None] = click.echo) -> None:
        self.has_accepted_turn = False
        self._as_json = as_json
        self._print_text = print_text
        self._losses: dict[int, bool] = {}  # By turn id. A voided turn has no entry.
        self._failures: dict[int, bool] = {}  # Likewise.

    def __call__(self, turn: Turn) -> None:
        self._print_text(
            msgspec.json.encode(turn).decode()
            if self._as_json
            else format_turn(turn, turn.accepted_ms)
        )
        self.has_accepted_turn |= turn.version is not None
        if turn.settlement and turn.settlement.forfeited:
            self._losses[turn.turn_id] = True
        elif turn.version is not None:
            self._losses[turn.turn_id] = False
        is_voided = turn.settlement is not None and turn.settlement.outcome is Outcome.VOIDED
        if not is_voided:
            self._failures[turn.turn_id] = turn.version is None
        for flags, max_count in (
            (self._losses, MAX_CONSECUTIVE_LOSS_COUNT),
            (self._failures, MAX_CONSECUTIVE_REFUSAL_COUNT),
        ):
            runs = itertools.groupby(flags[turn_id] for turn_id in sorted(flags))
            if (count := max((sum(run) for _, run in runs), default=0)) >= max_count:
                raise click.ClickException(
                    f"Stopping after {count} consecutive turns that failed. "
                    "Run `mirelay check DATA` to find the cause."
                )
