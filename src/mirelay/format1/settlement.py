"""Frozen. How format 1 closes turns and challenges, and computes their fees."""

from itertools import islice

from mirelay.format1.state import Json, State, Turn

Events = list[Json]
Fee = tuple[int, str]  # Amount and explanation.
_NO_FAULT_OUTCOMES = ("superseded", "voided")


def emit_event(event_type: str, **fields: object) -> Events:
    return [{"type": event_type, **fields}]


def emit_transfer(source: str, destination: str, amount: int) -> Events:
    events = emit_event("transfer", source=source, destination=destination, amount=amount)
    return events if amount else []


def issue_ticket(account_id: str, number: int, has_priority: bool = False) -> Events:
    ticket = {"number": number, "has_priority": has_priority}
    return emit_event("ticket_issued", account_id=account_id, ticket=ticket)


def change_role(turn: Turn, role: str, deadline_ms: int, fee: int = 0) -> Events:
    return emit_event(
        "role_changed", turn_id=turn.turn_id, role=role, deadline_ms=deadline_ms, standby_fee=fee
    )


def close_turn(
    state: State, turn: Turn, outcome: str, code: str, text: str, fee: int = 0, reward: int = 0
) -> Events:
    account_id, deposit, reserve = (
        turn.account_id,
        f"deposit:{turn.turn_id}",
        f"reserved:{turn.turn_id}",
    )
    refunded, sponsored_refund = turn.deposit - fee, max(turn.sponsored_deposit - fee, 0)
    owed_fee = turn.carried_fee if outcome == "abandoned" else 0
    if outcome in _NO_FAULT_OUTCOMES:
        owed_fee = turn.carried_fee + (turn.standby_fee if turn.committed_hash else 0)
    amounts = {"reward": reward, "refunded": refunded, "forfeited": fee, "owed_fee": owed_fee}
    cause = {"outcome": outcome, "reason_code": code, "explanation": text}
    events = emit_event("turn_closed", turn_id=turn.turn_id, **cause, **amounts)
    events += emit_transfer(deposit, "forfeited_pool", fee)
    events += emit_transfer(deposit, f"sponsored:{account_id}", sponsored_refund)
    events += emit_transfer(deposit, account_id, refunded - sponsored_refund)
    events += emit_transfer(reserve, account_id, reward)
    events += emit_transfer(reserve, "reward_pool", state.balances[reserve] - reward)
    if (
        state.closure is None
        and account_id not in state.exclusions
        and state.get_spendable_amount(account_id) >= fee
        and (outcome in _NO_FAULT_OUTCOMES or turn.role == "superseded")
    ):
        events += issue_ticket(account_id, turn.ticket_number, has_priority=True)
    return events


def abandon_turn(state: State, turn: Turn, code: str, cause: str, fee: Fee) -> Events:
    is_free = turn.role == "superseded" and turn.committed_hash is None and not fee[0]
    outcome = "superseded" if is_free else "abandoned"
    return close_turn(state, turn, outcome, code, f"{cause} {fee[1]}", fee[0])


def close_challenge(challenge: Json, is_upheld: bool | None, text: str) -> Events:
    ids = {name: challenge[name] for name in ("challenge_id", "turn_id")}
    destination = "forfeited_pool" if is_upheld is False else challenge["account_id"]
    events = emit_event("challenge_closed", **ids, is_upheld=is_upheld, explanation=text)
    return events + emit_transfer(f"bond:{ids['challenge_id']}", destination, challenge["bond"])


def overturn_turn(state: State, turn: Turn, code: str, text: str, winner: Json | None) -> Events:
    events = []
    for challenge in state.list_challenges(turn):
        events += close_challenge(challenge, challenge is winner or None, text)
    events += close_turn(state, turn, "overturned", code, text, turn.deposit)
    if state.is_in_lineage(turn.version):
        text = f"Turn {turn.turn_id} was overturned."
        events += restore_version(state, turn.parent_version, text)
    return events


def accept_version(state: State, text: str, **fields: object) -> Events:
    defaults: Json = dict.fromkeys(("turn_id", "validator_index", "restored_version"))
    defaults |= {"version": state.head + 1, "parent_version": state.head, "explanation": text}
    defaults |= {"window_end_ms": state.time_ms, "effect_micros": 0}
    return emit_event("version_accepted", **defaults | fields)


def restore_version(state: State, version: int, text: str) -> Events:
    weights_hash, source = state.versions[version]
    events = accept_version(state, text, weights_hash=weights_hash, restored_version=source)
    for turn in state.pending_turns:
        text = f"Parent version {turn.parent_version} was reverted."
        events += close_turn(state, turn, "voided", "parent_reverted", text)
    return events


