"""Promise 5: every turn settles once, as its outcome requires, and the books always balance."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from mirelay.simulation.checker.ledger_view import Event, LedgerView
from mirelay.simulation.checker.waivers import is_inconclusive_refusal, list_waived_turn_ids
from mirelay.simulation.history import History

_ACCEPTED_OUTCOMES = ("paid", "overturned")


def check_single_settlement(ledger: LedgerView, history: History) -> Iterator[str]:
    events = ledger.get_events("turn_assigned") + ledger.get_events("turn_closed")
    for turn_id in sorted({event["turn_id"] for event in events}):
        assigned_count = len(ledger.get_turn_events("turn_assigned", turn_id))
        closed_count = len(ledger.get_turn_events("turn_closed", turn_id))
        if (assigned_count, closed_count) != (1, 1):
            yield f"turn {turn_id} was assigned {assigned_count} and closed {closed_count} times"


def check_outcome_amounts(ledger: LedgerView, history: History) -> Iterator[str]:
    waived_ids = list_waived_turn_ids(ledger)
    for assigned, closed in _iterate_settlements(ledger):
        parameters = ledger.get_terms(closed["turn_id"])
        outcome, deposit = closed["outcome"], assigned["deposit"]
        label = f"turn {closed['turn_id']} closed as {outcome}"
        allowed_forfeits = {
            "paid": [0],
            "voided": [0],
            "rejected": [deposit],
            "overturned": [deposit],
            "abandoned": _list_abandonment_fees(ledger, closed, closed["turn_id"] in waived_ids),
        }.get(outcome, [])
        if closed["forfeited"] not in allowed_forfeits:
            yield f"{label} with forfeited={closed['forfeited']}, expected {allowed_forfeits}"
        if closed["refunded"] + closed["forfeited"] != deposit:
            yield f"{label}, but refunded plus forfeited differs from deposit={deposit}"
        max_reward = parameters["max_reward"] if outcome == "paid" else 0
        if not 0 <= closed["reward"] <= max_reward:
            yield f"{label} with reward={closed['reward']}, expected 0 to {max_reward}"
        version_count = len(ledger.get_turn_events("version_accepted", closed["turn_id"]))
        # A closed network also voids an accepted turn whose audit or challenge gets no verdict.
        is_voided_by_closure = outcome == "voided" and any(
            event.position < closed.position for event in ledger.get_events("network_closed")
        )
        if version_count != (outcome in _ACCEPTED_OUTCOMES or is_voided_by_closure):
            yield f"{label} with {version_count} accepted versions"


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
        refunds = [event["amount"] for event in ledger.get_turn_events("fee_refunded", turn_id)]
        is_submitted = bool(ledger.get_turn_events("turn_submitted", turn_id))
        if refunds and (refunds != [closed["forfeited"]] or is_submitted):
            yield f"turn {turn_id} got the refunds {refunds}, expected at most its fee for time"
        comparisons = {
            "the deposit from the holder": (flows[holder, deposit], assigned["deposit"]),
            "the refund": (flows[deposit, holder], closed["refunded"] + sum(refunds)),
            "the refund of the fee": (flows["forfeited_pool", deposit], sum(refunds)),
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


def _list_abandonment_fees(ledger: LedgerView, closed: Event, is_waived: bool) -> list[int]:
    """The price of the time as the holder. It is the minimum if nobody waited for that time."""
    turn_id = closed["turn_id"]
    terms, is_expiry = ledger.get_terms(turn_id), closed["reason_code"] == "lease_expired"
    is_waived |= any(map(is_inconclusive_refusal, ledger.get_turn_events("turn_refused", turn_id)))
    min_fee = 0 if is_waived else terms["withdrawal_fee"]
    if ledger.get_turn_events("turn_disrupted", turn_id):
        return [] if is_expiry else [min_fee]
    promotions = ledger.get_turn_events("role_changed", turn_id)
    if not promotions or not _is_awaited(ledger, closed):
        return [min_fee]
    start_ms, end_ms = promotions[0].time_ms, closed.time_ms
    if submissions := ledger.get_turn_events("turn_submitted", turn_id):
        start_ms = (promotions[0]["due_ms"] + promotions[0]["deadline_ms"]) // 2
        end_ms = submissions[0].time_ms
    price = terms["expiry_fee"] * (end_ms - start_ms) // (promotions[0]["deadline_ms"] - start_ms)
    return [max(min(price, terms["expiry_fee"]), min_fee)]


def _is_awaited(ledger: LedgerView, closed: Event) -> bool:
    """Return whether another pending turn or a ticket existed when the turn closed."""
    exit_types = ("version_accepted", "turn_refused", "turn_closed")
    event_types = ("ticket_issued", "ticket_cancelled", "turn_assigned", *exit_types)
    queued_ids: set[str] = set()
    pending_ids: set[int] = set()
    for event in ledger.merge_events(*event_types):
        if event.position > closed.position:
            break
        if event["type"] == "ticket_issued":
            queued_ids.add(event["account_id"])
        elif event["type"] in exit_types:
            pending_ids.discard(event["turn_id"])
        else:
            queued_ids.discard(event["account_id"])
            if event["type"] == "turn_assigned":
                pending_ids.add(event["turn_id"])
    return bool(queued_ids or pending_ids)


def _iterate_settlements(ledger: LedgerView) -> Iterator[tuple[Event, Event]]:
    for assigned in ledger.get_events("turn_assigned"):
        for closed in ledger.get_turn_events("turn_closed", assigned["turn_id"]):
            yield assigned, closed
