"""The decisions of `ContributorCore` in virtual time. tests/deterministic adds faults."""

import pytest
from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.contributor.pacing import MIN_BYTE_SHARE, MIN_STEP_COUNT
from mirelay.contributor.submission import EncodedTurn, SelfCheckError
from mirelay.contributor.turn_machine import StopMode
from mirelay.protocol.api import DRAW_SIZE, QueueState, SlotState
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.support.contributor.core import BUDGET, RESULT, TURN, Device

DELIVERY_TYPES = (
    effects.EncodeResult,
    effects.SaveResult,
    effects.UploadResult,
    effects.SubmitResult,
)


def test_small_collection_is_ready_early_and_keeps_one_batch_for_its_parent():
    device = Device(max_step_count=18)
    for version in range(3):
        device.follow_version(version)
        assert (device.now_ms, device.create_presence().progress) == (17_000, 1)
    assert device.find_effect(effects.EncodeResult) is None
    device.follow_version(3, SlotState.PREPARE)
    assert device.step_versions == [0] * 17 + [3]
    assert device.find_effect(effects.EncodeResult).byte_share == 1


@pytest.mark.parametrize(("step_ms", "expected_count"), [(1000, 240), (20_000, 7)])
def test_ready_member_continues_to_train_only_with_short_steps(step_ms, expected_count):
    device = Device(step_ms=step_ms)
    device.receive_head()
    device.run_effects(120_000)
    assert device.create_presence().progress == 0.75
    device.run_effects(120_000)
    assert (len(device.step_versions), device.create_presence().progress) == (expected_count, 1)


@pytest.mark.parametrize(("bytes_per_s", "expected"), [(1e6, 0.66), (1e4, MIN_BYTE_SHARE)])
def test_slow_uplink_sends_the_bytes_that_arrive_in_time(bytes_per_s, expected):
    device = Device(max_step_count=10, uplink_bytes_per_s=bytes_per_s)
    device.follow_version()
    device.follow_version(slot=SlotState.SUBMIT)
    assert device.find_effect(effects.EncodeResult).byte_share == pytest.approx(expected)


def test_slow_downlink_skips_versions_and_trains_on_the_head_even_when_late():
    device = Device()
    device.follow_version()
    del device.results[effects.ObtainVersion]
    for version in (1, 2, 3):
        device.follow_version(version)
    device.follow_version(3, SlotState.SUBMIT)
    assert device.find_effect(effects.EncodeResult) is None
    device.results[effects.ObtainVersion] = "hash"
    device.run_effects()
    assert device.step_versions == [0] * 161 + [3]
    assert device.find_effect(effects.EncodeResult)


@pytest.mark.parametrize("running_type", [effects.RunStep, *DELIVERY_TYPES])
def test_new_head_during_any_effect_gives_a_new_step_and_result(running_type):
    device = Device(max_step_count=1)
    results = device.results.copy()
    device.results |= dict.fromkeys(DELIVERY_TYPES, RESULT)
    del device.results[running_type]
    device.follow_version(slot=SlotState.SUBMIT)
    effect = device.find_effect(running_type)
    assert effect is not None
    device.receive_head(1, SlotState.SUBMIT)
    device.core.handle_result(device.now_ms, effect, RESULT)
    result = replace(RESULT, parent_hash="hash 1")
    device.results = results | dict.fromkeys(DELIVERY_TYPES[:-1], result)
    device.run_effects()
    submission = device.find_effect(effects.SubmitResult)
    assert (submission.result, submission.turn.parent_version) == (result, 1)
    assert device.step_versions[-1] == 1


def test_result_is_uploaded_after_its_check_and_submitted_after_it_is_saved():
    device = Device(max_step_count=1)
    device.follow_version(slot=SlotState.SUBMIT)
    assert device.find_effect(effects.UploadResult) is None
    device.finish_effect(effects.EncodeResult, RESULT)
    device.finish_effect(effects.UploadResult)
    assert device.find_effect(effects.SubmitResult) is None
    device.finish_effect(effects.SaveResult)
    assert device.find_effect(effects.SubmitResult).result is RESULT


def test_damaged_parent_withdraws_an_uploaded_result():
    device = Device(max_step_count=1)
    device.results |= dict.fromkeys(DELIVERY_TYPES, RESULT)
    device.results[effects.SaveResult] = SelfCheckError()
    device.follow_version(slot=SlotState.SUBMIT)
    assert device.find_effect(effects.Withdraw).cause is WithdrawalCause.SELF_CHECK


@pytest.mark.parametrize("code", [ErrorCode.STALE_PARENT, ErrorCode.SLOT_UNAVAILABLE])
def test_overtaken_saved_result_is_trained_again(code):
    device = Device(max_step_count=10)
    device.results |= {effects.LoadResult: RESULT, effects.UploadResult: None}
    device.follow_version(slot=SlotState.SUBMIT)
    assert device.step_versions == []
    device.core.handle_refusal(0, device.find_effect(effects.SubmitResult), RequestError(code, ""))
    assert device.find_effect(effects.SubmitResult).delay_ms > 0
    device.follow_version(1, SlotState.SUBMIT)
    assert device.step_versions == [1] * 10
    assert device.find_effect(effects.SubmitResult) is None


