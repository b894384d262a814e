"""The decisions of `ContributorCore` in virtual time. tests/deterministic adds faults."""

import pytest
from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.contributor.core import ContributorCore
from mirelay.contributor.pacing import (
    MIN_BYTE_SHARE,
    MIN_STEP_COUNT,
    TurnBudget,
    estimate_latency_ms,
)
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.turn_machine import StopMode
from mirelay.protocol.api import PresenceReply, QueueState
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.records import Turn, TurnRole

INTERVAL_MS = 40_000
BYTE_COUNT = 50_000_000
SUCCESSOR = Turn(1, "account", 0, "hash 0", 400, 0, 1, 0, role=TurnRole.SUCCESSOR)
RESULT = EncodedTurn(1, "hash 0", (b"segment",), "child", b"")


class Device:
    """Only steps take time. An effect without an entry in `results` does not finish."""

    def __init__(self, step_ms=1000, max_step_count=1000, uplink_bytes_per_s=5e6):
        self.core, self.now_ms, self._step_ms = ContributorCore(), 0, step_ms
        self.step_versions, self._held_version, self._base_version = [], None, None
        self.is_leader_reachable = True  # It answers a holder whose estimate of the time is stale.
        self.results = {
            effects.UpdateUsedExamples: None,
            effects.PrepareTraining: None,
            effects.LoadResult: None,
            effects.ObtainVersion: "hash",
            effects.StartSession: TurnBudget(
                interval_ms=INTERVAL_MS,
                max_step_count=max_step_count,
                byte_count=BYTE_COUNT,
                step_ms=step_ms,
                encode_ms=0,
                uplink_bytes_per_s=uplink_bytes_per_s,
            ),
            effects.RebaseSession: None,
            effects.RunStep: None,
        }

    def find_effect(self, effect_type):
        planned = self.core.plan_effects(self.now_ms)
        planned.sort(key=lambda effect: isinstance(effect, effects.RunStep))
        return next((effect for effect in planned if isinstance(effect, effect_type)), None)

    def finish_effect(self, effect_type, result=None):
        self.core.handle_result(self.now_ms, self.find_effect(effect_type), result)

    def run_effects(self, duration_ms=INTERVAL_MS):
        end_ms = self.now_ms + duration_ms
        while self.now_ms < end_ms and (effect := self.find_effect(tuple(self.results))):
            match effect:
                case effects.ObtainVersion():
                    self._held_version = effect.version
                case effects.StartSession() | effects.RebaseSession():
                    self._base_version = self._held_version
                case effects.RunStep():
                    self.now_ms += self._step_ms
                    self.step_versions.append(self._base_version)
            self.core.handle_result(self.now_ms, effect, self.results[type(effect)])
            self.core.plan_effects(self.now_ms)
            machine = self.core.turn_machine
            if self.is_leader_reachable and machine and machine.is_time_stale:
                self.finish_effect(effects.SendPoll, replace(self.core.reply, time_ms=self.now_ms))

    def receive_reply(self, state, version=0, **fields):
        reply = PresenceReply(state, 1000, self.now_ms, version, f"hash {version}", revision="a")
        self.finish_effect(effects.SendPoll, replace(reply, **fields))

    def follow_version(self, version, position):
        self.receive_reply(QueueState.ASSIGNED, version, turn=SUCCESSOR, position=position)
        self.run_effects()

    def become_holder(self, version=0, due_in_ms=30_000, slack_ms=INTERVAL_MS):
        due_ms = self.now_ms + due_in_ms
        turn = replace(SUCCESSOR, role=TurnRole.HOLDER, parent_version=version)
        turn = replace(turn, due_ms=due_ms, deadline_ms=due_ms + slack_ms)
        self.receive_reply(QueueState.ASSIGNED, version, turn=turn, position=0)

    def create_presence(self):
        return self.core.create_presence("device", 0)


@pytest.mark.parametrize(
    ("step_ms", "max_step_count", "expected"),
    [
        (1000, 1000, [41, 40, 40, 19]),
        (250, 1000, [161, 160, 160, 79]),
        (1000, 18, [0, 1, 7, 10]),
        (1000, 60, [1, 10, 39, 10]),
    ],
)
def test_steps_fill_the_time_and_scarce_steps_run_last(step_ms, max_step_count, expected):
    """A step that is running when a version arrives still counts for the previous one."""
    device = Device(step_ms, max_step_count)
    for version in range(3):
        device.follow_version(version, position=3 - version)
    device.become_holder(3)
    device.run_effects()
    assert [device.step_versions.count(version) for version in range(4)] == expected
    assert device.find_effect(effects.EncodeResult).byte_share == 1


@pytest.mark.parametrize(("bytes_per_s", "expected"), [(1e6, 0.44), (1e4, MIN_BYTE_SHARE)])
def test_slow_uplink_sends_the_bytes_that_arrive_in_time(bytes_per_s, expected):
    device = Device(uplink_bytes_per_s=bytes_per_s)
    device.become_holder()
    device.run_effects()
    assert len(device.step_versions) == MIN_STEP_COUNT
    assert device.find_effect(effects.EncodeResult).byte_share == pytest.approx(expected)


