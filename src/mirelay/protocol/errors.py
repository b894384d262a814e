"""Stable error codes. A refusal changes no balance, ticket or turn."""

from enum import StrEnum

import msgspec


class ErrorCode(StrEnum):
    """The wire value of each code, with its HTTP status."""

    http_status: int

    def __new__(cls, value: str, http_status: int = 409) -> "ErrorCode":
        member = str.__new__(cls, value)
        member._value_ = value
        member.http_status = http_status
        return member

    MALFORMED_REQUEST = "malformed_request", 400
    UNSUPPORTED_VERSION = "unsupported_version", 400
    HASH_MISMATCH = "hash_mismatch", 400
    INVALID_SIGNATURE = "invalid_signature", 401
    UNAUTHORIZED = "unauthorized", 403
    ACCOUNT_EXCLUDED = "account_excluded", 403
    NOT_FOUND = "not_found", 404
    UNKNOWN_ACCOUNT = "unknown_account", 404
    METHOD_NOT_ALLOWED = "method_not_allowed", 405
    REQUEST_TIMEOUT = "request_timeout", 408
    MEMBER_REPLACED = "member_replaced", 410
    LENGTH_REQUIRED = "length_required", 411
    REQUEST_TOO_LARGE = "request_too_large", 413
    INVALID_RANGE = "invalid_range", 416
    RATE_LIMITED = "rate_limited", 429

    REQUEST_REPLAYED = "request_replayed"
    STALE_SEQUENCE = "stale_sequence"
    ACCOUNT_IN_USE = "account_in_use"
    VOUCHER_REDEEMED = "voucher_redeemed"
    INSUFFICIENT_FUNDS = "insufficient_funds"
    ALREADY_QUEUED = "already_queued"
    NOT_QUEUED = "not_queued"
    TURN_CLOSED = "turn_closed"
    STALE_PARENT = "stale_parent"
    SLOT_UNAVAILABLE = "slot_unavailable"
    DEADLINE_PASSED = "deadline_passed"  # Only in entries of retired rules.
    WINDOW_CLOSED = "window_closed"
    SEGMENT_MISSING = "segment_missing"
    SECRET_OUTDATED = "secret_outdated"
    CLIENT_OUTDATED = "client_outdated"
    DEPOSIT_NOT_AGREED = "deposit_not_agreed"
    NETWORK_CLOSED = "network_closed"
    PAYOUTS_HELD = "payouts_held"  # Only in entries of retired rules.
    HISTORY_DIVERGED = "history_diverged"
    STATE_CONFLICT = "state_conflict"

    NOT_LEADER = "not_leader", 503
    REPLICA_RECOVERING = "replica_recovering", 503
    REPLICA_BEHIND = "replica_behind", 503
    OUTCOME_UNKNOWN = "outcome_unknown", 503
    STORAGE_UNAVAILABLE = "storage_unavailable", 503
    OVERLOADED = "overloaded", 503

    @property
    def is_retryable(self) -> bool:
        """Whether the same request may succeed later or on another replica."""
        return self.http_status in (408, 429, 503)


class ErrorBody(msgspec.Struct, frozen=True, omit_defaults=True):
    """The JSON body of every error response."""

    code: ErrorCode
    message: str
    leader_id: int | None = None  # With `not_leader`, when a leader is known.
    # With `request_replayed`: the entry that applied it. With `storage_unavailable` for a blob:
    # the entries through it no longer need the blob. With `state_conflict`: the lowest index that
    # the checkpoint of a signed request may have.
    ledger_index: int | None = None


class RequestError(Exception):
    """A refusal, raised by the server that issues it and by the client that receives it."""

    def __init__(
        self,
        code: ErrorCode,
        message: str,
        *,
        leader_id: int | None = None,
        ledger_index: int | None = None,
    ) -> None:
        super().__init__(f"{message} [{code}]")
        self.code = code
        self.body = ErrorBody(code, message, leader_id, ledger_index)

    @classmethod
    def from_body(cls, body: ErrorBody) -> "RequestError":
        return cls(
            body.code, body.message, leader_id=body.leader_id, ledger_index=body.ledger_index
        )
