"""Raft without I/O, with pre-vote, check-quorum and recovery from old or empty disks.

The host supplies time, messages and storage. After each call that changes the node, it starts the
write from `take_write`, updates its `WriteCounter`, and sends the result of `take_messages`.
"""

import random
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from mirelay.consensus.buffered_log import BufferedLog
from mirelay.consensus.commit_timer import CommitTimer
from mirelay.consensus.configuration import Configuration, ConfigurationHistory
from mirelay.consensus.disk_claims import ClaimVerifier, list_known_nonces, list_rejoin_nonces
from mirelay.consensus.election import Election
from mirelay.consensus.election_timeout import ElectionTimeout
from mirelay.consensus.errors import InvalidMessageError, InvariantError, NotLeaderError
from mirelay.consensus.follower import Follower
from mirelay.consensus.leader import Leader, Transfer
from mirelay.consensus.log import (
    HardState,
    LogLoss,
    LogReader,
    LogWrite,
    Vote,
    WriteId,
    check_payload_size,
)
from mirelay.consensus.messages import (
    MAX_BATCH_ENTRIES,
    AppendReply,
    AppendRequest,
    DiskClaim,
    Entry,
    RaftMessage,
    TermNotice,
    TransferRequest,
    VoteReply,
    VoteRequest,
)
from mirelay.consensus.peer_clocks import PeerClocks
from mirelay.consensus.state import NodeState
from mirelay.protocol.network import MAX_MEMBER_INDEX

# In election timeouts. A transfer takes two round trips, and each can approach one timeout.
_TRANSFER_TIMEOUT_FACTOR = 3