def promote_standby(state: State) -> Events:
    turn = next(iter(state.pending_turns), None)
    if turn is None or turn.role == "holder":
        return []
    deadline_ms = state.time_ms + turn.slack_ms if turn.committed_hash else turn.deadline_ms
    return change_role(turn, "holder", deadline_ms)


def pay_due_turns(state: State) -> Events:
    text = "The audit passed, and the challenge window closed without an upheld challenge."
    events = []
    for turn in state.open_turns:
        if turn.audit and state.time_ms >= turn.window_end_ms and not state.list_challenges(turn):
            reward = turn.audit["reward"] + turn.carried_fee
            events += close_turn(state, turn, "paid", "checks_passed", text, reward=reward)
    return events


def void_overdue_turns(state: State) -> Events:
    events = []
    for turn in state.open_turns:
        timeout_ms = turn.terms["gate_timeout_ms"]
        if (
            state.closure
            and state.time_ms >= max(turn.window_end_ms, state.closure[0]) + timeout_ms
        ):
            text = f"The network is closed, and no verdict arrived within {timeout_ms} ms."
            for challenge in state.list_challenges(turn):
                events += close_challenge(challenge, None, text)
            events += close_turn(state, turn, "voided", "network_closed", text)
    return events


def compute_expiry_fee(state: State, turn: Turn) -> Fee:
    held_ms = state.time_ms - turn.role_started_ms - turn.terms["lease_ms"]
    regular_fee = turn.terms["expiry_fee"], "The fee is the price of one turn."
    return _find_standby_fee(turn) or _find_overtime_fee(turn, held_ms) or regular_fee


def compute_withdrawal_fee(state: State, turn: Turn) -> Fee:
    reduced_fee, duration_ms = turn.terms["withdrawal_fee"], turn.terms["turn_duration_ms"]
    if turn.role == "holder" and turn.is_disrupted:
        return reduced_fee, "The fee is reduced because of a network fault."
    held_ms = state.time_ms - turn.role_started_ms
    if turn.submitted_ms is not None:
        held_ms = max(turn.submitted_ms - turn.role_started_ms, duration_ms)
    if fee := _find_standby_fee(turn) or _find_overtime_fee(turn, held_ms):
        return fee
    if (reason := _find_full_price_reason(state, turn)) is None:
        return reduced_fee, "The reduced fee applies."
    amount = max(turn.terms["expiry_fee"] * min(held_ms, duration_ms) // duration_ms, reduced_fee)
    return amount, f"The fee is the price of the chain time used, because {reason}."


def _find_standby_fee(turn: Turn) -> Fee | None:
    standby_ms = turn.role_started_ms - turn.assigned_ms
    if turn.role == "holder":
        return None
    if turn.role == "spot_check":
        return turn.deposit // 2, "The fee is that of a missed spot check."
    if turn.role == "superseded" and 4 * standby_ms < 3 * turn.terms["turn_duration_ms"]:
        return 0, f"No fee applies, because the turn was superseded after {standby_ms} ms."
    return turn.terms["withdrawal_fee"], "The reduced fee applies to a standby."


def _find_overtime_fee(turn: Turn, held_ms: int) -> Fee | None:
    price, duration_ms = turn.terms["expiry_fee"], turn.terms["turn_duration_ms"]
    if (overtime_ms := held_ms - duration_ms - turn.slack_ms // 4) <= 0:
        return None
    amount = min(price + price * overtime_ms // duration_ms, turn.deposit)
    return amount, f"The fee is the price of one turn plus {overtime_ms} ms of overtime."


def _find_full_price_reason(state: State, turn: Turn) -> str | None:
    for other in reversed(state.account_turns[turn.account_id]):
        if other is turn or other.role == "superseded":
            continue
        if other.closed is None or (outcome := other.closed["outcome"]) == "paid":
            return None
        if outcome not in _NO_FAULT_OUTCOMES:
            return f"the account's previous turn {other.turn_id} was {outcome}"
    if turn.submitted_ms is not None:
        return "the account has no accepted turn"
    earlier_turns = (state.turns[index] for index in reversed(range(turn.turn_id - 1)))
    count = sum(
        item.closed["forfeited"] <= item.terms["withdrawal_fee"]
        for item in islice((item for item in earlier_turns if item.role == "holder"), 16)
        if item.closed and item.closed["outcome"] == "abandoned"
    )
    quota_text = f"{count} of the network's last 16 turns had the reduced fee"
    return f"the account has no accepted turn, and {quota_text}" if count >= 2 else None
