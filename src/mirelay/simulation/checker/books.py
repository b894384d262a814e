"""Promise 5: every turn settles once, as its outcome requires, and the books always balance."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import Event, LedgerView
from mirelay.simulation.history import History

_ACCEPTED_OUTCOMES = ("paid", "overturned")
_FAILING_AUDIT_TIMEOUT_MS = 3_600_000


def check_single_settlement(ledger: LedgerView, history: History) -> Iterator[str]:
    events = ledger.get_events("turn_assigned") + ledger.get_events("turn_closed")
    for turn_id in sorted({event["turn_id"] for event in events}):
        assigned_count = len(ledger.get_turn_events("turn_assigned", turn_id))
        closed_count = len(ledger.get_turn_events("turn_closed", turn_id))
        if (assigned_count, closed_count) != (1, 1):
            yield f"turn {turn_id} was assigned {assigned_count} and closed {closed_count} times"


def check_outcome_amounts(ledger: LedgerView, history: History) -> Iterator[str]:
    for assigned, closed in _iterate_settlements(ledger):
        parameters = ledger.get_terms(closed["turn_id"])
        outcome, deposit = closed["outcome"], assigned["deposit"]
        label = f"turn {closed['turn_id']} closed as {outcome}"
        forfeit = deposit if outcome in ("rejected", "overturned") else 0
        if closed["forfeited"] != forfeit:
            yield f"{label} with forfeited={closed['forfeited']}, expected {forfeit}"
        if closed["refunded"] + closed["forfeited"] != deposit:
            yield f"{label}, but refunded plus forfeited differs from deposit={deposit}"
        max_reward = parameters["max_reward"] if outcome == "paid" else 0
        if not 0 <= closed["reward"] <= max_reward:
            yield f"{label} with reward={closed['reward']}, expected 0 to {max_reward}"
        version_count = len(ledger.get_turn_events("version_accepted", closed["turn_id"]))
        # A closed network also voids an accepted turn whose audit or challenge gets no verdict.
        is_overdue = _is_voided_by_closure(ledger, closed) or _is_unauditable(ledger, closed)
        is_undone = outcome == "voided" and _is_deferred_by_challenge(ledger, closed["turn_id"])
        if version_count != (outcome in _ACCEPTED_OUTCOMES or is_undone) and not is_overdue:
            yield f"{label} with {version_count} accepted versions"


def check_deferred_deposits(ledger: LedgerView, history: History) -> Iterator[str]:
    """A deposit stays locked for 1 to 16 turn durations, or for another window after an overturn.

    It then returns whole.
    """
    for assigned, closed in _iterate_settlements(ledger):
        turn_id, deposit = closed["turn_id"], assigned["deposit"]
        for deferred in ledger.get_turn_events("turn_deferred", turn_id):
            label = f"the deferred deposit of turn {turn_id}"
            release_ms = deferred["deferral"]["release_ms"]
            terms = ledger.get_terms(turn_id)
            min_ms, max_ms = terms["turn_duration_ms"], 16 * terms["turn_duration_ms"]
            for accepted in ledger.get_turn_events("version_accepted", turn_id):
                remaining_ms = max(accepted["window_end_ms"] - deferred.time_ms, 0)
                min_ms = max_ms = remaining_ms + terms["window_ms"]
            if not min_ms <= release_ms - deferred.time_ms <= max_ms:
                yield f"{label} is delayed by {release_ms - deferred.time_ms} ms"
            if closed["refunded"] != deposit:
                yield f"{label} returned {closed['refunded']} of {deposit} credits"
            if closed.time_ms < release_ms and not _is_voided_by_closure(ledger, closed):
                yield f"{label} returned at {closed.time_ms} ms, before release_ms={release_ms}"
            if ledger.get_balance(f"deposit:{turn_id}", closed.index - 1) != deposit:
                yield f"{label} was not locked until index {closed.index}"


def check_settlement_transfers(ledger: LedgerView, history: History) -> Iterator[str]:
    flows: Counter[tuple[str, str]] = Counter()
    for transfer in ledger.get_events("transfer"):
        source, destination = (
            transfer[name].removeprefix("sponsored:") for name in ("source", "destination")
        )
        flows[source, destination] += transfer["amount"]
    for assigned, closed in _iterate_settlements(ledger):
        turn_id, holder = closed["turn_id"], assigned["account_id"]
        deposit, reserved = f"deposit:{turn_id}", f"reserved:{turn_id}"
        comparisons = {
            "the deposit from the holder": (flows[holder, deposit], assigned["deposit"]),
            "the refund": (flows[deposit, holder], closed["refunded"]),
            "the forfeiture": (flows[deposit, "forfeited_pool"], closed["forfeited"]),
            "the reward": (flows[reserved, holder], closed["reward"]),
            "the remaining deposit": (ledger.get_balance(deposit, closed.index), 0),
            "the remaining reservation": (ledger.get_balance(reserved, closed.index), 0),
        }
        for label, (transferred, expected) in comparisons.items():
            if transferred != expected:
                yield f"turn {turn_id}: {label} is {transferred} by transfers, expected {expected}"


def check_balances(ledger: LedgerView, history: History) -> Iterator[str]:
    for transfer in ledger.get_events("transfer"):
        source, amount = transfer["source"], transfer["amount"]
        if type(amount) is not int or amount < 0:
            yield f"index {transfer.index} transfers {amount!r}, expected a non-negative integer"
        balance = ledger.get_balance(source, transfer.index)
        if source != "external" and balance < 0:
            yield f"account {source} has balance {balance} at index {transfer.index}"


def check_funding(ledger: LedgerView, history: History) -> Iterator[str]:
    """At each index, credits enter and leave exactly as the applied signed requests authorize.

    Transfers conserve credits by construction, so only these boundaries can unbalance the books.
    """
    authorized = defaultdict(Counter[str], ledger.sum_applied_requests())
    funded = withdrawn = 0
    for index in range(1, ledger.last_index + 1):
        funded += authorized[index]["redeem_voucher"] + authorized[index]["fund_pool"]
        withdrawn += authorized[index]["withdraw_credits"]
        for term, expected in (("funded", funded), ("withdrawn", withdrawn)):
            total = ledger.get_book_term(term, index)
            if total != expected:
                yield f"{term} is {total} at index {index}, but requests authorize {expected}"
                return


def _is_voided_by_closure(ledger: LedgerView, closed: Event) -> bool:
    return closed["outcome"] == "voided" and any(
        event.position < closed.position for event in ledger.get_events("network_closed")
    )


def _is_deferred_by_challenge(ledger: LedgerView, turn_id: int) -> bool:
    verdicts = ledger.get_turn_events("challenge_closed", turn_id)
    deferral_indices = [event.index for event in ledger.get_turn_events("turn_deferred", turn_id)]
    return any(event["is_upheld"] and event.index in deferral_indices for event in verdicts)


def _is_unauditable(ledger: LedgerView, closed: Event) -> bool:
    """Return whether `closed` voids a reverted turn without an audit, an hour after its window."""
    turn_id, codes = closed["turn_id"], [item["code"] for item in closed.fields.get("reasons", ())]
    if closed["outcome"] != "voided" or codes != ["audit_failing"]:
        return False
    restored_versions = [
        (event["version"], event["restored_version"])
        for event in ledger.get_events("version_accepted")
        if event.position < closed.position and event["restored_version"] is not None
    ]
    return not ledger.get_turn_events("turn_audited", turn_id) and any(
        restored < accepted["version"] < version
        and closed.time_ms >= accepted["window_end_ms"] + _FAILING_AUDIT_TIMEOUT_MS
        for accepted in ledger.get_turn_events("version_accepted", turn_id)
        for version, restored in restored_versions
    )


def _iterate_settlements(ledger: LedgerView) -> Iterator[tuple[Event, Event]]:
    for assigned in ledger.get_events("turn_assigned"):
        for closed in ledger.get_turn_events("turn_closed", assigned["turn_id"]):
            yield assigned, closed