@dataclass(frozen=True, slots=True)
class RaftConfig:
    """Each election timeout is drawn from [election_timeout_ms, 2 * election_timeout_ms).

    `ElectionTimeout` raises that range for a replica whose campaign has long round trips.
    """

    replica_id: int
    replica_count: int  # Of the ids so far. All of them vote, unless the log has a configuration.
    heartbeat_interval_ms: int = 100
    election_timeout_ms: int = 700

    def __post_init__(self) -> None:
        for name, value, minimum, maximum in (
            ("replica_count", self.replica_count, 1, MAX_MEMBER_INDEX + 1),
            ("replica_id", self.replica_id, 0, self.replica_count - 1),
            ("heartbeat_interval_ms", self.heartbeat_interval_ms, 1, self.election_timeout_ms // 2),
        ):
            if not minimum <= value <= maximum:
                raise ValueError(f"{name} is {value}, expected {minimum} to {maximum}")


class RaftNode:
    """One replica process. It is not thread-safe.

    `boot_nonce` is a fresh random unsigned 64-bit integer. Unless `is_disk_trusted`, the node is
    RECOVERING until its own `Rejoin` entry is committed. A trusted node also becomes RECOVERING if
    the replica turns out to have run on another disk. If most logs are empty or damaged, an
    election needs a log that `is_restored` from a backup, or whose `log_loss` is accepted.
    `now_ms` is the monotonic clock `clock_id`, and `get_wall_time_ms` returns the Unix time.
    `configurations` has recorded every entry of `log`.
    """

    def __init__(
        self,
        config: RaftConfig,
        log: LogReader,
        hard_state: HardState,
        *,
        boot_nonce: int,
        is_disk_trusted: bool,
        random: random.Random,
        now_ms: int,
        clock_id: int | None = None,
        is_restored: bool = False,
        has_reissued_keys: bool = False,
        log_loss: LogLoss | None = None,
        configurations: ConfigurationHistory | None = None,
        get_wall_time_ms: Callable[[], int] = lambda: 0,
    ) -> None:
        if not 0 <= boot_nonce < 1 << 64:
            raise ValueError(f"boot_nonce is {boot_nonce}, expected an unsigned 64-bit integer")
        # While the host sets it, a RECOVERING node stays so although its log has recovered.
        self.is_activation_deferred = False
        # While the host sets it, this node votes and follows, but does not campaign.
        self.is_campaign_disabled = False
        self.peer_clocks = PeerClocks(boot_nonce if clock_id is None else clock_id)
        self._config = config
        self._get_wall_time_ms = get_wall_time_ms
        self._random = random
        self._state = NodeState(
            replica_id=config.replica_id,
            boot_nonce=boot_nonce,
            nonce_vector=(None,) * config.replica_count,
            log=BufferedLog(log),
            configurations=configurations
            or ConfigurationHistory(Configuration(0, tuple(range(config.replica_count)))),
            term=hard_state.term,
            voted_for=hard_state.voted_for,
            commit_index=hard_state.commit_index,
            is_active=is_disk_trusted,
            is_loss_declared=is_restored or (log_loss is not None and log_loss.is_accepted),
            has_reissued_keys=has_reissued_keys,
            now_ms=now_ms,
            release_index=max(hard_state.release_index, log.get_last_index() if log_loss else 0),
            log_loss=log_loss,
        )
        self._state.record_nonce(config.replica_id, boot_nonce)
        # As in `DiskClaim`. None unless only the write counter vouches for the disk.
        self._known_nonces: frozenset[int] | None = None
        if is_disk_trusted:
            self._known_nonces = list_known_nonces(config.replica_id, self._state.log, hard_state)
        self._claim_verifier = ClaimVerifier(self._state.log)
        self._commit_timer = CommitTimer(config.replica_count)
        self._election_timeout = ElectionTimeout(config.election_timeout_ms)
        self._fetched_bytes = 0
        # A leader's commit index at its last two samples, which are one election timeout apart.
        self._commit_samples = (0, 0)
        self._commit_sample_ms = now_ms
        self._durable_state = hard_state
        self._outstanding_write: LogWrite | None = None
        self._write_count = 0
        self._follower: Follower | None = None
        self._election: Election | None = None
        # This term's round of votes after its timeout. Voters with slow disks can still decide it.
        self._overdue_election: Election | None = None
        self._leader: Leader | None = None
        self._leader_id: int | None = None
        self._deferred_term: int | None = None
        self._outbox: list[RaftMessage] = []
        self._held_vote: VoteReply | None = None
        # A single replica has no leader to wait for.
        self._election_deadline_ms = now_ms
        if self.peer_ids:
            self._reset_election_timer()

    @property
    def replica_id(self) -> int:
        return self._state.replica_id

    @property
    def peer_ids(self) -> list[int]:
        """The other voters."""
        return self._state.peer_ids

    @property
    def configuration(self) -> Configuration:
        """The newest one in the log, committed or not."""
        return self._state.configurations.newest

    def get_configuration(self, index: int) -> Configuration:
        """Return the one in effect after entry `index`."""
        return self._state.configurations.get_configuration(index)

    @property
    def can_change_configuration(self) -> bool:
        """A commit in this term overrules any change of an earlier leader that this log lacks."""
        return self.is_ready_leader and self.configuration.index <= self.commit_index

    @property
    def commit_index(self) -> int:
        return self._state.commit_index

    @property
    def durable_index(self) -> int:
        return self._state.log.durable_index

    @property
    def last_index(self) -> int:
        return self._state.log.last_index

    @property
    def term(self) -> int:
        return self._state.term

    @property
    def boot_nonce(self) -> int:
        return self._state.boot_nonce

    @property
    def leader_id(self) -> int | None:
        return self._leader_id

    @property
    def is_leader(self) -> bool:
        return self._leader is not None

    @property
    def is_active(self) -> bool:
        return self._state.is_active

    @property
    def committed_rejoin_index(self) -> int | None:
        """The index of this process's `Rejoin` entry, once the log has recovered through it."""
        return self._state.rejoin_index if self._state.has_recovered else None

    @property
    def is_ready_leader(self) -> bool:
        """Whether this node is an ACTIVE leader that has committed an entry of its term."""
        leader = self._leader
        return leader is not None and self.is_active and self.commit_index >= leader.first_index

    @property
    def is_transferring(self) -> bool:
        return self._leader is not None and self._leader.transfer is not None

    @property
    def has_outstanding_write(self) -> bool:
        return self._outstanding_write is not None

    @property
    def quorum_contact_ms(self) -> int:
        """The send time of the newest request that a quorum answered in this term.

        It is 0 unless this node is the leader.
        """
        return self._leader.quorum_contact_ms if self._leader else 0

    @property
    def durable_hard_state(self) -> HardState:
        """The hard state of the last completed write, or the initial one."""
        return self._durable_state

    @property
    def log_loss(self) -> LogLoss | None:
        return self._state.log_loss

    def may_lack_release(self, index: int) -> bool:
        """Whether entry `index` is committed, and the log may end before its blobs' release."""
        return index <= min(self._state.release_index, self._state.known_commit_index)

    def raise_release_index(self, index: int) -> None:
        """Declare that entries through `index` enter the log without their released blobs."""
        self._state.release_index = max(self._state.release_index, index)

    def get_entries(self, start_index: int, stop_index: int) -> list[Entry]:
        """Return a prefix of [start_index, stop_index), which is empty only if the range is."""
        stop_index = min(stop_index, start_index + MAX_BATCH_ENTRIES)
        return self._state.log.get_entries(start_index, stop_index)

    def has_acknowledgment(self, peer_id: int, index: int) -> bool:
        """Whether this node leads, and `peer_id` is ACTIVE and acknowledges `index`."""
        return self._leader is not None and self._leader.has_acknowledgment(peer_id, index)

    def is_follower_current(self, peer_id: int) -> bool:
        """Whether this node leads, and `peer_id` is ACTIVE, answers, and has the recent commits."""
        reply = self._leader.find_reply(peer_id) if self._leader else None
        return (
            reply is not None
            and self._state.now_ms - reply.request_sent_ms < self._election_timeout.timeout_ms
            and self.has_acknowledgment(peer_id, self._commit_samples[0])
        )

    def tick(self, now_ms: int) -> None:
        self._state.now_ms = max(self._state.now_ms, now_ms)
        if self._leader:
            if self._leader.transfer and now_ms >= self._leader.transfer.deadline_ms:
                self._leader.transfer = None
            if now_ms - self._commit_sample_ms >= self._election_timeout.timeout_ms:
                self._commit_samples = (self._commit_samples[1], self.commit_index)
                self._commit_sample_ms = now_ms
            self._check_quorum(self._leader)
            self._check_commits()
        elif now_ms >= self._election_deadline_ms and self._is_vote_durable:
            self._suspend_campaign()
            has_usable_log = self.last_index > 0 and not self._state.lacks_known_commits
            if has_usable_log and self._state.is_voter and not self.is_campaign_disabled:
                self._start_election(is_pre_vote=True)
        self._apply_transitions()

    def receive(self, message: RaftMessage, now_ms: int) -> None:
        """Process a peer's message. Loss, duplication and reordering are tolerated."""
        state = self._state
        self._check_message(message)
        state.now_ms = max(state.now_ms, now_ms)
        self.peer_clocks.check_clocks(message.source, message.clocks, state.now_ms)
        state.record_nonce(message.source, message.boot_nonce)
        self._election_timeout.record_message(message, state.now_ms)
        if message.term > state.term:
            if self._leader or self._election:
                self._become_follower()
            self._enter_term(message.term)
        if isinstance(message, AppendRequest):
            self._handle_append_request(message)
        elif isinstance(message, VoteRequest):
            self._handle_vote_request(message)
        elif isinstance(message, TransferRequest):
            self._handle_transfer_request(message)
        elif not isinstance(message, TermNotice):
            self._handle_reply(message)
        self._apply_transitions()

    def propose(self, payload: bytes) -> int:
        """Append `payload` and return its index. A later leader may replace it before a commit."""
        check_payload_size(payload)
        if self._leader is None:
            raise NotLeaderError(
                f"replica {self._config.replica_id} is not the leader of term {self.term}"
            )
        previous, entry = self.configuration, Entry(self.last_index + 1, self.term, payload)
        if (configuration := self._state.configurations.read_entry(previous, entry)) != previous:
            self._check_configuration(configuration)
        index = self._leader.append_entry(payload)
        if configuration != previous:
            self._leader.update_followers()
            self._commit_timer.set_replica_count(self._state.replica_count)
        if self._state.is_limited:
            self._become_follower()
        return index

    def _check_configuration(self, configuration: Configuration) -> None:
        changed_ids = set(configuration.voter_ids) ^ set(self.configuration.voter_ids)
        if (
            not self.can_change_configuration
            or len(changed_ids) > 1
            or self.replica_id in changed_ids
        ):
            raise InvariantError(
                f"leader {self.replica_id} with commit index {self.commit_index} cannot change "
                f"{self.configuration} to {configuration}"
            )

    def relinquish_leadership(self) -> None:
        """Stop leading, and campaign only after every other replica has had its chance."""
        if self._leader and self.peer_ids:
            self._become_follower()
            self._election_deadline_ms += 2 * self._election_timeout.silence_timeout_ms

    def transfer_leadership(self, successor_id: int) -> None:
        """Let `successor_id` campaign once it stores the whole log, or give up after a timeout.

        A proposal while `is_transferring` is safe, but can make the transfer fail.
        """
        if successor_id not in self.peer_ids:
            raise ValueError(f"successor_id is {successor_id}, expected one of {self.peer_ids}")
        if self._leader:
            now_ms = self._state.now_ms
            timeout_ms = _TRANSFER_TIMEOUT_FACTOR * self._config.election_timeout_ms
            self._leader.transfer = Transfer(successor_id, now_ms + timeout_ms, now_ms)

    def set_acknowledgment_limit(self, index: int | None) -> None:
        """Declare that the blobs of entry `index + 1` are missing, or with None that none are.

        While the limit is below `last_index`, the node only follows: it does not vote, campaign,
        lead or become ACTIVE, and it counts toward commits only through `index`.
        """
        if index is not None and index < 0:
            raise ValueError(f"acknowledgment limit is {index}, expected at least 0")
        self._state.is_repair_failing &= index == self._state.acknowledgment_limit
        self._state.acknowledgment_limit = index
        self._apply_transitions()

    def record_failed_repair(self) -> None:
        """Declare that no peer could supply the blobs of the entry after the limit.

        If that entry is uncommitted, the node votes like an old disk that ends at `commit_index`.
        Otherwise it votes with its whole log.
        Such a vote counts only in a unanimous quorum, whose intact majority protects all commits.
        """
        self._state.is_repair_failing = True

    def record_fetched_bytes(self, byte_count: int) -> None:
        """Report a received part of a blob. A leader stays while its followers make progress."""
        self._fetched_bytes += byte_count

    def set_commit_allowance(self, allowance_ms: int) -> None:
        """Extend the commit timeout by the time that hashing and syncing blobs may take."""
        self._commit_timer.allowance_ms = allowance_ms

    def take_messages(self) -> list[RaftMessage]:
        """Return the messages that are safe to send now."""
        messages, self._outbox = self._outbox, []
        if self._leader:
            messages += self._leader.take_requests()
            if transfer_request := self._leader.take_transfer_request():
                messages.append(transfer_request)
        for election in self._list_elections():
            # A request promises nothing, so the candidate's and the voters' writes can overlap.
            messages += election.take_requests()
        if self._is_vote_durable:
            if self._held_vote:
                messages.append(self._held_vote)
                self._held_vote = None
            if self._follower and (reply := self._follower.take_reply()):
                messages.append(reply)
        return list(map(self._complete_message, messages))

    def take_write(self) -> LogWrite | None:
        """Return the next write, unless one is outstanding or nothing needs to be stored."""
        state = self._state
        is_durable = self._is_vote_durable and state.log.durable_index == state.log.last_index
        if self._outstanding_write or is_durable:
            return None
        self._write_count += 1
        hard_state = HardState(
            term=state.term,
            voted_for=state.voted_for,
            commit_index=state.commit_index,
            write_id=WriteId(state.boot_nonce, self._write_count),
            previous_write_id=self._durable_state.write_id,
            release_index=state.release_index,
        )
        self._outstanding_write = LogWrite(hard_state, state.log.begin_write())
        return self._outstanding_write

    def complete_write(self) -> None:
        """Report that the outstanding write is durable."""
        if self._outstanding_write is None:
            raise InvariantError("complete_write was called without an outstanding write")
        if not self._is_vote_durable and self._state.voted_for:
            # Time spent on storing a vote is no evidence that the election has failed.
            self._reset_election_timer()
        self._durable_state = self._outstanding_write.hard_state
        self._outstanding_write = None
        self._state.log.complete_write()
        self._apply_transitions()

    def create_rollback_write(self) -> LogWrite | None:
        """Return the last write after a `RollbackError`, which removes own uncommitted proposals.

        Other entries with their index and term may be committed. If the clock has only stopped,
        no commit has counted these copies, because this node has followed no later leader.
        """
        state, log = self._state, self._state.log
        if state.voted_for != Vote(state.replica_id, state.boot_nonce) or log.last_term < self.term:
            return None
        index = max(state.commit_index, log.find_last_index(log.last_index, self.term - 1))
        index = min(index, log.durable_index)
        return LogWrite(self._durable_state, tuple(log.get_entries(index, index + 1)))

    @property
    def _is_vote_durable(self) -> bool:
        durable, state = self._durable_state, self._state
        return durable.term == state.term and durable.voted_for == state.voted_for

    def _complete_message(self, message: RaftMessage) -> RaftMessage:
        """Add the fields that no role knows."""
        clocks = self.peer_clocks.create_clocks(message.target, self._state.now_ms)
        message = replace(message, clocks=clocks)
        if isinstance(message, VoteRequest):
            refuted_nonce = self._claim_verifier.get_refuted_nonce(message.target)
            return replace(message, refuted_nonce=refuted_nonce)
        if isinstance(message, AppendReply):
            message = replace(message, fetched_bytes=self._fetched_bytes)
        if isinstance(message, AppendReply | VoteReply) and self._known_nonces is not None:
            commit_term = self._state.log.get_term(self.commit_index)
            claim = DiskClaim(self.commit_index, self._known_nonces, commit_term)
            message = replace(message, disk_claim=claim)
        return message

    def _distrust_disk(self) -> None:
        if self._known_nonces is not None:
            self._state.is_active = False
            self._known_nonces = self._held_vote = None
            self._outbox.clear()  # Its replies say ACTIVE, and would be sent without a claim.

    def _check_message(self, message: RaftMessage) -> None:
        """Any other id may be a voter of a configuration that this log lacks."""
        replica_id = self.replica_id
        is_peer = 0 <= message.source <= MAX_MEMBER_INDEX and message.source != replica_id
        if not is_peer or message.target != replica_id:
            raise InvalidMessageError(
                f"replica {replica_id} received a message with "
                f"source {message.source} and target {message.target}"
            )

    def _handle_append_request(self, request: AppendRequest) -> None:
        state = self._state
        if request.term < state.term:
            notice = TermNotice(state.replica_id, request.source, state.term, state.boot_nonce)
            self._outbox.append(notice)
            return
        if self._leader or (self._follower and self._follower.leader_nonce != request.boot_nonce):
            raise InvariantError(f"replica {request.source} is a second leader of term {self.term}")
        self._election_timeout.discard_samples()
        self._become_follower()
        self._leader_id = request.source
        # A replica that forgot its vote in this term must not cast another one.
        state.voted_for = Vote(request.source, request.boot_nonce)
        if request.entries and not self.peer_clocks.is_confirmed(request.clocks, state.now_ms):
            # A restored leader reuses indexes for other entries, which it cannot commit. The reply
            # informs it.
            committed = tuple(
                item for item in request.entries if item.index <= request.commit_index
            )
            request = replace(request, entries=committed)
            if not committed:
                request = replace(request, previous_index=0, previous_term=0, previous_digest=None)
        if self._known_nonces is not None:
            entries = (entry for entry in request.entries if entry.index > state.commit_index)
            if list_rejoin_nonces(state.replica_id, entries) - self._known_nonces:
                self._distrust_disk()
        self._follower = self._follower or Follower(state, request)
        self._follower.handle_request(request)
        self._claim_verifier.discard_results()

    def _handle_vote_request(self, request: VoteRequest) -> None:
        state = self._state
        if request.refuted_nonce == state.boot_nonce:
            self._distrust_disk()
        reply = VoteReply(
            source=state.replica_id,
            target=request.source,
            term=state.term,
            boot_nonce=state.boot_nonce,
            is_active=state.is_active and not state.is_limited,
            nonce_vector=state.get_reply_nonce_vector(request),
            request_nonce=request.boot_nonce,
            request_sent_ms=request.sent_ms,
            is_pre_vote=request.is_pre_vote,
            is_granted=self._can_grant_vote(request),
            has_lost_entries=state.has_lost_entries_after(request.last_index),
            is_log_empty=self.last_index == 0,
            is_loss_declared=state.is_loss_declared,
        )
        if not reply.is_granted:
            self._outbox.append(reply)
        elif request.is_pre_vote:
            self._outbox.append(reply)
            self._defer_campaign(request)
        else:
            # A candidate with a frozen disk repeats its request for ever, so only the first grant
            # resets the election timer.
            if state.voted_for is None:
                state.voted_for = Vote(request.source, request.boot_nonce)
                self._become_follower()
            self._held_vote = reply

    def _handle_transfer_request(self, request: TransferRequest) -> None:
        """Only the pre-vote is skipped, so the votes protect the log as in any election."""
        is_current = request.term == self.term and request.last_index == self.last_index
        can_lead = self.is_active and not self._state.is_limited and not self.is_campaign_disabled
        if is_current and self._follower and can_lead and self._state.is_voter:
            self._become_candidate()

    def _defer_campaign(self, request: VoteRequest) -> None:
        """Avoid a split vote by giving a pre-candidate one election timeout to win.

        It happens once per term, so that a pre-candidate that cannot win blocks nobody.
        """
        if self._deferred_term != self.term and not (
            self._election and self._election.has_priority_over(request)
        ):
            self._deferred_term = self.term
            self._suspend_campaign()

    def _can_grant_vote(self, request: VoteRequest) -> bool:
        state = self._state
        if request.term < state.term or not state.can_vote or self._leader:
            return False
        if not state.is_log_electable(request.last_term, request.last_index):
            return False
        if request.is_pre_vote:
            # A new term would discard the vote that is being stored, and start another write.
            return (self._is_vote_durable or state.voted_for is None) and (
                self._follower is None
                or state.now_ms - self._follower.contact_ms
                >= self._election_timeout.silence_timeout_ms
            )
        return state.voted_for in (None, Vote(request.source, request.boot_nonce))

    def _handle_reply(self, reply: AppendReply | VoteReply) -> None:
        if reply.term != self._state.term or reply.request_nonce != self._state.boot_nonce:
            return
        if reply.source not in self._state.follower_ids:
            return
        if isinstance(reply, VoteReply) and self._leader_id is None:
            self._election_timeout.record_reply(reply, self._state.now_ms)
        is_counted = reply.is_granted if isinstance(reply, VoteReply) else self.is_leader
        if is_counted and (claim := reply.disk_claim):
            is_valid = self._claim_verifier.verify_claim(reply.source, reply.boot_nonce, claim)
            if is_valid is None:
                return  # The request is repeated, and the scan continues with the next reply.
            reply = replace(reply, is_active=reply.is_active and is_valid)
        if isinstance(reply, AppendReply) and self._leader:
            self._leader.handle_reply(reply)
        elif isinstance(reply, VoteReply):
            for election in self._list_elections():
                election.handle_reply(reply)

    def _apply_transitions(self) -> None:
        """Make the role and status changes whose conditions now hold."""
        state = self._state
        if state.is_limited:
            if not state.can_vote:
                self._held_vote = None
            if self._leader or self._list_elections():
                self._become_follower()
        for election in self._list_elections():
            if (contact_ms := election.get_quorum_contact_ms()) is not None:
                if election.is_pre_vote:
                    self._become_candidate(is_cold_start=not election.has_active_majority)
                elif self._is_vote_durable:
                    self._become_leader(contact_ms, is_cold_start=not election.has_active_majority)
                break
        if self._leader:
            self._leader.evaluate_quorum()
        if not state.is_active and state.has_recovered and not self.is_activation_deferred:
            state.is_active = True
            state.log_loss, state.is_loss_declared = None, False
            self._apply_transitions()

    def _check_quorum(self, leader: Leader) -> None:
        # The leader's own clock is part of every quorum, and the whole quorum of a single replica.
        leader.evaluate_quorum()
        contact_ms = max(leader.quorum_contact_ms, leader.elected_ms)
        self._election_timeout.record_quorum_contact(contact_ms, self._state.now_ms)
        if self._state.now_ms - contact_ms >= self._election_timeout.timeout_ms:
            self._become_follower()

    def _check_commits(self) -> None:
        state, timer = self._state, self._commit_timer
        if self._leader is None:
            return
        timer.record_round_trip(state.now_ms - self._leader.quorum_contact_ms)
        timer.record_progress(state.replica_id, state.acknowledged_index, 0, state.now_ms)
        for reply in self._leader.list_replies():
            timer.record_progress(
                reply.source, reply.acknowledged_index, reply.fetched_bytes, state.now_ms
            )
        timer.record_delivery(self._leader.received_index, state.log.last_index, state.now_ms)
        if timer.check_expiry(state.commit_index, state.log.last_index, state.now_ms):
            self.relinquish_leadership()

    def _enter_term(self, term: int) -> None:
        self._state.term = term
        self._state.voted_for = None
        self._follower = self._leader_id = self._held_vote = self._overdue_election = None

    def _list_elections(self) -> list[Election]:
        return [election for election in (self._overdue_election, self._election) if election]

    def _suspend_campaign(self) -> None:
        """Become a follower that still collects the votes that it requested in this term."""
        election = next((item for item in self._list_elections() if not item.is_pre_vote), None)
        self._become_follower()
        self._overdue_election = election

    def _become_follower(self) -> None:
        self._leader = self._election = self._overdue_election = self._leader_id = None
        self._reset_election_timer()

    def _become_candidate(self, *, is_cold_start: bool = False) -> None:
        """If entries may be lost, only the wall clock gives a term above all of theirs."""
        state, term = self._state, self._state.term + 1
        if is_cold_start and state.follower_ids:
            term = max(term, self._get_wall_time_ms())
        self._enter_term(term)
        state.voted_for = Vote(state.replica_id, state.boot_nonce)
        self._start_election(is_pre_vote=False)

    def _start_election(self, *, is_pre_vote: bool) -> None:
        self._election = Election(
            self._state,
            is_pre_vote=is_pre_vote,
            retry_interval_ms=self._config.heartbeat_interval_ms,
        )
        self._reset_election_timer()

    def _become_leader(self, quorum_contact_ms: int, *, is_cold_start: bool) -> None:
        self._election = self._overdue_election = None
        self._leader_id = self._config.replica_id
        self._commit_timer.record_election(self._state.now_ms)
        self._commit_timer.set_replica_count(self._state.replica_count)
        self._commit_samples = (self.last_index + 1, self.last_index + 1)
        self._leader = Leader(
            self._state,
            quorum_contact_ms=quorum_contact_ms,
            is_cold_start=is_cold_start,
            heartbeat_interval_ms=self._config.heartbeat_interval_ms,
        )

    def _reset_election_timer(self) -> None:
        timeout_ms = self._election_timeout.timeout_ms
        delay_ms = timeout_ms + self._random.randrange(timeout_ms)
        self._election_deadline_ms = self._state.now_ms + delay_ms
