import itertools
import random
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from mirelay.simulation.faults.schedule import draw_faults, is_within_fault_model
from mirelay.simulation.faults.settings import FaultKind, NodeRole, RandomFaults, Trigger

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
