"""Refuses what a stranger may have copied from ledger entries that were lost since.

The ledger's rules cannot do that, because they must accept every entry of an earlier release
(journal/bugs/F21-replay-after-restore.md, journal/bugs/F22-keyless-vouchers.md).
"""

import msgspec

from mirelay.ledger.decisions import decide_command
from mirelay.ledger.state import LedgerState
from mirelay.protocol import commands
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SignedMessage

# Each names its account, its segments or its subject by hash, and the ledger accepts one of them.
_ReplayableRequest = commands.RedeemVoucher | commands.SubmitTurn | commands.ValidatorRequest


def refuse_lost_request(
    state: LedgerState, message: SignedMessage, request: commands.Request
) -> None:
    """Only a leader may call this, because a follower's `state` can lack the last cold start."""
    if state.rules_version == 1:
        raise RequestError(
            ErrorCode.REPLICA_RECOVERING,
            "The upgrade from rules_version=1, which can record a restore, is not committed yet.",
        )
    if not state.cold_start_index or message.compute_id() in state.receipts:
        return
    if isinstance(request, commands.RedeemVoucher) and state.are_keyless_vouchers_suspended:
        _refuse_keyless_voucher(state, message, request)
    if not isinstance(request, _ReplayableRequest):
        if state.min_checkpoint_index is None:
            raise RequestError(
                ErrorCode.REPLICA_RECOVERING,
                f"The cold start at index {state.cold_start_index} has no committed nonce yet.",
            )
        _require_recent_checkpoint(state.min_checkpoint_index, message, request)


def _require_recent_checkpoint(
    min_index: int, message: SignedMessage, request: commands.Request
) -> None:
    if message.checkpoint is msgspec.UNSET:
        # Tickets are also signed offline, and give no turn without the account's signed polls.
        is_admissible = isinstance(request, commands.JoinQueue)
    else:
        checkpoint = LedgerPosition.parse_text(message.checkpoint)
        is_admissible = checkpoint.ledger_hash is not None and checkpoint.ledger_index >= min_index
    if not is_admissible:
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            f"The ledger may have lost entries before index {min_index}, and this request may be "
            "a copy from one of them. Sign it again, with a checkpoint at or after that index.",
            ledger_index=min_index,
        )


def _refuse_keyless_voucher(
    state: LedgerState, message: SignedMessage, request: commands.RedeemVoucher
) -> None:
    voucher = commands.VOUCHER_DECODER.decode(request.voucher.payload)
    if voucher.redemption_key is None:
        decide_command(state, message)  # A forged or redeemed voucher keeps its own refusal.
        options = f"--serial {voucher.serial}{' --sponsored' if voucher.is_sponsored else ''}"
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            "This voucher of release 0.1.0 has no key, and the ledger may have lost an entry that "
            "published it. Ask the operator who gave it to you for a new one, from "
            f"`mirelay network voucher {voucher.amount} {options}`.",
        )
