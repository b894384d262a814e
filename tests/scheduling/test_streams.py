"""Who sees a stream, who gets its key, and who succeeds its turn."""

import pytest

from mirelay.protocol import commands
from mirelay.protocol.api import QueueState
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role, StandbyPolicy
from mirelay.protocol.subjects import compute_subject_hash
from tests.deterministic.network_definition import OPERATOR_KEY, create_member
from tests.scheduling.harness import Harness


def start_turn(account_count=3, **parameters):
    """Return the harness, the first account's turn, and the other accounts in call order."""
    harness = Harness(account_count, turn_duration_ms=4000, **parameters)
    holder, *followers = harness.accounts
    turn = harness.assign_turn(holder)
    for count in range(len(followers)):
        harness.run_for(100, [holder, *followers[: count + 1]])
    return harness, turn, followers


def list_keys(harness, account_id):
    return [stream.key for stream in harness.poll_presence(account_id).streams]


def submit_segments(harness, turn, *segments):
    harness.apply_request(
        turn.account_id, commands.SubmitTurn(turn.turn_id, segments, segments[-1].hash)
    )


def report_gate(harness, turn, decision):
    subject_hash = compute_subject_hash(harness.state.turns[turn.turn_id])
    report = commands.ReportGate(turn.turn_id, subject_hash, decision, "reason", "", 1)
    harness.apply_request(create_member(Role.VALIDATOR, 0).public_key, report)


def test_only_the_successor_gets_the_key_and_only_of_a_submitted_stream():
    harness, turn, (successor, other) = start_turn()
    first = harness.upload_segment(turn, "first")
    harness.upload_segment(turn, "last", 1, is_final=True, is_stored=False)
    assert list_keys(harness, successor) == [None]
    final = harness.upload_segment(turn, "last", 1, is_final=True)
    assert list_keys(harness, successor) == [None]
    submit_segments(harness, turn, first, final)
    reply = harness.poll_presence(successor)
    (stream,) = reply.streams
    assert (reply.state, reply.provisional_stream_id) == (QueueState.PROVISIONAL, stream.stream_id)
    assert (stream.weights_hash, len(stream.segments), len(stream.key)) == (final.hash, 2, 64)
    assert list_keys(harness, other) == [None]
    assert harness.poll_presence(other).streams[0].stream_id != stream.stream_id
    assert not harness.poll_presence(turn.account_id).streams


def test_accepted_stream_is_public_and_its_successor_is_the_next_holder():
    harness, turn, (successor, other) = start_turn()
    harness.upload_segment(turn, f"turn-{turn.turn_id}", is_final=True)
    harness.submit_turn(turn)
    keys = list_keys(harness, successor)
    report_gate(harness, turn, commands.GateDecision.ACCEPT)
    assert list_keys(harness, other) == keys != [None]
    harness.run_for(100, [other, successor])
    assert harness.state.pending_turns[0].account_id == successor


def test_second_attempt_has_a_new_key():
    harness, turn, (successor, _) = start_turn()
    harness.upload_segment(turn, "full", is_final=True)
    first_reply = harness.poll_presence(successor)
    first_key = harness.scheduler.streams.find_stream(turn.turn_id).key.hex()
    assert first_reply.streams[0].key is None
    harness.upload_segment(turn, "halved", is_final=True, is_stored=False)
    assert harness.poll_presence(successor).state is QueueState.CALLED
    assert list_keys(harness, successor) == [None]
    halved = harness.upload_segment(turn, "halved", is_final=True)
    submit_segments(harness, turn, halved)
    reply = harness.poll_presence(successor)
    assert reply.streams[0].segments == (halved,)
    assert reply.streams[0].key not in (None, first_key)
    assert reply.revision != first_reply.revision


def test_acceptance_releases_no_key_of_a_stream_that_differs_from_the_submission():
    harness, turn, followers = start_turn()
    harness.upload_segment(turn, "unsubmitted", is_final=True)
    harness.accept_turn(turn)
    assert [list_keys(harness, account_id) for account_id in followers] == [[], []]


def test_promoted_standby_has_no_key_released_before_the_submission():
    harness, turn, (standby, successor) = start_turn(standby_policy=StandbyPolicy.ALWAYS)
    standby_turn = harness.state.find_pending_turn(standby)
    segment = harness.upload_segment(standby_turn, "standby", is_final=True)
    harness.apply_request(turn.account_id, commands.WithdrawTurn(turn.turn_id))
    harness.run_for(100, [standby, successor])
    assert list_keys(harness, successor) == [None]
    submit_segments(harness, standby_turn, segment)
    assert list_keys(harness, successor)[0] is not None


def test_submission_overrides_a_stream_that_differs_and_survives_a_leader_change():
    harness, turn, (successor, _) = start_turn()
    harness.upload_segment(turn, "decoy", is_final=True)
    harness.submit_turn(turn)
    segments = harness.state.turns[turn.turn_id].submission.segments
    assert harness.poll_presence(successor).streams[0].segments == segments
    harness.change_leader()
    harness.run_for(200, [successor])
    reply = harness.poll_presence(successor)
    assert (reply.state, reply.streams[0].segments) == (QueueState.PROVISIONAL, segments)


