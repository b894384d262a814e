"""How many waiting requests the leader puts into one entry, and when it proposes the next."""

import sys

import pytest
from msgspec.structs import replace

from mirelay.consensus.messages import MAX_PAYLOAD_BYTES
from mirelay.ledger import books
from mirelay.protocol import commands
from mirelay.protocol.entries import Proposal
from mirelay.protocol.events import Transfer
from mirelay.protocol.records import Closure
from mirelay.replica import proposer
from tests.deterministic.network_definition import OPERATOR_KEY, compute_hash
from tests.deterministic.simulator import skip_signature_checks
from tests.ledger.driver import LedgerDriver
from tests.support.replica.batches import create_registration, register_account
from tests.support.replica.core import HOLDER, SUBMISSION, Network


@pytest.fixture(autouse=True)
def _accept_simulated_signatures():
    with skip_signature_checks():
        yield


def create_distant_network():
    network = Network()
    for machine in network.followers:
        machine.send_delay_ms = 300
    return network


def test_small_requests_share_one_round_trip_and_large_ones_are_split(monkeypatch):
    def commit_requests(create_request):
        """Return the numbers of entries that were proposed before the first commit, and in all."""
        index, signers = node.last_index, [compute_hash(f"account {i}") for i in range(400)]
        outcomes = [network.post_request(signer, create_request()) for signer in signers]
        network.run_for(250)
        network.leader.process.schedule_advance()
        network.run_for(1)
        assert node.commit_index == index
        proposed_count = node.last_index - index
        network.run_until(lambda: all(outcomes))
        assert all(receipt.refusal is None for (receipt,) in outcomes)
        network.run_until(lambda: node.commit_index == node.last_index)
        return proposed_count, max(receipt.ledger_index for (receipt,) in outcomes) - index

    network = create_distant_network()
    node = network.leader.process.node
    network.commit_request(HOLDER, commands.WithdrawTurn(1))  # An open turn causes more entries.
    network.run_until(network.has_converged)
    assert commit_requests(create_registration) == (7, 7)
    assert commit_requests(commands.JoinQueue) == (7, 7)
    monkeypatch.setattr(proposer, "_MAX_BATCH_LENGTH", 400)  # Only their size splits these.
    assert commit_requests(lambda: commands.WithdrawCredits(1, "\0" * 1000))[1] > 4


def test_uncommitted_requests_are_bounded_except_those_of_the_chain():
    network = create_distant_network()
    core = network.leader.process.core
    outcomes = [register_account(network, index) for index in range(600)]
    network.run_for(200)
    withdrawal = network.post_request(HOLDER, commands.WithdrawTurn(1))
    network.run_for(10)
    last_index = core.node.last_index
    network.run_until(lambda: all(outcomes) and network.has_converged())
    assert withdrawal[0].ledger_index == last_index
    assert sum(receipt.ledger_index <= last_index for (receipt,) in outcomes) == 512


def test_ledger_time_advances_beside_overlapping_slow_commits():
    network = Network()
    state = network.leader.process.core.get_ledger().state
    for machine in network.followers:
        machine.write_delay_ms = 1500
    outcomes, ledger_times_ms = [], []
    for _ in range(2):
        for _ in range(300):
            outcomes.append(register_account(network, len(outcomes)))
            network.run_for(50)
        ledger_times_ms.append(state.time_ms)
    assert ledger_times_ms[1] - ledger_times_ms[0] > 2000
    network.run_until(lambda: all(outcomes))
    assert all(receipt.refusal is None for (receipt,) in outcomes)


def list_proposed_sizes(network, start_index):
    log = network.leader.log
    entries = log.get_entries(start_index, log.get_last_index() + 1, sys.maxsize)
    return [entry.payload_size for entry in entries]


