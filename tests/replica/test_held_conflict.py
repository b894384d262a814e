"""Only the replica's main loop reports a history conflict, so no other task may raise one."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from mirelay.consensus.errors import HistoryConflictError
from mirelay.consensus.messages import AppendRequest, Entry, Rejoin
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION, Network


def test_fetched_blob_does_not_raise_the_conflict_of_its_held_request():
    with skip_signature_checks():
        network = Network()
        with patch.object(network, "download_blob", return_value=False):
            network.post_request(HOLDER, SUBMISSION)
            network.run_for(500)
    leader, core = network.leader.process.node, network.followers[0].process.core
    submission = leader.get_entries(leader.last_index, leader.last_index + 1)[0]
    index, term = core.node.commit_index, leader.term + 1
    request = AppendRequest(
        source=leader.replica_id,
        target=core.node.replica_id,
        term=term,
        boot_nonce=1,
        nonce_vector=(None,) * 3,
        sent_ms=0,
        previous_index=index - 1,
        previous_term=leader.get_entries(index - 1, index)[0].term,
        commit_index=0,
        entries=(
            Entry(index, term, Rejoin(leader.replica_id, 1)),
            replace(submission, index=index + 1, term=term),
        ),
    )
    with pytest.raises(HistoryConflictError):
        core.receive_message(request, 0)
    assert core.held_blobs == [SEGMENT]
    core.record_stored_blob(SEGMENT, 0)
    assert (core.held_blobs, core.node.last_index) == ([], index)
