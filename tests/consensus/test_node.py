"""The contract between one node and its host."""

import random

import pytest
from msgspec.structs import replace

from mirelay.consensus.errors import InvalidMessageError, InvariantError, NotLeaderError
from mirelay.consensus.log import create_genesis_write
from mirelay.consensus.messages import MAX_PAYLOAD_BYTES, AppendRequest, Entry, VoteRequest
from mirelay.consensus.node import RaftConfig, RaftNode
from tests.consensus.memory_log_store import MemoryLogStore

HEADER = {"source": 1, "target": 0, "term": 2, "boot_nonce": 11, "nonce_vector": (10, 11, 12)}
VOTE_REQUEST = VoteRequest(**HEADER, sent_ms=0, is_pre_vote=False, last_index=1, last_term=1)


def make_append(*terms, previous_index=1, previous_term=1, commit_index=1, **header):
    entries = [Entry(index, term, b"") for index, term in enumerate(terms, previous_index + 1)]
    return AppendRequest(
        **HEADER | header,
        sent_ms=0,
        previous_index=previous_index,
        previous_term=previous_term,
        commit_index=commit_index,
        entries=tuple(entries),
    )


def finish_write(node, store, write):
    store.write(write)
    node.complete_write()


@pytest.fixture
def store():
    store = MemoryLogStore()
    store.write(create_genesis_write(b"genesis"))
    return store


@pytest.fixture
def node(store):
    return RaftNode(
        RaftConfig(0, 3),
        store,
        store.load_hard_state(),
        boot_nonce=10,
        is_disk_trusted=True,
        random=random.Random(0),
        now_ms=0,
    )


def test_vote_is_sent_only_when_durable(node, store):
    node.receive(VOTE_REQUEST, 0)
    write = node.take_write()
    assert (node.take_messages(), node.take_write()) == ([], None)
    finish_write(node, store, write)
    assert [reply.is_granted for reply in node.take_messages()] == [True]


@pytest.mark.parametrize("other_candidate", [{"source": 2, "boot_nonce": 12}, {"boot_nonce": 99}])
def test_vote_goes_to_one_process_per_term(node, store, other_candidate):
    node.receive(VOTE_REQUEST, 0)
    finish_write(node, store, node.take_write())
    node.take_messages()
    node.receive(replace(VOTE_REQUEST, **other_candidate), 0)
    assert [reply.is_granted for reply in node.take_messages()] == [False]


def test_limit_cancels_a_vote_that_waits_for_its_write(node, store):
    node.receive(VOTE_REQUEST, 0)
    write = node.take_write()
    node.set_acknowledgment_limit(0)
    finish_write(node, store, write)
    assert node.take_messages() == []


def test_reply_does_not_wait_for_entries_and_does_not_acknowledge_them(node, store):
    node.receive(make_append(), 0)
    finish_write(node, store, node.take_write())
    node.receive(make_append(2, 2), 0)
    write = node.take_write()
    [reply] = node.take_messages()
    assert (reply.matched_index, reply.acknowledged_index) == (3, 1)
    finish_write(node, store, write)
    assert [reply.acknowledged_index for reply in node.take_messages()] == [3]


def test_entries_replaced_during_their_write_are_not_acknowledged(node, store):
    node.receive(make_append(term=3), 0)
    finish_write(node, store, node.take_write())
    node.receive(make_append(2, 2, 2, term=3), 0)
    write = node.take_write()
    node.receive(make_append(2, 4, term=4), 0)
    finish_write(node, store, write)
    assert node.take_messages() == []
    write = node.take_write()
    assert write.entries == (Entry(3, 4, b""),)
    finish_write(node, store, write)
    assert store.get_last_index() == node.take_messages()[0].acknowledged_index == 3


def test_commit_index_is_stored_only_with_other_changes(node, store):
    node.receive(make_append(2), 0)
    finish_write(node, store, node.take_write())
    node.receive(make_append(commit_index=2), 0)
    assert (node.commit_index, node.take_write()) == (2, None)
    node.receive(make_append(2, 2), 0)
    assert node.take_write().hard_state.commit_index == 2


def test_overwriting_a_committed_entry_raises(node):
    node.receive(make_append(2, commit_index=2), 0)
    with pytest.raises(InvariantError, match="committed through index 2"):
        node.receive(make_append(3, term=3), 0)


@pytest.mark.parametrize("fields", [{"source": 0}, {"source": 256}, {"target": 2}])
def test_misaddressed_message_changes_nothing(node, fields):
    with pytest.raises(InvalidMessageError):
        node.receive(replace(VOTE_REQUEST, **fields), 0)
    assert (node.term, node.take_messages(), node.take_write()) == (1, [], None)


def test_invalid_proposals_are_refused(node):
    with pytest.raises(NotLeaderError):
        node.propose(b"entry")
    with pytest.raises(ValueError, match="1048577 bytes"):
        node.propose(bytes(MAX_PAYLOAD_BYTES + 1))


@pytest.mark.parametrize(
    ("arguments", "name"),
    [((0, 0), "replica_count"), ((3, 3), "replica_id"), ((0, 3, 700), "heartbeat_interval_ms")],
)
def test_invalid_config_names_the_parameter(arguments, name):
    with pytest.raises(ValueError, match=name):
        RaftConfig(*arguments)
