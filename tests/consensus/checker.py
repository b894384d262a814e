"""Safety checks that use only the public interface of the nodes and their messages."""

from collections import defaultdict

from mirelay.consensus.configuration import Configuration
from mirelay.consensus.messages import AppendReply, Request, VoteReply, VoteRequest
from tests.consensus.configurations import read_configuration
from tests.consensus.memory_log_store import MemoryLogStore


class ViolationError(AssertionError):
    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


def is_majority(replica_ids, voter_ids):
    return 2 * len(replica_ids.intersection(voter_ids)) > len(voter_ids)


def read_entries(node, start_index, stop_index):
    entries = []
    while start_index + len(entries) < stop_index:
        entries += node.get_entries(start_index + len(entries), stop_index)
    return entries


class GuardedLogStore(MemoryLogStore):
    """Fails a read of an entry that the outstanding write may be changing."""

    outstanding_write = None

    def get_term(self, index):
        self._check_read(index)
        return super().get_term(index)

    def get_entries(self, start_index, stop_index, max_bytes):
        self._check_read(stop_index - 1)
        return super().get_entries(start_index, stop_index, max_bytes)

    def _check_read(self, index):
        write = self.outstanding_write
        if write and write.entries and index >= write.entries[0].index:
            raise ViolationError("racing_read", f"entry {index} is being written")


class Checker:
    def __init__(self, replica_count, genesis_entry):
        self.majority = replica_count // 2 + 1
        self.history = [genesis_entry]
        self.configurations = [Configuration(0, tuple(range(replica_count)))]  # Of `history`.
        self.leaders = {}
        self._leader_voters = defaultdict(set)  # By term, each set of voters that its leader had.
        self.transfer_terms = set()
        # The term in which each prefix length of `history` was first seen committed.
        self._commit_terms = {1: 1}
        self._writers = defaultdict(set)
        self._checked_indexes = defaultdict(int)
        self._request_times = defaultdict(dict)

    def record_write(self, replica_id, write):
        for entry in write.entries:
            self._writers[entry].add(replica_id)

    def has_stored(self, replica_id, entry):
        return replica_id in self._writers[entry]

    def record_rollback(self, process):
        """The restored process's commits are compared with the history again, from entry 1."""
        self._checked_indexes.pop(process.boot_nonce, None)

    def record_delivery(self, message):
        if isinstance(message, Request):
            times = self._request_times[message.boot_nonce, message.term]
            times[message.target] = max(message.sent_ms, times.get(message.target, 0))

    def check_process(self, process, messages):
        if process.node.commit_index != self._checked_indexes[process.boot_nonce]:
            self._check_commits(process)
        if process.node.is_leader:
            self._check_leader(process)
        if process.limit is not None:
            self._check_limit(process, messages)

    def check_transfer(self, request, previous_term, node):
        """Only the current leader may make a node skip the pre-vote, and only one that can win."""
        if node.term <= max(previous_term, request.term):
            return
        self.transfer_terms.add(node.term)
        if node.term != request.term + 1:
            raise ViolationError("stale_transfer", f"{request} started term {node.term}")
        if node.last_index < request.last_index or not node.is_active:
            raise ViolationError("unfit_successor", f"{request} at index {node.last_index}")

    def _check_commits(self, process):
        node, checked_index = process.node, self._checked_indexes[process.boot_nonce]
        if not checked_index <= node.commit_index <= node.last_index:
            raise ViolationError("lost_entry", f"commit index {checked_index} was not retained")
        for entry in read_entries(node, checked_index + 1, node.commit_index + 1):
            if entry.index > len(self.history):
                self._append_to_history(node, entry)
                self._commit_terms[entry.index] = node.term
            elif entry != self.history[entry.index - 1]:
                raise ViolationError("lost_entry", f"{entry} replaces a committed entry")
        self._checked_indexes[process.boot_nonce] = node.commit_index

    def _append_to_history(self, node, entry):
        """A later change in the leader's log already applies to the commit of `entry`."""
        configuration = read_configuration(self.configurations[-1], entry)
        voter_sets = (configuration.voter_ids, node.configuration.voter_ids)
        if not any(is_majority(self._writers[entry], voter_ids) for voter_ids in voter_sets):
            raise ViolationError("not_durable", f"only a minority has stored {entry}")
        self.history.append(entry)
        if configuration != self.configurations[-1]:
            self.configurations.append(configuration)
            for earlier in self.history[1:]:
                if not is_majority(self._writers[earlier], node.configuration.voter_ids):
                    raise ViolationError("not_durable", f"{configuration} lacks {earlier}")

    def _check_leader(self, process):
        node = process.node
        if node.term not in self.leaders:
            self.leaders[node.term] = process.boot_nonce
            index = max(index for index, term in self._commit_terms.items() if term < node.term)
            if node.last_index < index or read_entries(node, 1, index + 1) != self.history[:index]:
                raise ViolationError("lost_entry", f"leader of term {node.term} lacks a commit")
        if self.leaders[node.term] != process.boot_nonce:
            raise ViolationError("two_leaders", f"term {node.term}")
        times = self._request_times[process.boot_nonce, node.term]
        contact_ids = {node.replica_id, *(i for i in times if times[i] >= node.quorum_contact_ms)}
        (voter_sets := self._leader_voters[node.term]).add(node.configuration.voter_ids)
        if not any(is_majority(contact_ids, voter_ids) for voter_ids in voter_sets):
            raise ViolationError("false_contact", f"no majority at {node.quorum_contact_ms} ms")

    def _check_limit(self, process, messages):
        if process.node.is_leader:
            raise ViolationError("limit_ignored", f"replica {process.replica_id} leads")
        for message in messages:
            if (
                isinstance(message, VoteRequest)
                or (isinstance(message, VoteReply) and message.is_granted)
                or (isinstance(message, AppendReply) and message.acknowledged_index > process.limit)
            ):
                raise ViolationError("limit_ignored", f"limit {process.limit}: {message}")
