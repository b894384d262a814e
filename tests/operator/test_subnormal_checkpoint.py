"""A processor in flush-to-zero mode computes the same child of version 0 (F1723)."""

import torch
from msgspec.structs import replace

from mirelay.operator.genesis.creation import create_initial_model
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.weights.segment import create_child, encode_turn
from mirelay.weights.snapshot import save_weights
from tests.contributor.network import calibrate_once, create_specification


def test_child_of_a_checkpoint_with_subnormals_has_one_hash(tmp_path):
    (weights := calibrate_once().weights.copy()).parameters[:8] = 1e-42
    save_weights(weights, checkpoint := tmp_path / "checkpoint")
    with reserve_replicas(1) as replicas:
        specification = replace(create_specification(tmp_path, replicas), checkpoint=checkpoint)
        parent = create_initial_model(specification).weights
    (trained := parent.copy()).parameters[8:] *= 1.01
    torch.set_flush_denormal(True)
    try:
        segments, child = encode_turn(parent, "0" * 64, 1, trained, 4)
    finally:
        torch.set_flush_denormal(False)
    decoded = create_child(parent, segments, parent_hash="0" * 64, turn_id=1)
    assert decoded.compute_hash() == child.compute_hash()
