"""Ledger time stands still during an outage, so an estimate alone must not shorten a turn."""

import pytest

from mirelay.contributor import effects
from mirelay.contributor.pacing import MIN_BYTE_SHARE
from mirelay.protocol.api import QueueState
from tests.contributor.test_core import INTERVAL_MS, Device

STEP_COUNT = 16
OUTAGE_MS = 3 * INTERVAL_MS


def create_holder(blocked_type=None, outage_ms=0):
    """Return a holder whose effect of `blocked_type` has taken `outage_ms`, without a reply."""
    device = Device(max_step_count=STEP_COUNT)
    device.is_leader_reachable = False
    device.become_holder()
    if blocked_type is not None:
        result = device.results.pop(blocked_type)
        device.run_effects()
        device.now_ms += outage_ms
        device.results[blocked_type] = result
    device.run_effects()
    return device


@pytest.mark.parametrize(
    ("blocked_type", "outage_ms"),
    [
        (effects.ObtainVersion, OUTAGE_MS),
        (effects.ObtainVersion, 10_000),
        (effects.StartSession, OUTAGE_MS),
        (effects.RunStep, OUTAGE_MS),
    ],
)
def test_outage_reduces_neither_the_steps_nor_the_bytes(blocked_type, outage_ms):
    device = create_holder(blocked_type, outage_ms)
    assert device.find_effect(effects.EncodeResult) is None
    assert device.create_presence().seen_revision is None  # The leader must not hold the poll.
    device.receive_reply(QueueState.ASSIGNED, turn=device.core.turn, time_ms=100)
    device.run_effects()
    assert device.find_effect(effects.EncodeResult).byte_share == 1
    # The duration of a paused step enters `step_ms`, which permits fewer steps.
    assert len(device.step_versions) == STEP_COUNT or blocked_type is effects.RunStep


def test_reply_that_confirms_the_estimate_shrinks_the_segment():
    device = create_holder(effects.ObtainVersion, outage_ms=68_000)
    device.receive_reply(QueueState.ASSIGNED, turn=device.core.turn)
    assert device.find_effect(effects.EncodeResult).byte_share == pytest.approx(MIN_BYTE_SHARE)


def test_outage_that_delays_no_step_delays_no_encoding():
    device = create_holder()
    assert len(device.step_versions) == STEP_COUNT
    assert device.find_effect(effects.EncodeResult).byte_share == 1