def test_late_member_runs_the_required_steps():
    device = Device(required_step_count=32)
    device.now_ms = BUDGET.timeout_ms
    device.follow_version(slot=SlotState.SUBMIT)
    assert len(device.step_versions) == 32
    assert device.find_effect(effects.EncodeResult)


def test_stop_before_the_required_steps_withdraws():
    device = Device(required_step_count=32)
    device.receive_head(slot=SlotState.SUBMIT)
    device.run_effects(30_000)
    device.core.request_stop(StopMode.ORDERLY)
    device.receive_head(slot=SlotState.SUBMIT)
    assert device.find_effect(effects.Withdraw).cause is WithdrawalCause.STOPPED


@pytest.mark.parametrize(
    "blocked_type", [effects.ObtainVersion, effects.StartSession, effects.RunStep]
)
def test_outage_that_stops_ledger_time_does_not_reduce_the_steps(blocked_type):
    device = Device(max_step_count=16)
    device.is_leader_reachable = False
    result = device.results.pop(blocked_type)
    device.follow_version()
    device.now_ms += BUDGET.timeout_ms
    device.results[blocked_type] = result
    device.run_effects(1000)
    device.receive_reply(QueueState.ASSIGNED, turn=TURN, time_ms=100, slot=SlotState.SUBMIT)
    device.run_effects()
    assert len(device.step_versions) == 16
    assert device.find_effect(effects.EncodeResult).byte_share == 1


def test_orderly_stop_ends_the_training_and_submits_after_the_check():
    device = Device()
    device.receive_head()
    device.run_effects(1000 * MIN_STEP_COUNT)
    device.core.request_stop(StopMode.ORDERLY)
    device.follow_version()
    assert (len(device.step_versions), device.create_presence().progress) == (MIN_STEP_COUNT + 1, 1)
    device.follow_version(slot=SlotState.SUBMIT)
    device.finish_effect(effects.EncodeResult, RESULT)
    device.finish_effect(effects.UploadResult)
    assert device.find_effect(effects.SubmitResult) is None
    device.finish_effect(effects.SaveResult, RESULT)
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
    device.receive_reply(QueueState.ASSIGNED, turn=TURN)
    assert device.find_effect(effects.Withdraw).cause is WithdrawalCause.STOPPED


def test_frozen_layers_are_computed_between_the_draw_and_the_turn():
    device = Device()
    device.core.has_frozen_layers = True
    for position, device.core.is_available in ((DRAW_SIZE, True), (0, False), (0, True)):
        assert device.find_effect(effects.FillCache) is None
        device.receive_reply(QueueState.WAITING, position=position)
        device.run_effects()
    device.finish_effect(effects.FillCache, True)
    assert device.core.create_presence("device", 1).weights_hash is None

    device.receive_reply(QueueState.CALLED, 1)
    device.run_effects()
    assert device.core.create_presence("device", 2).weights_hash is None
    device.finish_effect(effects.FillCache, False)
    device.run_effects()
    assert device.core.create_presence("device", 3).weights_hash == "hash"
    device.receive_head(1)
    assert device.find_effect(effects.FillCache) is None


def create_split_device(*, has_first_segment=True):
    device = Device(max_step_count=18, can_split_step=True)
    device.follow_version()
    device.follow_version(1)
    assert device.find_effect(effects.RebaseSession) is None
    device.finish_effect(effects.RunPartialStep)
    device.follow_version(2)
    assert device.create_presence().progress < 1
    device.finish_effect(effects.EncodeFirstSegment, has_first_segment)
    device.run_effects()
    assert device.create_presence().progress == 1
    return device


@pytest.mark.parametrize("has_first_segment", [False, True])
def test_first_segment_is_uploaded_before_the_head_is_downloaded(has_first_segment):
    device = create_split_device(has_first_segment=has_first_segment)
    device.receive_head(3, SlotState.PREPARE)
    assert device.find_effect(effects.UploadFirstSegment) is None
    device.receive_head(3, SlotState.SUBMIT)
    assert device.find_effect(effects.ObtainVersion)
    assert (device.find_effect(effects.UploadFirstSegment) is not None) == has_first_segment
    device.run_effects()
    assert device.step_versions == [0] * 17 + [3]
    device.finish_effect(effects.EncodeResult, EncodedTurn(1, "hash 3", (), "", b""))
    if has_first_segment:
        assert device.find_effect(effects.UploadResult) is None
        device.finish_effect(effects.UploadFirstSegment)
    assert device.find_effect(effects.UploadResult)
    assert device.find_effect(effects.UploadFirstSegment) is None


def test_overtaken_member_uploads_its_first_segment_again_in_its_next_slot():
    device = create_split_device()
    device.follow_version(3, SlotState.SUBMIT)
    device.receive_head(4)
    assert device.find_effect(effects.UploadFirstSegment) is None
    device.receive_head(5, SlotState.SUBMIT)
    assert device.find_effect(effects.UploadFirstSegment).turn.parent_version == 5
