"""The fees that an abandoned turn may forfeit, derived without the ledger's own code."""

from collections.abc import Mapping


def compute_standby_penalty(parameters: Mapping[str, int], role: str, standby_ms: int) -> int:
    """For the other roles. `standby_ms` runs from assignment to the start of `role`."""
    if role == "spot_check":
        return parameters["deposit"] // 2
    if role == "superseded" and standby_ms < 0.75 * parameters["turn_duration_ms"]:
        return 0
    return parameters["withdrawal_fee"]


def list_abandonment_fees(
    parameters: Mapping[str, int],
    reason_code: str,
    held_ms: int,
    *,
    is_disrupted: bool,
    is_promoted: bool,
) -> list[int]:
    """`held_ms` runs from the start of the holder's role to the submission or the closing."""
    reduced_fee, turn_price = parameters["withdrawal_fee"], parameters["expiry_fee"]
    turn_ms = parameters["turn_duration_ms"]
    if is_disrupted:
        return [] if reason_code == "lease_expired" else [reduced_fee]
    if reason_code == "lease_expired":
        held_ms -= parameters["lease_ms"]
        if is_promoted and held_ms <= parameters["lease_ms"] // 4:
            return [reduced_fee]
    overtime_ms = held_ms - turn_ms - (parameters["turn_timeout_ms"] - turn_ms) // 4
    if overtime_ms > 0:
        return [min(turn_price + turn_price * overtime_ms // turn_ms, parameters["deposit"])]
    if reason_code == "lease_expired":
        return [turn_price]
    used_ms = turn_ms if reason_code == "inconclusive" else min(held_ms, turn_ms)
    return [reduced_fee, max(reduced_fee, turn_price * used_ms // turn_ms)]
