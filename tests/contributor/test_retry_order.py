"""A contributor whose remaining examples were all refused tries other ones in each turn."""

from types import SimpleNamespace

import numpy as np

from mirelay.contributor.examples import ExampleOrder
from mirelay.contributor.trainer import Trainer

TURN_SIZE = 100


def test_retries_rotate_through_the_refused_examples():
    ids = np.arange(3 * TURN_SIZE, dtype="<u8")
    trainer, refused_arrays = Trainer.__new__(Trainer), []
    trainer.runner = SimpleNamespace(task=object())
    trainer._order = ExampleOrder(ids, np.random.default_rng(0))
    for _ in range(15):
        trainer.select_examples(released_id_arrays=refused_arrays)
        assert sorted(trainer.indices) == list(ids)
        refused_arrays.append(ids[trainer.indices[:TURN_SIZE]])
        recent_ids = np.concatenate(refused_arrays[-3:])
        assert len(set(recent_ids)) == len(recent_ids)
