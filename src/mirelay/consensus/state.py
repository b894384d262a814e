"""The state that a node shares with its follower, candidate and leader roles."""

from collections.abc import Sequence
from dataclasses import dataclass

from mirelay.consensus.buffered_log import BufferedLog
from mirelay.consensus.configuration import ConfigurationHistory
from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.log import LogLoss, Vote
from mirelay.consensus.messages import Entry, NonceVector, Rejoin, Request


@dataclass(slots=True, kw_only=True)
class NodeState:
    replica_id: int
    boot_nonce: int
    nonce_vector: NonceVector
    log: BufferedLog
    configurations: ConfigurationHistory
    term: int
    voted_for: Vote | None
    commit_index: int
    is_active: bool
    now_ms: int
    is_loss_declared: bool = False  # As in `VoteReply`. False once this process has recovered.
    acknowledgment_limit: int | None = None
    # Whether no peer could supply the blobs of entry `acknowledgment_limit + 1`.
    is_repair_failing: bool = False
    # The index of the first `Rejoin` entry of this process in `log`.
    rejoin_index: int | None = None
    has_reissued_keys: bool = False  # Whether the operator has prepared a disaster recovery.
    release_index: int = 0  # As in `HardState`.
    log_loss: LogLoss | None = None  # None once this process has recovered.

    @property
    def replica_count(self) -> int:
        """The number of voters."""
        return len(self.configurations.newest.voter_ids)

    @property
    def is_voter(self) -> bool:
        return self.replica_id in self.configurations.newest.voter_ids

    @property
    def peer_ids(self) -> list[int]:
        """The other voters."""
        return [item for item in self.configurations.newest.voter_ids if item != self.replica_id]

    @property
    def follower_ids(self) -> list[int]:
        """The replicas to which a leader sends its log."""
        learner_id = self.configurations.newest.learner_id
        return self.peer_ids if learner_id is None else [*self.peer_ids, learner_id]

    @property
    def is_limited(self) -> bool:
        """Whether the log has entries that this replica must not acknowledge."""
        limit = self.acknowledgment_limit
        return limit is not None and limit < self.log.last_index

    @property
    def can_vote(self) -> bool:
        """A limited replica votes only if no peer can repair it, and never as an ACTIVE one."""
        return not self.is_limited or self.is_repair_failing

    @property
    def known_commit_index(self) -> int:
        """The highest index that is known to be committed, even if the log has lost its entry."""
        return max(self.commit_index, self.log_loss.commit_index if self.log_loss else 0)

    @property
    def acknowledged_index(self) -> int:
        """The highest index for which this replica may count toward a commit."""
        if self.acknowledgment_limit is None:
            return self.log.durable_index
        return min(self.log.durable_index, self.acknowledgment_limit)

    @property
    def has_recovered(self) -> bool:
        """Whether the log is committed and durable through this process's `Rejoin` entry."""
        return (
            self.rejoin_index is not None
            and self.rejoin_index <= min(self.commit_index, self.log.durable_index)
            and not self.is_limited
        )

    @property
    def lacks_known_commits(self) -> bool:
        loss, log = self.log_loss, self.log
        return loss is not None and loss.has_commits_after(log.last_term, log.last_index)

    def has_lost_entries_after(self, index: int) -> bool:
        return self.log_loss is not None and self.log_loss.has_entries_after(index)

    def is_log_electable(self, last_term: int, last_index: int) -> bool:
        """Whether this replica may vote for a log with this last entry."""
        if self.log_loss and self.log_loss.has_commits_after(last_term, last_index):
            return False
        own_index = self.log.last_index
        if self.is_limited and (self.acknowledgment_limit or 0) >= self.known_commit_index:
            own_index = self.commit_index  # Lets a leader replace the entry that lacks its blobs.
        return (last_term, last_index) >= (self.log.get_term(own_index), own_index)

    def record_nonce(self, replica_id: int, boot_nonce: int) -> None:
        self.nonce_vector += (None,) * (replica_id + 1 - len(self.nonce_vector))
        if self.nonce_vector[replica_id] != boot_nonce:
            self.nonce_vector = (
                *self.nonce_vector[:replica_id],
                boot_nonce,
                *self.nonce_vector[replica_id + 1 :],
            )

    def get_reply_nonce_vector(self, request: Request) -> NonceVector | None:
        """Return the nonce vector of `request` if it was built after this process started."""
        vector = request.nonce_vector
        is_named = self.replica_id < len(vector) and vector[self.replica_id] == self.boot_nonce
        return vector if is_named else None

    def store_entries(self, entries: Sequence[Entry]) -> None:
        """Replace all entries from `entries[0].index` on."""
        first_index = entries[0].index
        if first_index <= self.commit_index:
            raise HistoryConflictError(
                f"entry {first_index} of term {entries[0].term} conflicts with the log, "
                f"which is committed through index {self.commit_index}"
            )
        if self._was_absent_from_cold_start(entries[0]):
            raise HistoryConflictError(
                f"entry {first_index} of term {entries[0].term} is a cold start without this log, "
                f"whose entries through index {self.log.last_index} may be committed"
            )
        self.log.replace_suffix(entries)
        self.configurations.record_entries(entries)
        if self.rejoin_index is None or self.rejoin_index >= first_index:
            rejoins = [Rejoin(self.replica_id, self.boot_nonce, flag) for flag in (False, True)]
            indexes = (entry.index for entry in entries if entry.payload in rejoins)
            self.rejoin_index = next(indexes, None)

    def _was_absent_from_cold_start(self, entry: Entry) -> bool:
        """Whether `entry` follows a unanimous election in which this log would have been newer.

        The log has the entry's predecessor. A limited replica can vote without its last entries.
        Dropping only `Rejoin` entries loses nothing. Without a disaster recovery, the election had
        every committed entry, so an old disk must catch up.
        """
        return (
            (self.is_loss_declared or self.has_reissued_keys)
            and self.log_loss is None  # A damaged log can end in a stale page.
            and isinstance(entry.payload, Rejoin)
            and entry.payload.is_cold_start
            and entry.term > self.log.last_term
            and not self.is_limited
            and any(
                isinstance(self.log.get_entries(index, index + 1)[0].payload, bytes)
                for index in range(entry.index, self.log.last_index + 1)
            )
        )
