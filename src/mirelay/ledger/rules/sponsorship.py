"""The limits of the public voucher (journal/join-link.md)."""

from mirelay.ledger.rules.eligibility import require_open_network
from mirelay.ledger.state import LedgerState
from mirelay.protocol.commands import VOUCHER_DECODER
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.types import decode_json

_HOUR_MS = 3_600_000


def count_remaining_deposits(state: LedgerState) -> int:
    if (sponsorship := state.enrollment.sponsorship) is None or state.closure is not None:
        return 0
    serial = decode_json(sponsorship.voucher.payload, VOUCHER_DECODER).serial
    return max(sponsorship.max_count - state.sponsored_counts.get(serial, 0), 0)


def compute_next_redemption_ms(state: LedgerState) -> int:
    sponsorship, times_ms = state.enrollment.sponsorship, state.sponsored_times_ms
    if sponsorship is None or len(times_ms) < sponsorship.max_hourly_count:
        return 0
    return times_ms[-sponsorship.max_hourly_count] + _HOUR_MS


def require_sponsorship(state: LedgerState, account_id: str, voucher: SignedMessage) -> None:
    require_open_network(state)
    sponsorship = state.enrollment.sponsorship
    if sponsorship is None or sponsorship.voucher != voucher or not count_remaining_deposits(state):
        raise RequestError(
            ErrorCode.VOUCHER_REDEEMED,
            "The sponsored deposits are used up or revoked. Ask the operator for a voucher.",
        )
    if account_id in state.account_turn_ids:
        raise RequestError(ErrorCode.VOUCHER_REDEEMED, f"Account {account_id} is not new.")
    if (wait_ms := compute_next_redemption_ms(state) - state.time_ms) > 0:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The operator sponsors {sponsorship.max_hourly_count} deposits an hour. The next one "
            f"is available within {-(-wait_ms // 60_000)} minutes. Join again then.",
        )
