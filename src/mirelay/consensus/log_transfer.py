"""Appends committed entries from any peer to a log that no node uses (journal/state-transfer.md).

The result is the log that `AppendRequest`s would have produced, so the disk keeps its vote and
its write counter.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from mirelay.consensus.disk_claims import list_rejoin_nonces
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.messages import Entry


def create_transfer_write(
    replica_id: int,
    hard_state: HardState,
    entries: Sequence[Entry],
    final_index: int,
    clear_counter: Callable[[], None],
) -> LogWrite:
    """`entries` directly follow the log. The transfer's last entry has `final_index`."""
    writer_nonces = {hard_state.write_id.boot_nonce} if hard_state.write_id else set()
    if list_rejoin_nonces(replica_id, entries) - writer_nonces:
        clear_counter()  # The replica has run on another disk, which a `DiskClaim` would now hide.
    if entries[-1].term > hard_state.term:
        hard_state = replace(hard_state, term=entries[-1].term, voted_for=None)
    release_index = max(hard_state.release_index, final_index)
    hard_state = replace(hard_state, commit_index=entries[-1].index, release_index=release_index)
    return LogWrite(hard_state, tuple(entries))
