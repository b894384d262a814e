import asyncio
import itertools
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from mirelay.protocol import events
from mirelay.simulation.cluster.pipes import watch_pipe, write_line
from mirelay.simulation.faults.schedule import assign_roles, draw_faults, is_within_fault_model
from mirelay.simulation.faults.settings import FaultKind, NodeRole, RandomFaults, Trigger
from mirelay.simulation.faults.triggers import TriggerDetector
from mirelay.simulation.progress import RunProgress

SERIES = RandomFaults(
    count=1,
    kinds=(FaultKind.KILL, FaultKind.CORRUPT_LOG),
    targets=("leader", "holder"),
    triggers=tuple(Trigger),
)


def take_draws(seed):
    return list(itertools.islice(draw_faults(SERIES, random.Random(seed)), 30))


def test_draws_depend_only_on_the_seed():
    assert take_draws(1) == take_draws(1) != take_draws(2)


def test_draws_cover_every_applicable_combination_equally():
    counts = Counter((fault.kind, fault.target) for _, fault in take_draws(1))
    assert counts == {("kill", "leader"): 10, ("kill", "holder"): 10, ("corrupt_log", "leader"): 10}


async def test_slot_fires_the_promotion_trigger_and_makes_a_holder_until_the_next_version(tmp_path):
    triggers, progress = TriggerDetector(), RunProgress(dict.fromkeys("ab", "honest"))
    for turn_id, account_id in enumerate("ab", start=1):
        progress.apply_event(events.TurnAssigned(turn_id, account_id, 0, "", 400, 0), 0)
    with watch_pipe(path := tmp_path / "slots", triggers.observe_slots):
        asyncio.get_running_loop().call_soon(write_line, path, "2 0")
        await triggers.wait_for_trigger(Trigger.PROMOTION)
    assert assign_roles(progress, triggers.slot_versions) == {"a": "successor", "b": "holder"}
    progress.apply_event(events.VersionAccepted(1, 0, "", 1, 0, reasons=()), 1)
    assert assign_roles(progress, triggers.slot_versions) == {"b": "successor"}


@pytest.mark.parametrize(
    ("target_ids", "lost_ids", "expected"),
    [
        ([0, 1], [], True),
        ([0], [1], True),
        ([0], [0], False),
        ([0], [1, 2], False),
        ([5], [1, 2], True),
    ],
)
def test_at_most_a_minority_of_replicas_loses_state(target_ids, lost_ids, expected):
    nodes = [Mock(role=NodeRole.REPLICA) for _ in range(5)] + [Mock(role=NodeRole.VALIDATOR)]
    targets, lost = ([nodes[index] for index in ids] for ids in (target_ids, lost_ids))
    assert is_within_fault_model(SimpleNamespace(minority_count=2), targets, lost) == expected