def test_next_holder_starts_no_long_step_that_would_delay_its_step_on_the_head():
    device = Device(step_ms=INTERVAL_MS)
    device.follow_version(0, position=1)
    assert device.step_versions == []
    device.become_holder(1, due_in_ms=INTERVAL_MS // 2)
    device.run_effects(2 * INTERVAL_MS)
    assert device.step_versions == [1]
    assert device.find_effect(effects.EncodeResult)


@pytest.mark.parametrize(
    ("downlink_bytes_per_s", "uplink_bytes_per_s", "expected_ms"),
    [(1e7, 2e6, 5000 + 1500 + 5000), (1e7, 1e5, 5000 + 1500 + 60_000), (1e6, 5e7, 142_500)],
)
def test_latency_includes_the_smallest_upload_and_the_backlog_of_a_slow_downlink(
    downlink_bytes_per_s, uplink_bytes_per_s, expected_ms
):
    budget = TurnBudget(
        interval_ms=INTERVAL_MS,
        pipeline_depth=4,
        byte_count=BYTE_COUNT,
        step_ms=1000,
        encode_ms=500,
        downlink_bytes_per_s=downlink_bytes_per_s,
        uplink_bytes_per_s=uplink_bytes_per_s,
    )
    assert estimate_latency_ms(budget) == expected_ms


@pytest.mark.parametrize(("startup_ms", "expected_ms"), [(900, 100 + 125), (3000, 2100 + 125)])
def test_latency_includes_the_startup_time_beyond_one_interval(startup_ms, expected_ms):
    budget = TurnBudget(interval_ms=1000, startup_ms=startup_ms, step_ms=100)
    assert estimate_latency_ms(budget) == expected_ms


def test_minimum_step_count_leaves_time_for_the_upload_before_a_short_deadline():
    device = Device(step_ms=5000, uplink_bytes_per_s=4e5)
    device.become_holder(due_in_ms=20_000, slack_ms=10_000)
    device.run_effects()
    upload_ms = 1000 * device.find_effect(effects.EncodeResult).byte_share * BYTE_COUNT / 4e5
    assert device.now_ms + upload_ms < device.core.turn.deadline_ms


def test_slow_downlink_skips_versions_and_trains_on_the_head_even_when_late():
    device = Device()
    device.follow_version(0, position=3)
    del device.results[effects.ObtainVersion]
    for version in (1, 2):
        device.follow_version(version, position=3 - version)
    device.become_holder(3, due_in_ms=-1000)
    device.results[effects.ObtainVersion] = "hash"
    device.run_effects()
    assert device.step_versions == [0] * 121 + [1, 3]
    assert device.find_effect(effects.EncodeResult)


def test_only_ledger_time_causes_a_withdrawal():
    device = Device()
    del device.results[effects.ObtainVersion]
    device.become_holder()
    device.run_effects()
    device.now_ms += 10 * INTERVAL_MS
    assert device.find_effect(effects.Withdraw) is None
    device.receive_reply(QueueState.ASSIGNED, turn=device.core.turn, time_ms=50_001)
    assert device.find_effect(effects.Withdraw).cause is WithdrawalCause.OUT_OF_TIME


def test_orderly_stop_ends_a_holders_training_and_submits_after_the_check():
    device = Device()
    device.become_holder()
    device.run_effects(1000 * MIN_STEP_COUNT)
    device.core.request_stop(StopMode.ORDERLY)
    device.receive_reply(QueueState.ASSIGNED, turn=device.core.turn)
    device.run_effects()
    assert len(device.step_versions) == MIN_STEP_COUNT + 1
    assert device.create_presence().progress < 1
    device.finish_effect(effects.EncodeResult, RESULT)
    assert device.create_presence().progress == 1
    device.finish_effect(effects.UploadResult)
    assert device.find_effect(effects.SubmitResult) is None
    device.finish_effect(effects.CheckResult, RESULT)
    assert not device.core.is_finished
    device.finish_effect(effects.SubmitResult)
    assert device.core.is_finished


def test_stop_waits_for_the_end_of_a_call_and_withdraws_from_its_assignment():
    device = Device()
    device.receive_reply(QueueState.CALLED)
    device.run_effects()
    assert device.create_presence().weights_hash == "hash"
    device.core.request_stop(StopMode.IMMEDIATE)
    device.receive_reply(QueueState.CALLED)
    assert (device.create_presence().weights_hash, device.core.is_finished) == (None, False)
    device.receive_reply(QueueState.ASSIGNED, turn=SUCCESSOR)
    assert device.find_effect(effects.Withdraw).cause is WithdrawalCause.STOPPED


def test_member_announces_no_weights_that_could_assign_its_next_turn():
    device = Device()
    device.follow_version(0, position=1)
    assert device.create_presence().weights_hash is None


def test_progress_follows_the_time_if_it_ends_the_turn():
    device = Device(max_step_count=1000)
    device.become_holder(due_in_ms=100_000)
    device.run_effects(80_000)
    assert 0.75 < device.create_presence().progress < 0.85