def test_entry_fits_the_limit_whatever_the_size_of_its_events(monkeypatch):
    network = Network(replica_count=1)
    start_index = network.leader.process.node.last_index + 1
    monkeypatch.setattr(proposer, "MAX_PAYLOAD_BYTES", 5000)
    outcomes = [register_account(network, index) for index in range(20)]
    withdrawal = network.post_request(HOLDER, commands.WithdrawTurn(1))
    oversized = network.post_request(OPERATOR_KEY, commands.SetPaused(True, "\0" * 1000))
    network.run_until(lambda: all(outcomes) and withdrawal and oversized)
    assert [receipt.refusal for (receipt,) in (*outcomes, withdrawal)] == [None] * 21
    assert oversized[0].code == "request_too_large"
    assert max(list_proposed_sizes(network, start_index)) <= 5000


def test_turns_that_are_due_at_once_are_paid_in_entries_that_fit():
    """None is voided while it waits for its entry, although the network is closed."""
    driver, turn_count = LedgerDriver.create_funded(), 2500
    driver.report_audit(driver.complete_turn())
    state, turn = driver.state, driver.state.turns[1]
    for turn_id in range(2, turn_count + 1):
        state.turns[turn_id] = replace(turn, turn_id=turn_id)
        state._open_turn_ids.append(turn_id)
        state._release_times.append((turn.window_end_ms, turn_id))
        for get_account in (books.get_deposit_account, books.get_reserve_account):
            amount = state.balances.get_amount(get_account(1))
            state.balances.apply_transfer(Transfer(books.EXTERNAL, get_account(turn_id), amount))
    state.closure = Closure(state.time_ms, "")
    while state.open_turns:
        assert len(driver.ledger.apply_proposal(Proposal(10**9, ())).body) < MAX_PAYLOAD_BYTES // 4
    assert {turn.settlement.outcome for turn in state.turns.values()} == {"paid"}


def test_chain_does_not_wait_for_uncommitted_registrations_and_others_wait_for_it():
    network = create_distant_network()
    node, outcomes = network.leader.process.node, []
    index = node.last_index
    for post_request, proposed_count in [
        (lambda: register_account(network, 0), 1),
        (lambda: register_account(network, 1), 2),
        (lambda: network.post_request(HOLDER, commands.WithdrawTurn(1)), 3),
        (lambda: register_account(network, 2), 3),
    ]:
        outcomes.append(post_request())
        network.run_for(50)
        assert (node.commit_index, node.last_index) == (index, index + proposed_count)
    network.run_until(lambda: all(outcomes) and network.has_converged())
    assert [receipt.ledger_index - index for (receipt,) in outcomes] == [1, 2, 3, 4]


def test_uncommitted_request_is_neither_repeated_nor_the_cause_of_a_refusal():
    network = create_distant_network()
    node = network.leader.process.node
    index, request = node.last_index, commands.WithdrawCredits(60_000, "")
    first = network.post_request(HOLDER, request)
    network.run_for(50)
    repeated = network.post_request(HOLDER, request)
    conflicting = network.post_request(HOLDER, commands.WithdrawCredits(60_000, ""))
    network.run_for(200)
    assert first == repeated == conflicting == []
    network.run_until(lambda: conflicting)
    assert (first, first[0].ledger_index) == (repeated, index + 1)
    assert conflicting[0].code == "insufficient_funds"


def test_replaced_fork_includes_the_uncommitted_entries(monkeypatch):
    monkeypatch.setattr(proposer, "_MAX_FORK_ENTRY_COUNT", 2)
    network, outcomes = create_distant_network(), []
    for index in range(5):
        outcomes.append(register_account(network, index))
        network.run_for(50)
    network.run_until(lambda: all(outcomes) and network.has_converged())
    assert len({receipt.ledger_index for (receipt,) in outcomes}) == 5


def test_submission_that_waits_for_another_commit_keeps_its_arrival_time():
    network = create_distant_network()
    core = network.leader.process.core
    network.post_request(OPERATOR_KEY, commands.SetPaused(True))
    network.run_for(10)
    arrival_ms = core.proposer.scheduler.clock.time_ms
    outcome = network.post_request(HOLDER, SUBMISSION)
    network.run_until(lambda: outcome)
    assert core.get_ledger().state.turns[1].submission.time_ms == arrival_ms
