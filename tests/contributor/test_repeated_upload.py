import pytest

from mirelay.contributor import effects
from mirelay.protocol.api import SlotState
from tests.support.contributor.core import RESULT, Device


def create_device():
    device = Device(max_step_count=10, required_step_count=4)
    device.results |= dict.fromkeys([effects.EncodeResult, effects.SaveResult], RESULT)
    return device


def test_result_is_uploaded_only_once_it_may_be_submitted():
    """F1106: an earlier slot usually wins, and the next upload would reveal one step."""
    device = create_device()
    for version in range(2):
        device.follow_version(version, SlotState.PREPARE)
        assert device.step_versions[-1] == version
        assert device.find_effect(effects.UploadResult) is None
    device.follow_version(1, SlotState.SUBMIT)
    assert device.find_effect(effects.UploadResult).result is RESULT


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F1106: two uploads of an overtaken member differ by one step",
)
def test_two_uploads_differ_by_no_step_or_by_the_minimum():
    device = create_device()
    device.results[effects.UploadResult] = None
    device.follow_version(0, SlotState.SUBMIT)
    first_step_count = len(device.step_versions)
    device.follow_version(1, SlotState.SUBMIT)
    assert len(device.step_versions) - first_step_count not in (1, 2, 3)
