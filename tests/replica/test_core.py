"""Directed schedules for `ReplicaCore` that random ones rarely produce. The checkers still run."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from mirelay.consensus.messages import MAX_BATCH_ENTRIES, AppendRequest
from mirelay.protocol import commands
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.replica import append_filter
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.proposer import MAX_QUEUE_LENGTH
from tests.consensus.memory_log_store import MemoryLogStore
from tests.deterministic.network_definition import (
    OPERATOR_KEY,
    create_blob,
    create_member,
    create_message,
)
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica.core import HOLDER, SEGMENT, SUBMISSION, Network


@pytest.fixture(autouse=True)
def _accept_simulated_signatures():
    with skip_signature_checks():
        yield


@pytest.fixture
def network():
    return Network()


def test_submission_commits_only_after_a_majority_stores_its_segment(network):
    with patch.object(network, "download_blob", return_value=False):
        outcomes = network.post_request(HOLDER, SUBMISSION)
        network.run_for(1500)
        clock = network.leader.process.core.proposer.scheduler.clock
        stalled_ms = clock.time_ms
        network.run_for(5000)
        assert (outcomes, network.find_leader(), clock.time_ms) == ([], network.leader, stalled_ms)
    network.run_until(lambda: outcomes)
    assert outcomes[0].refusal is None


@pytest.mark.parametrize("cut_count", [0, 2])
def test_member_who_is_cut_off_with_a_minority_keeps_the_deposit(cut_count):
    network = Network(replica_count=5, lease_ms=4000)
    for machine in network.followers[:cut_count]:
        machine.process.core.receive_message = lambda message, now_ms: None
    network.run_for(8000)
    turn = network.leader.process.core.get_ledger().state.turns[1]
    assert (turn.settlement.outcome, turn.settlement.refunded) == ("abandoned", turn.deposit)


def test_applied_state_names_the_blobs_of_entries_that_await_a_slow_write(network):
    """After a restart from a state without the name, the blob would be collected as garbage."""
    machine = network.followers[0]
    machine.write_delay_ms = 10_000
    process, core = machine.process, machine.process.core
    core.record_stored_blob(SEGMENT, process.now_ms)
    machine.blob_sizes[SEGMENT.hash] = SEGMENT.size_bytes
    network.commit_request(OPERATOR_KEY, commands.FundPool(1))
    first_write = network.run_until(lambda: process.outstanding_write)
    network.commit_request(HOLDER, SUBMISSION)
    network.run_until(lambda: core.get_ledger().state.turns[1].submission)
    assert process.outstanding_write is first_write
    names = core.get_applied_state().retention.iterate_names(network.genesis)
    assert SEGMENT in [name.blob for name in names]
    assert SEGMENT.hash not in set(core.inventory.unnamed_hashes) - core.list_reserved_hashes()


@pytest.mark.parametrize("rebooted_count", [0, 1, 2, 3])
def test_cold_start_follows_an_election_without_an_active_majority(network, rebooted_count):
    for index, machine in enumerate([network.leader, *network.followers]):
        network.restart_machine(machine, is_reboot=index < rebooted_count)
    network.run_until(network.has_converged)
    for machine in network.machines:
        assert bool(machine.process.core.get_ledger().state.cold_start_index) is (
            rebooted_count > 1
        )


@pytest.mark.parametrize("segment", [create_blob("absent"), create_blob("segment", 99)])
def test_submission_of_an_absent_segment_is_refused(network, segment):
    with pytest.raises(RequestError, match="segment_missing"):
        network.post_request(HOLDER, replace(SUBMISSION, segments=(segment,)))


@pytest.mark.parametrize("replica_count", [3, 5])
def test_cold_start_replaces_an_uncommitted_entry_whose_only_blob_is_lost(replica_count):
    network = Network(replica_count)
    network.isolate_machines([network.leader])
    last_index = network.leader.log.get_last_index()
    network.post_request(HOLDER, SUBMISSION)
    network.run_until(lambda: network.leader.log.get_last_index() > last_index)
    network.destroy_blobs(network.leader, [SEGMENT.hash])
    network.lose_power()
    network.set_blocked_links(())
    network.run_until(network.has_converged)
    assert network.get_turn_state() == "training"


@pytest.mark.parametrize("is_reboot", [False, True])
def test_failed_repair_never_discards_a_committed_entry(network, is_reboot):
    """The intact copy is unreachable, and the third replica lacks the entry."""
    holder, lagging_follower = network.followers
    network.isolate_machines([lagging_follower])
    network.commit_request(HOLDER, SUBMISSION)
    network.destroy_blobs(holder, [SEGMENT.hash])
    network.restart_machine(holder, is_reboot=is_reboot)
    network.isolate_machines([network.leader])
    with patch.object(network, "download_blob", return_value=False):
        network.run_for(10_000)
        assert not any(machine.process.node.is_leader for machine in network.machines)
        network.set_blocked_links(())
        network.run_for(10_000)
        assert not lagging_follower.process.node.is_leader
    network.run_until(network.has_converged)
    assert network.get_turn_state() == "submitted"


@pytest.mark.parametrize("replica_count", [1, 3])
def test_ledger_stops_while_a_committed_blob_is_lost_everywhere(replica_count):
    network = Network(replica_count)
    network.commit_request(HOLDER, SUBMISSION)
    network.commit_request(OPERATOR_KEY, commands.FundPool(1))
    network.run_until(network.has_converged)
    for machine in network.machines:
        network.destroy_blobs(machine, [SEGMENT.hash])
    network.lose_power()
    network.run_for(10_000)
    assert not any(machine.process.core.is_serving for machine in network.machines)
    network.leader.blob_sizes[SEGMENT.hash] = SEGMENT.size_bytes
    network.restart_machine(network.leader)
    network.run_until(network.has_converged)
    assert network.get_turn_state() == "submitted"


def test_empty_disk_catches_up_with_a_long_log_at_linear_cost(network):
    """Each blob takes 40 ms, so every batch waits for many heartbeats."""
    segments = [create_blob(f"segment-{index}") for index in range(MAX_BATCH_ENTRIES)]
    ledger = network.leader.process.core.get_ledger().fork()
    for segment in segments:
        for machine in network.machines:
            machine.blob_sizes[segment.hash] = segment.size_bytes
            machine.process.core.record_stored_blob(segment, machine.process.now_ms)
        network.propose_commands(
            create_message(HOLDER, replace(SUBMISSION, segments=(segment,))), ledger=ledger
        )
        network.propose_commands(ledger=ledger)
        network.propose_commands(ledger=ledger)
    network.run_until(network.has_converged)
    machine = network.followers[0]
    network.restart_machine(machine)
    machine.log, machine.blob_sizes, machine.write_delay_ms = MemoryLogStore(), {}, 40
    with (
        patch.object(
            append_filter, "list_entry_names", wraps=append_filter.list_entry_names
        ) as decode,
        patch.object(network, "download_blob", wraps=network.download_blob) as download,
        patch.object(network, "send_message", wraps=network.send_message) as send,
    ):
        network.run_until(network.has_converged, step_ms=100)
    sent_count = sum(len(getattr(call.args[1], "entries", ())) for call in send.call_args_list)
    assert sent_count < 1.1 * machine.log.get_last_index()
    assert download.call_count == len(segments) + len(network.genesis.blobs)
    assert decode.call_count < 2 * machine.log.get_last_index()


def test_restarted_follower_ignores_the_commit_index_of_a_delayed_request(network):
    machine, requests = network.followers[0], []
    with patch.object(network, "send_message", side_effect=lambda _, item: requests.append(item)):
        network.run_for(250)
    network.commit_request(OPERATOR_KEY, commands.FundPool(1))
    network.run_until(network.has_converged)
    network.isolate_machines([machine])
    network.restart_machine(machine)
    network.run_for(0)
    delayed = [
        r for r in requests if isinstance(r, AppendRequest) and r.target == machine.identity.index
    ]
    machine.process.receive_message(network.leader.identity, delayed[0])
    network.run_for(100)
    with pytest.raises(RequestError, match="replica_recovering"):
        machine.process.core.get_ledger()
    network.set_blocked_links(())
    network.run_until(network.has_converged)


def test_restarted_followers_wait_until_the_new_leader_commits(network):
    """Every disk records a commit index below the one that was served."""
    network.commit_request(HOLDER, SUBMISSION)
    network.run_until(network.has_converged)
    served_index = network.leader.process.core.applied_index
    for machine in network.machines:
        assert machine.log.load_hard_state().commit_index < served_index
        network.restart_machine(machine)
    network.run_for(0)
    network.run_until(lambda: any(machine.process.core.is_serving for machine in network.machines))
    cores = [machine.process.core for machine in network.machines]
    assert all(core.applied_index > served_index for core in cores if core.is_serving)


def test_replaced_process_cannot_form_a_quorum(network):
    old_machine, other = network.followers
    member = create_member(Role.REPLICA, old_machine.identity.index, generation=1)
    network.commit_request(OPERATOR_KEY, commands.ReplaceMember(member))
    network.start_machine(network.add_machine(member.index))
    network.run_until(network.has_converged)
    network.restart_machine(other)  # Its configuration still names the old generation.
    network.isolate_machines([old_machine, other])
    network.run_for(10_000)
    assert not (old_machine.process.node.is_leader or other.process.node.is_leader)
    network.commit_request(HOLDER, SUBMISSION)


def test_power_loss_during_a_replacement_stalls_until_the_successor_starts(network):
    """A cold start needs every replica, and the leader's log already excludes the old process."""
    old_machine = network.followers[0]
    member = create_member(Role.REPLICA, old_machine.identity.index, generation=1)
    last_index = network.leader.log.get_last_index()
    network.isolate_machines([network.leader])
    network.post_request(OPERATOR_KEY, commands.ReplaceMember(member))
    network.run_until(lambda: network.leader.log.get_last_index() > last_index)
    network.lose_power()
    network.set_blocked_links(())
    network.run_for(10_000)
    assert network.find_leader() is None
    network.stop_machine(old_machine)
    network.start_machine(network.add_machine(member.index))
    network.run_until(network.has_converged)


