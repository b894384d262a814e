"""A peer with a lost, longer history claims that the blobs of the running one are released."""

from unittest.mock import AsyncMock, Mock, patch

import pytest

from mirelay.protocol.errors import RequestError
from mirelay.replica.routes.reads import ReadApi
from tests.deterministic import disasters, simulator
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION, Network
from tests.support.replica.log_loss import require_recovery, void_submission

LOST_HISTORY_LENGTH = 300


@pytest.fixture(autouse=True)
def _accept_simulated_signatures():
    with simulator.skip_signature_checks():
        yield


def answer_from_lost_history(network, machine):
    """Stop `machine`, and return a patch with which only its other disk answers fetches."""
    network.stop_machine(machine)

    def download_blob(process, blob):
        peer_id = machine.identity.index
        process.core.record_peer_release(peer_id, blob, LOST_HISTORY_LENGTH, process.now_ms)
        process.schedule_advance()
        return False

    return patch.object(network, "download_blob", download_blob)


def test_foreign_release_admits_no_entry_without_its_segment():
    network = Network()
    (follower, lost), last_index = network.followers, network.leader.process.node.last_index
    with answer_from_lost_history(network, lost):
        network.post_request(HOLDER, SUBMISSION)
        network.run_until(lambda: follower.process.core.held_blobs)
        network.isolate_machines([network.leader])
        network.run_for(4000)
        assert follower.process.node.leader_id is None
        assert follower.process.node.last_index == last_index
    network.set_blocked_links(())
    network.run_until(network.find_leader)
    network.run_for(2000)
    has_submission = network.get_turn_state() == "submitted"
    assert SEGMENT.hash in follower.blob_sizes or not has_submission


@pytest.mark.parametrize("is_elected", [False, True])
def test_foreign_release_does_not_outlast_an_election(is_elected):
    network = Network()
    (machine, lost), other = network.followers, network.leader
    network.commit_request(HOLDER, SUBMISSION)
    network.run_until(network.has_converged)
    with answer_from_lost_history(network, lost):
        network.isolate_machines([other])
        network.destroy_blobs(machine, [SEGMENT.hash])
        network.restart_machine(machine)
        network.run_until(lambda: machine.process)
        (other if is_elected else machine).process.node.is_campaign_disabled = True
        network.run_for(4000)
    network.set_blocked_links(())
    network.run_for(10_000)
    assert SEGMENT.hash in machine.blob_sizes
    assert network.get_turn_state() == "submitted"


def test_running_survivor_recovers_after_discarding_the_releases_of_lost_entries():
    network = Network()
    (survivor, other), entries = network.followers, network.checker.chain.entries
    network.stop_machine(survivor)
    submission_index, release_index = void_submission(network)
    with patch("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 3):
        network.start_machine(survivor)
        network.run_until(lambda: survivor.log.get_last_index() > submission_index, step_ms=1)
    network.checker = Mock(chain=network.checker.chain)
    for machine in (network.leader, other):
        network.stop_machine(machine)
        disasters.erase_disk(machine)
    network.run_for(2000)
    assert (last_index := survivor.log.get_last_index()) < release_index
    for machine in (network.leader, other):
        network.start_machine(machine)
    network.run_for(5000)
    assert network.find_leader() is None
    survivor.process.node._state.is_loss_declared = True  # A restart would discard the releases.
    assert not require_recovery(network, entries[last_index - 1]).pending_turns


@pytest.mark.parametrize(("conflict", "expected_index"), [(None, LOST_HISTORY_LENGTH), ("Yes.", 0)])
async def test_replica_that_knows_of_its_conflict_releases_nothing(conflict, expected_index):
    runtime, files = Mock(history_conflict=conflict), AsyncMock()
    runtime.core.is_serving, files.find_blob_file.return_value = False, None
    runtime.core.inventory.get_release_index.return_value = LOST_HISTORY_LENGTH
    with pytest.raises(RequestError) as error:
        await ReadApi(runtime, files, Mock(), Mock()).get_any_blob(
            Mock(match_info={"hash": SEGMENT.hash})
        )
    assert error.value.body.ledger_index == expected_index
