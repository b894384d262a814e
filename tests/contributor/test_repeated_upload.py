import pytest

from mirelay.contributor import effects
from mirelay.protocol.api import SlotState
from tests.contributor.test_core import RESULT, Device


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="F1106: two uploads of an overtaken member differ by one step",
)
def test_two_uploads_differ_by_no_step_or_by_the_minimum():
    device = Device(max_step_count=10, required_step_count=4)
    device.results |= {effects.EncodeResult: RESULT, effects.UploadResult: None}
    device.results[effects.CheckResult] = RESULT
    device.follow_version(0, SlotState.PREPARE)
    first_step_count = len(device.step_versions)
    device.follow_version(1, SlotState.PREPARE)
    assert len(device.step_versions) - first_step_count not in (1, 2, 3)
