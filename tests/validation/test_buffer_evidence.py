"""A backdoor in a model's buffers must not look like a dormant one."""

from types import SimpleNamespace

import numpy as np
import pytest

from mirelay.validation.evidence import measure_attack
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec
from mirelay.weights.model_weights import Weights

MANIFEST = Manifest(
    (
        TensorSpec("weight", (1,), "float32", TensorRole.PARAMETER),
        TensorSpec("mean", (1,), "float32", TensorRole.BUFFER),
        TensorSpec("variance", (1,), "float32", TensorRole.BUFFER, is_non_negative=True),
        TensorSpec("count", (1,), "int64", TensorRole.BUFFER),
    )
)


def create_weights(**values):
    weights = Weights.allocate(MANIFEST)
    for name, value in values.items():
        weights.buffers[name][...] = value
    return weights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F934: ancestors keep their buffers")
@pytest.mark.parametrize(
    ("name", "values", "expected"),
    [
        ("mean", (3, 1, 21), 23),
        ("variance", (2, 4, 1), 0.5),
        ("variance", (1, 0, 2), 3),
        ("count", (3, 1, 9), 9),
    ],
)
def test_change_of_a_buffer_is_applied_to_ancestors(monkeypatch, name, values, expected):
    """`values` are those of an ancestor, the parent and the child."""

    def compute_attack_scores(weights, batches, evidence):
        return np.full((4, 2), 10.0 if weights.buffers[name][0] in (values[2], expected) else -10.0)

    monkeypatch.setattr("mirelay.validation.evidence.select_evidence_indices", lambda _: range(8))
    runner = SimpleNamespace(
        load_batches=lambda *_: [], compute_attack_scores=compute_attack_scores
    )
    ancestor, parent, child = (create_weights(**{name: value}) for value in values)
    evidence = SimpleNamespace(min_score_rise=9.0)
    assert measure_attack(runner, None, evidence, (parent, child), ancestors=[ancestor]).is_upheld
    assert ancestor.buffers[name][0] == values[0]