def test_rejection_ends_the_provisional_start_at_no_cost():
    harness, turn, (successor, other) = start_turn()
    harness.submit_turn(turn)
    harness.run_for(100, [successor, other])
    assert harness.poll_presence(successor).state is QueueState.PROVISIONAL
    report_gate(harness, turn, commands.GateDecision.REJECT)
    reply = harness.poll_presence(successor)
    assert (reply.state, reply.streams) == (QueueState.CALLED, ())
    assert harness.state.balances.get_amount(successor) == 10_000


def test_provisional_device_keeps_its_call_during_a_long_gate():
    harness, turn, (successor, _) = start_turn(gate_timeout_ms=4000)
    final = harness.upload_segment(turn, f"turn-{turn.turn_id}", is_final=True)
    harness.submit_turn(turn)
    harness.presence_fields[successor] = {"weights_hash": final.hash}
    harness.run_for(3000, [turn.account_id, successor])
    assert harness.poll_presence(successor).state is QueueState.PROVISIONAL
    assert not harness.issued_commands[commands.RequeueTicket]


def test_gap_in_a_stream_is_refused():
    harness, turn, _ = start_turn()
    with pytest.raises(RequestError, match="segment_missing"):
        harness.upload_segment(turn, "second", 1)


def test_stream_id_opens_only_the_segments_of_its_stream():
    harness, turn, (follower, other) = start_turn()
    segment = harness.upload_segment(turn, "first")
    stream_id = harness.poll_presence(follower).streams[0].stream_id
    streams = harness.scheduler.streams
    assert streams.resolve_stream_id(stream_id, segment.hash)[0] == follower
    for arguments in [(stream_id, "0" * 64), (other + stream_id[64:], segment.hash)]:
        with pytest.raises(RequestError, match="not_found"):
            streams.resolve_stream_id(*arguments)


@pytest.mark.parametrize(("lag_ms", "expected_index"), [(200, 0), (300, 1)])
def test_successor_may_lag_by_a_twentieth_of_a_turn(lag_ms, expected_index):
    harness, turn, followers = start_turn()
    harness.presence_fields[followers[0]] = {"ready_in_ms": lag_ms}
    harness.poll_presence(followers[0])
    submit_segments(harness, turn, harness.upload_segment(turn, "final", is_final=True))
    states = [harness.poll_presence(account_id).state for account_id in followers]
    assert states.index(QueueState.PROVISIONAL) == expected_index


def test_slow_link_that_was_passed_over_succeeds_the_next_turn():
    harness, turn, (slow, *others) = start_turn(4)
    harness.presence_fields[slow] = {"ready_in_ms": 400}
    for expected_account_id in (others[0], slow):
        harness.run_for(100, [slow, *others])
        harness.upload_segment(turn, f"turn-{turn.turn_id}", is_final=True)
        harness.accept_turn(turn)
        harness.run_for(100, [slow, *others])
        turn = harness.state.pending_turns[0]
        assert turn.account_id == expected_account_id


@pytest.mark.parametrize(("are_calls_timed", "expected_count"), [(True, 4), (False, 1)])
def test_slow_devices_are_called_beside_the_others_up_to_a_bound(are_calls_timed, expected_count):
    harness = Harness(6, call_count=1, call_timeout_ms=4000, are_calls_timed=are_calls_timed)
    harness.presence_fields = {item: {"ready_in_ms": 60_000} for item in harness.accounts}
    harness.run_for(1000, unready=harness.accounts)
    assert len(harness.scheduler.calls.account_ids) == expected_count


def test_reported_download_extends_a_call_eight_times_at_most():
    harness = Harness(1)
    harness.presence_fields = {harness.accounts[0]: {"ready_in_ms": 60_000}}
    harness.run_for(16_000, unready=harness.accounts)
    assert not harness.issued_commands
    harness.run_for(600, unready=harness.accounts)
    assert harness.issued_commands == {commands.RequeueTicket: 1}


def test_paused_network_starts_nobody_provisionally():
    harness, turn, followers = start_turn()
    harness.apply_request(OPERATOR_KEY, commands.SetPaused(True))
    submit_segments(harness, turn, harness.upload_segment(turn, "final", is_final=True))
    assert [list_keys(harness, account_id) for account_id in followers] == [[None], [None]]


def test_nobody_gets_the_key_of_a_superseded_turn():
    harness, turn, (standby, *followers) = start_turn(4, standby_policy=StandbyPolicy.ALWAYS)
    standby_turn = harness.state.find_pending_turn(standby)
    segment = harness.upload_segment(standby_turn, "standby", is_final=True)
    harness.upload_segment(turn, f"turn-{turn.turn_id}", is_final=True)
    harness.submit_turn(turn)

    def list_standby_keys():
        replies = [harness.poll_presence(account_id) for account_id in followers]
        assert any(stream.key for reply in replies for stream in reply.streams)
        return [item.key for reply in replies for item in reply.streams if segment in item.segments]

    assert list_standby_keys() == [None, None]
    report_gate(harness, turn, commands.GateDecision.ACCEPT)
    assert list_standby_keys() == []
