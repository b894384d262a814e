"""Logs that have lost their end: what resumes, with which entries, and what is refused."""

from unittest.mock import patch

import pytest

from mirelay.protocol import commands
from mirelay.protocol.network import Role
from mirelay.protocol.reasons import Reason
from mirelay.protocol.subjects import compute_subject_hash
from mirelay.replica.disk.commit_index import infer_commit_index
from tests.consensus import simulator as consensus_simulator
from tests.consensus.salvage import salvage_log
from tests.deterministic import disasters, simulator
from tests.deterministic.network_definition import OPERATOR_KEY, create_member
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION, Network
from tests.support.replica.log_loss import (
    commit_fundings,
    require_recovery,
    salvage_machine,
    void_submission,
)


@pytest.fixture(autouse=True)
def _accept_simulated_signatures():
    with simulator.skip_signature_checks():
        yield


def take_backup(machine):
    return machine.log.copy(), dict(machine.blob_sizes)


def restore_backup(machine, backup):
    disasters.erase_disk(machine)
    machine.log, machine.blob_sizes = backup
    machine.is_restored = True


def require_refusal(network):
    network.run_for(10_000)
    assert not any(machine.process.core.is_serving for machine in network.machines)


def test_salvaged_log_with_a_released_blob_wins_over_an_older_backup():
    network = Network()
    backup, entries = take_backup(network.followers[0]), network.checker.chain.entries
    void_submission(network)
    disasters.stop_world(network)
    salvage_machine(network.leader, len(entries) - 1)
    restore_backup(network.followers[0], backup)
    disasters.erase_disk(network.followers[1])
    disasters.start_machines(network)
    require_recovery(network, entries[-2])


@pytest.mark.parametrize("replica_count", [1, 3, 5])
@pytest.mark.parametrize("offset", [0, 1, 6, 7, 8])  # The release has offset 7.
def test_accepted_loss_resumes_from_any_index_after_a_submission(replica_count, offset):
    network = Network(replica_count)
    entries = network.checker.chain.entries
    last_index = void_submission(network)[0] + offset
    disasters.stop_world(network)
    salvage_machine(network.leader, last_index)
    for machine in network.followers:
        disasters.erase_disk(machine)
    disasters.start_machines(network)
    require_refusal(network)
    disasters.accept_data_loss(network, network.leader)
    disasters.wait_for_recovery(network)
    network.lose_power()  # No disk records the commit of the last entry yet.
    assert not require_recovery(network, entries[last_index - 1]).pending_turns


