from pathlib import Path

import pytest

from mirelay.operator.configuration.parameter_rules import check_gate_timeout, check_parameter_rules
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.directories import estimate_network
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.weights.manifest import Manifest, TensorRole, TensorSpec


def create_inputs(million_count, **settings):
    paths = {"training_data": Path("training"), "secret_data": Path("secret")}
    tensors = tuple(
        TensorSpec(
            name=f"layer{index}", shape=(1000, 1000), dtype="float32", role=TensorRole.PARAMETER
        )
        for index in range(million_count)
    )
    return NetworkSpecification(task="none", **paths, **settings), Manifest(tensors)


@pytest.mark.parametrize(
    ("million_count", "step_ms", "centibits", "depth", "interval_ms", "min_hourly_count"),
    [(1, 50, 225, 10, 2000, 1800), (25, 1000, 96, 10, 2000, 1450), (200, 3700, 60, 5, 9400, 300)],
)
def test_pace_follows_the_handoff_cost(
    million_count, step_ms, centibits, depth, interval_ms, min_hourly_count
):
    inputs = create_inputs(million_count)
    parameters = derive_handoff_budget(*inputs, step_ms).parameters
    assert (parameters.centibits_per_parameter, parameters.interval_ms) == (centibits, interval_ms)
    assert parameters.pipeline_depth == depth
    hourly_count = estimate_network(*inputs, step_ms).turn_count / 24
    assert min_hourly_count <= hourly_count <= 1.05 * min_hourly_count


@pytest.mark.parametrize("uplink_mbit_s", [0.1, 20, 1000])
@pytest.mark.parametrize("step_ms", [0, 3000, 60_000])
def test_derived_slot_fits_a_step_and_an_upload(uplink_mbit_s, step_ms):
    inputs = create_inputs(25, uplink_mbit_s=uplink_mbit_s)
    parameters, turn_bytes, _ = derive_handoff_budget(*inputs, step_ms)
    check_parameter_rules(parameters)
    check_gate_timeout(parameters)
    assert parameters.slot_ms > step_ms + 8 * turn_bytes / (1000 * uplink_mbit_s)


def test_specified_values_are_kept():
    values = {"pipeline_depth": 12, "slot_ms": 7000, "centibits_per_parameter": 30}
    inputs = create_inputs(200, turn_seconds=180, parameters=values)
    parameters = derive_handoff_budget(*inputs, 9000).parameters
    assert {name: getattr(parameters, name) for name in values} == values
    assert parameters.turn_duration_ms == 180_000
