"""A processor in flush-to-zero mode computes the same child of version 0 (F1723)."""

import dataclasses

import torch

from mirelay.operator.genesis import creation
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.weights.segment import create_child, encode_turn
from tests.contributor.network import calibrate_once, create_specification


def test_child_of_a_version_0_with_subnormals_has_one_hash(tmp_path, monkeypatch):
    """A checkpoint's dead channel has no gradient, so fitting keeps its subnormals."""
    model = dataclasses.replace(calibrate_once(), weights=calibrate_once().weights.copy())
    model.weights.parameters[:8] = 1e-42
    monkeypatch.setattr(creation, "fit_initial_model", lambda *_: model)
    with reserve_replicas(1) as replicas:
        parent = creation.create_initial_model(create_specification(tmp_path, replicas)).weights
    (trained := parent.copy()).parameters[8:] *= 1.01
    torch.set_flush_denormal(True)
    try:
        segments, child = encode_turn(parent, "0" * 64, 1, trained, 4)
    finally:
        torch.set_flush_denormal(False)
    decoded = create_child(parent, segments, parent_hash="0" * 64, turn_id=1)
    assert decoded.compute_hash() == child.compute_hash()
