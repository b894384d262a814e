"""The blobs that the operator and its validators upload before a request names them."""

from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import NO_TURN_ID
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.steering import MAX_METRIC_BYTES
from mirelay.protocol.types import BlobReference
from mirelay.scheduling.clock import LedgerClock
from mirelay.scheduling.leases import get_partial_name

_RESERVATION_MS = 120_000  # After the last chunk.


class OperatorUploads:
    def __init__(self, state: LedgerState, clock: LedgerClock) -> None:
        self._state = state
        self._clock = clock
        self._expiry_times_ms: dict[BlobReference, int] = {}

    @property
    def reserved_hashes(self) -> set[str]:
        hashes = {blob.hash for blob in self._list_reserved_blobs()}
        return hashes | {get_partial_name(NO_TURN_ID, blob_hash) for blob_hash in hashes}

    def reserve_upload(self, signer: str, blob: BlobReference) -> None:
        max_bytes = max(MAX_METRIC_BYTES, self._state.genesis.weights.size_bytes)
        if blob.size_bytes > max_bytes:
            raise RequestError(
                ErrorCode.REQUEST_TOO_LARGE,
                f"The blob of {signer} has {blob.size_bytes} bytes, and the limit is {max_bytes}.",
            )
        self._expiry_times_ms[blob] = self._clock.time_ms + _RESERVATION_MS

    def list_blobs(self) -> list[BlobReference]:
        """Return those that no committed request names yet."""
        public_hashes = self._state.public_blob_hashes
        return [blob for blob in self._list_reserved_blobs() if blob.hash not in public_hashes]

    def _list_reserved_blobs(self) -> list[BlobReference]:
        items, time_ms = self._expiry_times_ms.items(), self._clock.time_ms
        self._expiry_times_ms = {
            blob: expiry_ms for blob, expiry_ms in items if time_ms < expiry_ms
        }
        return list(self._expiry_times_ms)