def test_deposed_leader_reports_an_unknown_outcome(network):
    network.isolate_machines([network.leader])
    outcomes = network.post_request(HOLDER, SUBMISSION)
    network.run_until(lambda: outcomes)
    assert outcomes[0].code == "outcome_unknown"


def test_flood_by_the_holder_is_bounded_and_does_not_delay_the_operator(network):
    for _ in range(MAX_QUEUE_LENGTH):
        network.post_request(HOLDER, commands.WithdrawCredits(1, "payee"))
    with pytest.raises(RequestError, match="overloaded"):
        network.post_request(HOLDER, commands.WithdrawCredits(1, "payee"))
    last_index = network.leader.process.node.last_index
    outcomes = network.post_request(OPERATOR_KEY, commands.SetPaused(True))
    network.run_until(lambda: outcomes)
    assert outcomes[0].ledger_index == last_index + 1


def test_inventory_limits_acknowledgments_at_the_oldest_missing_blob():
    blobs = [create_blob(str(index)) for index in range(3)]
    inventory = BlobInventory({blob.hash: blob.size_bytes for blob in blobs})
    for index, blob in zip((10, 20, 30), blobs, strict=True):
        inventory.add_names(index, [blob])
    for position in (2, 0, 1):
        inventory.record_lost(blobs[position].hash)
    assert (inventory.missing_blobs, inventory.acknowledgment_limit) == (blobs, 9)
    inventory.record_stored(blobs[0])
    assert inventory.acknowledgment_limit == 19
    inventory.truncate_names(20)
    assert (inventory.named_blobs, inventory.acknowledgment_limit) == (blobs[:1], None)


def test_truncated_replacement_leaves_neither_its_fence_nor_its_address(network):
    old_leader, index = network.leader, network.followers[0].identity.index
    peers = old_leader.process.core.peers
    original_peer = peers.get_peer(index)
    member = create_member(Role.REPLICA, index, generation=1)
    network.isolate_machines([old_leader])
    network.post_request(OPERATOR_KEY, commands.ReplaceMember(member))
    network.run_until(lambda: peers.get_peer(index).generation == 1)
    network.run_for(10_000)
    network.commit_request(OPERATOR_KEY, commands.FundPool(1))
    network.isolate_machines([network.followers[0]])  # The old leader refuses its entries.
    network.run_until(lambda: peers.get_peer(index) == original_peer)
    network.set_blocked_links(())
    network.run_until(network.has_converged)
