"""Outages of the public ports, as the leader infers them from long polls."""

import random

import pytest
from msgspec.structs import replace

from mirelay.protocol.api import Presence
from mirelay.protocol.commands import ChangeParameters, JoinQueue, LeaveQueue, WithdrawTurn
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import STEP_MS, Harness

VOIDED, CHARGED = ("voided", 0), ("abandoned", 100)


class PollingHarness(Harness):
    """Devices acknowledge each reply at once, and the leader chooses how long it holds a poll."""

    def __init__(self, account_count=3, lease_ms=6000):
        super().__init__(
            account_count, lease_ms=lease_ms, turn_duration_ms=4000, turn_timeout_ms=8000
        )
        self.holder, self.other, *_ = self.accounts
        self.turn = self.assign_turn(self.holder)
        self._reply_times_ms = {}
        self._jitter = random.Random(0)

    def send_poll(self, account_id, seen_time_ms):
        turn = self.state.find_pending_turn(account_id)
        presence = Presence(
            "laptop",
            next(self._sequences),
            self.state.head.weights_hash,
            turn and turn.turn_id,
            seen_revision="revision",
            seen_time_ms=seen_time_ms,
        )
        self.scheduler.record_presence(account_id, presence)
        return self.scheduler.create_presence_reply(account_id)

    def run_step(self, connected_ids):
        self._contact_ms += self._jitter.randrange(10)
        self.advance_clock(STEP_MS)
        time_ms = self.clock.time_ms
        for account_id in connected_ids:
            if time_ms >= self._reply_times_ms.get(account_id, 0):
                self.send_poll(account_id, self.scheduler.create_presence_reply(account_id).time_ms)
                hold_ms = self.scheduler.compute_hold_ms(account_id)
                self._reply_times_ms[account_id] = time_ms + hold_ms
        self.scheduler.jobs.record_poll(0, None, time_ms)
        self.apply_planned_commands()

    def finish_turn(self, list_connected_ids):
        for step_index in range(100):
            self.run_step(list_connected_ids(step_index))
        return self.get_outcome(self.turn)


@pytest.mark.parametrize(("period", "open_step_count"), [(6, 1), (10, 1), (20, 1), (20, 10)])
def test_short_outages_add_up_unless_one_device_stays_connected(period, open_step_count):
    for connected_count, expected in [(0, VOIDED), (1, CHARGED)]:
        harness = PollingHarness(account_count=8)
        connected_ids = [harness.other][:connected_count]

        def list_connected_ids(step_index, all_ids=harness.accounts, connected_ids=connected_ids):
            return all_ids if step_index % period < open_step_count else connected_ids

        assert harness.finish_turn(list_connected_ids) == expected


