"""Logs the ledger events that an operator follows. Accounts cannot multiply these for free."""

import logging
from collections.abc import Sequence

import msgspec

from mirelay.protocol import events
from mirelay.protocol.entries import LedgerEntry

_LOGGED_EVENTS = {
    events.TurnAssigned,
    events.VersionAccepted,
    events.TurnClosed,
    events.ChallengeClosed,
    events.PauseChanged,
    events.ParametersChanged,
    events.ExclusionChanged,
    events.NetworkClosed,
    events.PayoutsRecorded,
    events.PayoutHoldChanged,
    events.MemberReplaced,
    events.MemberAdded,
    events.MemberPromoted,
    events.MemberRemoved,
    events.SecretRotated,
    events.MirrorsChanged,
    events.ArchivePolicyChanged,
    events.VersionsArchived,
}
_SUMMARY_FIELDS = (
    "turn_id",
    "version",
    "outcome",
    "reason_code",
    "revision",
    "is_paused",
    "is_held",
)

_logger = logging.getLogger(__name__)


def log_entries(entries: Sequence[LedgerEntry]) -> None:
    for entry in entries:
        for event in entry.events:
            if type(event) in _LOGGED_EVENTS:
                fields = msgspec.to_builtins(event)
                if isinstance(event, events.ExplainedEvent):
                    fields["explanation"] = event.explanation
                summary = [f"{name}={fields[name]}" for name in _SUMMARY_FIELDS if name in fields]
                _logger.info(
                    "Entry %d: %s",
                    entry.index,
                    " ".join([fields["type"], *summary]),
                    extra={"fields": {"ledger_index": entry.index, "event": fields}},
                )
