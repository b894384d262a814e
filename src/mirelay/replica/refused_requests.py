"""Keeps a delayed copy of a refused request from applying, without a ledger entry for the refusal.

Each copy of a request that was refused at ledger index N has a signed checkpoint of at most N, and
the refusal follows from the state at N. So the request may apply only with a later checkpoint,
which only its signer can add (journal/bugs/F907-copy-of-refused-request.md).
"""

from collections import OrderedDict
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from mirelay.ledger.state import LedgerState
from mirelay.protocol.checkpoints import LedgerPosition
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.signing import SignedMessage
from mirelay.replica.log_entries import decode_operation

MAX_REFUSAL_COUNT = 65_536
# A redemption's refusal is permanent, and every other request of an account names its open turn.
_ACCOUNT_REQUEST_TYPES = {"withdraw_credits", "open_challenge", "join_queue", "leave_queue"}


def _is_guarded(state: LedgerState, message: SignedMessage) -> bool:
    return (
        message.signer == state.genesis.operator_key
        or decode_operation(message.payload).type in _ACCOUNT_REQUEST_TYPES
    )


def require_signed_checkpoint(state: LedgerState, message: SignedMessage) -> None:
    """Without one, a later leader could not tell a new request from the copy of a refused one.

    Requests for a ticket are exempt: they move no credits, and are also signed offline.
    """
    if (
        message.checkpoint is msgspec.UNSET
        and _is_guarded(state, message)
        and decode_operation(message.payload).type not in ("join_queue", "leave_queue")
    ):
        raise RequestError(
            ErrorCode.STATE_CONFLICT,
            "This request has no checkpoint. Sign it again, with the checkpoint of this response.",
            ledger_index=state.index,
        )


class RefusedRequests:
    """The refusals of one leader. An earlier one may have refused anything up to `last_index`."""

    def __init__(self, state: LedgerState, last_index: int) -> None:
        self._state = state
        self._refusal_indexes: OrderedDict[str, int] = OrderedDict()  # By request id.
        self._max_forgotten_index = last_index
        self._operator_errors: dict[str, ErrorBody] = {}  # By request id.

    @contextmanager
    def guard_check(self, message: SignedMessage) -> Iterator[None]:
        """Record a refusal that the block raises. Otherwise refuse an outdated `message`."""
        is_guarded = _is_guarded(self._state, message)
        try:
            yield
        except RequestError:
            if is_guarded:
                self._record_refusal(message.compute_id())
            raise
        if is_guarded:
            self._require_later_checkpoint(message)

    @contextmanager
    def guard_leader_check(self, message: SignedMessage) -> Iterator[None]:
        """Repeat each refusal of the operator that the block has raised in this term.

        Its cause can end at the same ledger index, so no checkpoint would distinguish a copy.
        """
        if self._operator_errors and (body := self._operator_errors.get(message.compute_id())):
            raise RequestError.from_body(body)
        try:
            yield
        except RequestError as error:
            if message.signer == self._state.genesis.operator_key:
                self._operator_errors[message.compute_id()] = error.body
            raise

    def _record_refusal(self, request_id: str) -> None:
        self._refusal_indexes[request_id] = self._state.index
        self._refusal_indexes.move_to_end(request_id)
        if len(self._refusal_indexes) > MAX_REFUSAL_COUNT:
            _, index = self._refusal_indexes.popitem(last=False)
            self._max_forgotten_index = max(self._max_forgotten_index, index)

    def _require_later_checkpoint(self, message: SignedMessage) -> None:
        signed_index, refusal_index = 0, self._refusal_indexes.get(message.compute_id(), -1)
        if message.checkpoint is not msgspec.UNSET:
            signed_index = LedgerPosition.parse_text(message.checkpoint).ledger_index
            refusal_index = max(refusal_index, self._max_forgotten_index)
        # The current state has just admitted the request, so no leader has refused it there.
        if signed_index < (min_index := min(refusal_index + 1, self._state.index)):
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"This request may be a copy of one that was refused before index {min_index}. "
                "Sign it again, with a checkpoint at or after that index.",
                ledger_index=min_index,
            )
