"""How the leader counts a challenge window."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import commands
from mirelay.protocol.api import Presence
from mirelay.protocol.network import Role
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic.network_definition import (
    OPERATOR_KEY,
    PARAMETERS,
    create_member,
)
from tests.deterministic.simulator import skip_signature_checks
from tests.support.replica import core as shared_core
from tests.support.replica.batches import register_account
from tests.support.replica.core import HOLDER, SUBMISSION, Network

WINDOW_MS = 40_000


@pytest.fixture
def network(monkeypatch):
    """Turn 1 is audited, and awaits the end of its window."""
    monkeypatch.setattr(shared_core, "PARAMETERS", replace(PARAMETERS, window_ms=WINDOW_MS))
    with skip_signature_checks():
        network = Network()
        network.commit_request(HOLDER, SUBMISSION)
        subject_hash = compute_subject_hash(get_turn(network))
        validator_key = create_member(Role.VALIDATOR, 0).public_key
        network.commit_request(validator_key, commands.ReportGate(1, subject_hash, None))
        network.commit_request(validator_key, commands.ReportAudit(1, subject_hash, 1000))
        yield network


def get_turn(network):
    return network.run_until(network.find_leader).process.core.get_ledger().state.turns[1]


def get_scheduler(network):
    return network.find_leader().process.core.proposer.scheduler


def run_until_window_end(network, offset_ms):
    clock, end_ms = get_scheduler(network).clock, get_turn(network).window_end_ms
    while clock.time_ms < end_ms + offset_ms:
        network.run_for(10)


@pytest.mark.parametrize("cause", ["barrier", "own_request", "full_queue"])
def test_timely_challenge_that_waits_in_the_queue_is_opened(network, cause):
    for machine in network.followers:
        machine.send_delay_ms = 300
    clock = get_scheduler(network).clock
    run_until_window_end(network, -150)
    if cause == "barrier":
        network.post_request(OPERATOR_KEY, commands.SetPaused(True))
    elif cause == "own_request":
        network.post_request(HOLDER, commands.WithdrawCredits(1, "reference"))
    else:
        for index in range(600):
            register_account(network, index)
    network.run_for(10)
    assert clock.time_ms < get_turn(network).window_end_ms
    network.commit_request(HOLDER, commands.OpenChallenge(1, 100))
    network.run_for(2000)
    turn = get_turn(network)
    assert (turn.open_challenge_count, turn.settlement) == (1, None)
    assert clock.time_ms > turn.window_end_ms


def test_late_challenge_is_refused(network):
    for machine in network.followers:
        machine.send_delay_ms = 300
    run_until_window_end(network, -150)
    network.post_request(OPERATOR_KEY, commands.SetPaused(True))
    run_until_window_end(network, 0)
    outcomes = network.post_request(HOLDER, commands.OpenChallenge(1, 100))
    assert network.run_until(lambda: outcomes)[0].refusal.code in ("window_closed", "turn_closed")


def test_window_ends_although_each_term_is_shorter_than_an_eighth_of_it(network):
    for _ in range(15):
        network.run_for(WINDOW_MS // 10)
        network.restart_machine(network.find_leader())
        network.run_until(network.has_converged)
    assert get_turn(network).settlement is not None


def test_window_does_not_run_while_the_public_ports_are_unreachable(network):
    scheduler = get_scheduler(network)
    scheduler.is_public_probe_failing = True
    network.run_for(2 * WINDOW_MS)
    assert scheduler.clock.time_ms < WINDOW_MS // 8
    scheduler.is_public_probe_failing = False
    network.run_for(2 * WINDOW_MS)
    assert get_turn(network).settlement.outcome == "paid"


def test_polls_keep_the_window_running_despite_a_failing_probe(network):
    scheduler = get_scheduler(network)
    scheduler.is_public_probe_failing = True
    for sequence in range(2 * WINDOW_MS // 2000):
        scheduler.record_presence(HOLDER, Presence("laptop", sequence, None, None))
        network.run_for(2000)
    assert get_turn(network).settlement.outcome == "paid"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F354: an outage that affects only clients looks like an idle network",
)
def test_window_does_not_run_during_an_outage_that_no_probe_detects(network):
    get_scheduler(network).record_presence(HOLDER, Presence("laptop", 0, None, None))
    network.run_for(2 * WINDOW_MS)  # Every poll and every attempt of the challenge is lost.
    assert get_turn(network).settlement is None