def test_running_followers_do_not_wait_for_a_lost_commit_index():
    network = Network()
    entries, commit_index = network.checker.chain.entries, commit_fundings(network, 60)
    disasters.stop_world(network)
    for machine in network.followers:
        disasters.erase_disk(machine)
    network.leader.is_restored = True
    with patch("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 1):
        disasters.start_machines(network)
        nodes = [machine.process.node for machine in network.followers]
        network.run_until(lambda: all(node.last_index for node in nodes), step_ms=1)
    network.stop_machine(network.leader)
    network.run_for(10_000)
    assert not any(machine.process.core.is_serving for machine in network.followers)
    last_index = commit_index - 30
    assert all(node.last_index < last_index for node in nodes)
    salvage_machine(network.leader, last_index)
    disasters.accept_data_loss(network, network.leader)
    assert require_recovery(network, entries[last_index - 1]).index < commit_index - 10


@pytest.mark.parametrize("replica_count", [1, 3])
def test_refused_turn_keeps_its_deposit_if_its_segment_is_lost(replica_count):
    network = Network(replica_count)
    entries, state = network.checker.chain.entries, network.leader.process.core.get_ledger().state
    network.commit_request(HOLDER, SUBMISSION)
    validator_key = create_member(Role.VALIDATOR, 0).public_key
    report = commands.ReportGate(1, compute_subject_hash(state.turns[1]), Reason("no_benefit"))
    network.commit_request(validator_key, report)
    last_index = commit_fundings(network, 3) - 1
    disasters.stop_world(network)
    salvage_machine(network.leader, last_index)
    network.leader.blob_sizes.pop(SEGMENT.hash, None)
    for machine in network.followers:
        disasters.erase_disk(machine)
    disasters.start_machines(network)
    disasters.accept_data_loss(network, network.leader)
    network.run_until(network.has_converged, step_ms=50)
    commit_fundings(network, 1)
    assert network.get_turn_state() == "closed"
    settlement = require_recovery(network, entries[last_index - 1]).turns[1].settlement
    assert (settlement.outcome, settlement.refunded) == ("abandoned", state.parameters.deposit)


@pytest.mark.parametrize("is_backup_newer", [False, True])
def test_survivor_that_was_catching_up_loses_no_entry(is_backup_newer):
    network = Network()
    (survivor, other), entries = network.followers, network.checker.chain.entries
    backup = take_backup(other)
    network.stop_machine(survivor)
    submission_index, release_index = void_submission(network)
    backup = take_backup(other) if is_backup_newer else backup
    with patch("mirelay.consensus.leader.MAX_BATCH_ENTRIES", 3):
        network.start_machine(survivor)
        network.run_until(lambda: survivor.log.get_last_index() > submission_index, step_ms=1)
    disasters.stop_world(network)
    last_index = survivor.log.get_last_index()
    assert last_index < release_index
    restore_backup(other, backup)
    disasters.erase_disk(network.leader)
    disasters.start_machines(network)
    expected_entry = entries[-1] if is_backup_newer else entries[last_index - 1]
    assert not require_recovery(network, expected_entry).pending_turns


def test_survivor_that_cannot_repair_a_committed_blob_votes_for_a_newer_backup():
    """Nothing records that its log is old, as after a dropped write-ahead log and a reboot."""
    network = Network()
    (survivor, other), entries = network.followers, network.checker.chain.entries
    last_index = void_submission(network)[0] + 2
    disasters.stop_world(network)
    survivor.log, _ = salvage_log(survivor.log, None, last_index)
    restore_backup(other, take_backup(other))
    disasters.erase_disk(network.leader)
    with patch.object(network, "download_blob", return_value=False):
        disasters.start_machines(network)
        network.run_until(lambda: other.process.node.is_leader)
    require_recovery(network, entries[-1])


def test_blob_is_not_abandoned_while_a_silent_replica_may_have_it():
    network = Network()
    entries = network.checker.chain.entries
    last_index = void_submission(network)[0] + 1
    disasters.stop_world(network)
    salvage_machine(network.leader, last_index)
    for machine in network.followers:
        disasters.erase_disk(machine)
    network.followers[1].blob_sizes[SEGMENT.hash] = SEGMENT.size_bytes
    network.start_machine(network.followers[0])
    disasters.accept_data_loss(network, network.leader)
    network.run_for(10_000)
    network.start_machine(network.followers[1])
    require_recovery(network, entries[last_index - 1])
    assert network.get_turn_state() == "submitted"


@pytest.mark.parametrize("is_state_readable", [True, False])
@pytest.mark.parametrize("lost_counts", [(3, 4, 5), (1, 1, 1)])
def test_damaged_majority_resumes_only_after_the_loss_is_accepted(lost_counts, is_state_readable):
    network = Network()
    entries, last_index = network.checker.chain.entries, commit_fundings(network, 6)
    network.run_until(network.has_converged)
    disasters.stop_world(network)
    for machine, lost_count in zip(network.machines, lost_counts, strict=True):
        salvage_machine(machine, last_index - lost_count, is_state_readable=is_state_readable)
    disasters.start_machines(network)
    require_refusal(network)
    for machine in network.machines:
        disasters.accept_data_loss(network, machine)
    require_recovery(network, entries[last_index - min(lost_counts) - 1])


def test_damaged_majority_recovers_from_one_complete_log():
    network = Network()
    entries, last_index = network.checker.chain.entries, commit_fundings(network, 6)
    network.run_until(network.has_converged)
    disasters.stop_world(network)
    for machine in network.followers:
        salvage_machine(machine, last_index - 4)
    disasters.start_machines(network)
    require_recovery(network, entries[-1])


def test_inferred_commit_index_excludes_entries_that_a_leader_can_replace():
    network = Network()
    log, commit_index = network.leader.log, network.leader.process.node.commit_index
    network.isolate_machines([network.leader])
    for signer, request in ((OPERATOR_KEY, commands.FundPool(1)), (HOLDER, SUBMISSION)):
        network.post_request(signer, request)
        network.run_for(50)
    network.post_request(OPERATOR_KEY, commands.FundPool(2))
    network.run_for(300)
    assert log.get_last_index() == commit_index + 2
    assert infer_commit_index(log, 0, 3) <= commit_index


@pytest.mark.parametrize("seed", range(16))
def test_random_schedules_with_salvaged_logs(seed):
    assert consensus_simulator.run_seed(seed, schedule="salvaged_log")[1:3] == (None, "")
    result = simulator.run_seed(seed, schedule="salvaged_log")
    assert result.violation_kind is None, result.description
    assert result.coverage["disaster.recovery"] == 1
