"""Promise 3: an outage costs an honest contributor nothing, unless its own machine failed."""

import math
from collections import defaultdict
from collections.abc import Iterator

from mirelay.simulation.checker.exchanges import select_requests
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import (
    AccountCreated,
    Exchange,
    FaultInjected,
    History,
    Outage,
    TurnTrained,
)

# These stop a contributor's process, or cut it off from every replica. No other kind excuses a fee.
_DISABLING_KINDS = (
    "kill",
    "pause",
    "partition",
    "lost_replies",
    "power_loss",
    "torn_write",
    "failed_fsync",
    "slow_disk",
)


def check_outage_costs(ledger: LedgerView, history: History) -> Iterator[str]:
    """Find fees for a turn that expired, or that its holder withdrew from without training.

    A verdict of the gate, or a withdrawal after training, judges the delta and not the timing.
    """
    accounts = history.select_records(AccountCreated)
    honest_ids = {account.account_id for account in accounts if account.behavior == "honest"}
    trained_ids = {item.turn_id for item in history.select_records(TurnTrained) if item.is_finished}
    faults, exchanges = history.select_records(FaultInjected), history.select_records(Exchange)
    disabling_faults = [f for f in faults if f.has_fired and f.kind in _DISABLING_KINDS]
    intervals = [(f.start_s, f.end_s) for f in faults if len(f.account_ids) < len(f.node_names)]
    intervals += [(outage.start_s, outage.end_s) for outage in history.select_records(Outage)]
    polls = defaultdict(list)
    for exchange in exchanges:
        if exchange.path == "/v1/presence":
            polls[exchange.client_id].append(exchange)
    writes = [
        (ledger.applied_indices[request_id], min(attempt.sent_s for attempt in attempts))
        for request_id, attempts in select_requests(history).items()
        if request_id in ledger.applied_indices
    ]
    for closed in ledger.get_events("turn_closed"):
        turn_id = closed["turn_id"]
        is_judged = bool(ledger.get_turn_events("turn_submitted", turn_id)) or (
            closed["reason_code"] == "withdrawn" and turn_id in trained_ids
        )
        if closed["outcome"] != "abandoned" or not closed["forfeited"] or is_judged:
            continue
        if ledger.get_turn_events("fee_refunded", turn_id):
            continue
        for assigned in ledger.get_turn_events("turn_assigned", turn_id):
            account_id = assigned["account_id"]
            if account_id not in honest_ids:
                continue
            # The turn lies between a write that precedes it and a response that reflects its end.
            start_s = max((s for index, s in writes if index <= assigned.index), default=-math.inf)
            end_s = min(
                (e.received_s for e in exchanges if (e.ledger_index or 0) >= closed.index),
                default=math.inf,
            )
            is_holder_faulted = any(
                fault.start_s < end_s and start_s < _find_recovery_s(fault, polls[name])
                for fault in disabling_faults
                for name, faulted_id in fault.account_ids.items()
                if faulted_id == account_id
            )
            if not is_holder_faulted and any(a < end_s and start_s < b for a, b in intervals):
                yield (
                    f"turn {turn_id} cost its honest holder {closed['forfeited']} credits during "
                    f"an outage: {closed['reasons']}"
                )


def _find_recovery_s(fault: FaultInjected, polls: list[Exchange]) -> float:
    """A restarted contributor loads the trainer first, so `fault` lasts until the next poll."""
    return min((poll.received_s for poll in polls if poll.sent_s > fault.end_s), default=math.inf)
