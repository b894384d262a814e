"""Detects an old disk that its write counter vouches for, because the replica has run elsewhere.

The process on the other machine became ACTIVE through a committed `Rejoin`, which the old disk
lacks. A candidate or leader has that entry whenever a quorum accepts its log, so it checks each
reply before counting it (journal/bugs/F01-returned-replica.md).
"""

from collections.abc import Iterable
from dataclasses import dataclass

from mirelay.consensus.buffered_log import BufferedLog
from mirelay.consensus.log import HardState
from mirelay.consensus.messages import MAX_BATCH_ENTRIES, NO_PROCESS_NONCE, DiskClaim, Entry, Rejoin

_MAX_SCANNED_BATCHES = 4  # For each reply, so that a long scan does not delay heartbeats.


def list_known_nonces(replica_id: int, log: BufferedLog, hard_state: HardState) -> frozenset[int]:
    """Return `DiskClaim.known_nonces` for a disk that a process has just opened."""
    # The last writer may have crashed before it stored a further `Rejoin` of its own.
    nonces = {hard_state.write_id.boot_nonce} if hard_state.write_id else set()
    index = hard_state.commit_index
    while entries := _read_batch_after(log, index):
        nonces |= list_rejoin_nonces(replica_id, entries)
        index = entries[-1].index
    return frozenset(nonces)


def list_rejoin_nonces(replica_id: int, entries: Iterable[Entry]) -> set[int]:
    rejoins = (entry.payload for entry in entries if isinstance(entry.payload, Rejoin))
    nonces = {rejoin.boot_nonce for rejoin in rejoins if rejoin.replica_id == replica_id}
    return nonces - {NO_PROCESS_NONCE}


@dataclass(slots=True)
class _Scan:
    boot_nonce: int
    index: int
    is_valid: bool | None = None


class ClaimVerifier:
    """Compares the peers' claims with the log of a candidate or leader."""

    def __init__(self, log: BufferedLog) -> None:
        self._log = log
        self._scans: dict[int, _Scan] = {}

    def verify_claim(self, peer_id: int, boot_nonce: int, claim: DiskClaim) -> bool | None:
        """Return whether `claim` is valid, or None if the scan needs further calls."""
        scan = self._scans.get(peer_id)
        if scan is None or scan.boot_nonce != boot_nonce:
            scan = self._scans[peer_id] = _Scan(boot_nonce, claim.commit_index)
            if not self._log.has_entry(claim.commit_index, claim.commit_term):
                scan.is_valid = False
        for _ in range(_MAX_SCANNED_BATCHES):
            if scan.is_valid is not None:
                break
            if not (entries := _read_batch_after(self._log, scan.index)):
                scan.is_valid = True
            elif list_rejoin_nonces(peer_id, entries) - claim.known_nonces:
                scan.is_valid = False
            else:
                scan.index = entries[-1].index
        return scan.is_valid

    def get_refuted_nonce(self, peer_id: int) -> int | None:
        scan = self._scans.get(peer_id)
        return scan.boot_nonce if scan and scan.is_valid is False else None

    def discard_results(self) -> None:
        """Call it when another leader may change the log. Own entries are newer than any claim."""
        self._scans.clear()


def _read_batch_after(log: BufferedLog, index: int) -> list[Entry]:
    if index >= log.last_index:
        return []
    return log.get_entries(index + 1, min(index + MAX_BATCH_ENTRIES, log.last_index) + 1)