@pytest.mark.parametrize("claim", ["future", "guess", "stored_replies", "without_ticket"])
def test_one_account_cannot_hide_an_outage(claim):
    harness = PollingHarness()
    liar, stored_times_ms = harness.accounts[-1], []
    if claim == "without_ticket":
        harness.apply_request(liar, LeaveQueue())

    def list_connected_ids(step_index):
        time_ms = harness.clock.time_ms
        if step_index < 15:
            stored_times_ms.append(harness.send_poll(liar, 0).time_ms)
        elif claim == "future":
            harness.send_poll(liar, 10**12 + step_index)
        elif claim == "guess":
            for offset_ms in range(-5, 5):
                harness.send_poll(liar, time_ms + offset_ms)
        elif claim == "stored_replies":
            harness.send_poll(liar, stored_times_ms[(step_index - 15) // 6])
        else:
            harness.send_poll(liar, harness.send_poll(liar, 0).time_ms)
        return harness.accounts[:2] if step_index < 15 else []

    assert harness.finish_turn(list_connected_ids) == VOIDED


def test_false_seen_time_does_not_excuse_its_sender():
    harness = PollingHarness()

    def list_connected_ids(step_index):
        harness.send_poll(harness.holder, 10**12 + step_index)
        return [harness.other]

    assert harness.finish_turn(list_connected_ids) == CHARGED


@pytest.mark.parametrize("has_delayed_poll", [False, True])
@pytest.mark.parametrize("fault", ["paused_leader", "public_ports"])
def test_device_that_stopped_during_an_outage_gets_no_turn(fault, has_delayed_poll):
    harness = PollingHarness(account_count=2)
    harness.run_step(harness.accounts)
    seen_time_ms = harness.clock.time_ms
    if fault == "paused_leader":
        harness.clock.record_disruption()
    else:
        for _ in range(20):
            harness.run_step([])
    harness.run_step([harness.holder])
    if has_delayed_poll:
        harness.send_poll(harness.other, seen_time_ms)
    harness.apply_request(harness.holder, WithdrawTurn(harness.turn.turn_id))
    if harness.holder in harness.state.tickets:
        harness.apply_request(harness.holder, LeaveQueue())
    for _ in range(20):
        harness.run_step([])
    assert harness.state.find_pending_turn(harness.other) is None
    harness.run_step([harness.other])
    assert harness.state.find_pending_turn(harness.other) is not None


def test_open_turn_keeps_its_heartbeat_interval_when_the_lease_is_raised():
    harness = PollingHarness(lease_ms=1600)
    parameters = replace(harness.state.parameters, lease_ms=60_000)
    harness.apply_request(OPERATOR_KEY, ChangeParameters(1, parameters, ""))
    for _ in range(40):
        harness.run_step(harness.accounts)
    turn = harness.state.turns[harness.turn.turn_id]
    assert (turn.settlement, turn.is_disrupted) == (None, False)


def test_lost_segment_excuses_only_the_turns_that_must_download_it():
    harness = Harness(3, pipeline_depth=2)
    author, successor = map(harness.assign_turn, harness.accounts[:2])
    harness.run_for(STEP_MS, harness.accounts[:2])
    harness.accept_turn(author)
    later_turn = harness.assign_turn(harness.accounts[2])
    harness.scheduler.leases.detect_missing_versions(lambda blob_hash: True)
    harness.apply_planned_commands()
    assert harness.state.turns[successor.turn_id].is_disrupted
    assert not harness.state.turns[later_turn.turn_id].is_disrupted


def test_device_that_was_idle_between_tickets_still_refutes_an_outage():
    harness = PollingHarness()
    for request in (LeaveQueue(), JoinQueue()):
        for _ in range(3):
            harness.run_for(STEP_MS, harness.accounts)
        harness.apply_request(harness.other, request)

    def list_connected_ids(step_index):
        harness.send_poll(harness.holder, 0)
        return [harness.other]

    assert harness.finish_turn(list_connected_ids) == CHARGED


@pytest.mark.parametrize("latency_ms", [400, 500])
def test_constant_latency_is_no_outage(latency_ms):
    harness = PollingHarness(account_count=2)
    while harness.get_outcome(harness.turn) is None:
        reply = harness.scheduler.create_presence_reply(harness.other)
        harness.scheduler.leases.renew_lease(harness.turn)
        harness.run_for(latency_ms)
        harness.send_poll(harness.other, reply.time_ms)
        harness.run_for(harness.scheduler.compute_hold_ms(harness.other))
    assert harness.get_outcome(harness.turn) == CHARGED


@pytest.mark.parametrize("is_outage", [True, False])
def test_outages_do_not_count_as_failures_of_called_devices(is_outage):
    """Without the replicas' evidence, the silence of every called device is no excuse."""
    harness = Harness(account_count=2)
    account_id = harness.accounts[0]
    for _ in range(2):
        harness.run_for(500, unready=harness.accounts)
        assert account_id in harness.scheduler.calls
        if is_outage:
            harness.clock.record_disruption()
        harness.run_for(3000)
        assert account_id not in harness.scheduler.calls
    assert harness.scheduler.presence.is_deferred(account_id) != is_outage
