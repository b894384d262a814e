import itertools
from types import SimpleNamespace

import msgspec
import pytest

from mirelay.protocol.commands import GateDecision
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.calibration import Calibration
from mirelay.validation.calibrator import CalibrationError, calibrate
from mirelay.validation.evaluator import Estimate
from mirelay.validation.failures import CheckFailedError
from mirelay.validation.slope import check_anchor_slope, check_parent_slope
from tests.tasks.example_tasks import MaskedAutoencoderTask, VectorDataset


def run_calibration(learning_rate=0.003, **overrides):
    arguments = {
        "training_data": VectorDataset(1, 8192),
        "secret_data": VectorDataset(2, 4096),
        "public_data": VectorDataset(3, 256),
        "turn_seconds": 12,
        "bits_per_parameter": 2.25,
        "seed": 0,
        "step_count": 10,
    }
    return calibrate(ModelRunner(MaskedAutoencoderTask(learning_rate)), **arguments | overrides)


def test_fixed_step_count_gives_a_reproducible_result():
    (first_weights, first), (second_weights, second) = run_calibration(), run_calibration()
    assert (first, first_weights.compute_hash()) == (second, second_weights.compute_hash())


def test_step_count_is_measured_and_progress_is_reported(monkeypatch):
    monkeypatch.setattr(
        "mirelay.tasks.runner.time", SimpleNamespace(monotonic=itertools.count().__next__)
    )
    progress_values = []
    _, calibration = run_calibration(step_count=None, on_progress=progress_values.append)
    assert calibration.step_count == 12
    assert progress_values[-1] == 1


@pytest.mark.parametrize(("turn_index", "step_duration_s"), [(1, 3), (1, 0.5), (3, 3)])
def test_one_outlying_turn_does_not_set_the_step_count(monkeypatch, turn_index, step_duration_s):
    progress_values = []
    times = itertools.accumulate(
        step_duration_s if len(progress_values) == turn_index else 1 for _ in itertools.count()
    )
    monkeypatch.setattr("mirelay.tasks.runner.time", SimpleNamespace(monotonic=times.__next__))
    _, calibration = run_calibration(step_count=None, on_progress=progress_values.append)
    assert calibration.step_count == 12


@pytest.mark.parametrize(
    ("has_shifted_data", "expected_decision"),
    [(False, GateDecision.REJECT), (True, GateDecision.INCONCLUSIVE)],
)
def test_shifted_data_forfeits_an_uphill_turn_at_the_parent_only(
    monkeypatch, has_shifted_data, expected_decision
):
    if has_shifted_data:  # The default of a task that declares nothing.
        monkeypatch.delattr(MaskedAutoencoderTask, "has_matched_data")
    _, calibration = run_calibration()
    assert (calibration.max_span_share >= 0.75) is has_shifted_data
    slopes = [Estimate(mean=-0.1, deviation=1.0, example_count=8192)]
    with pytest.raises(CheckFailedError) as anchor_failure:
        check_anchor_slope(slopes, calibration)
    assert anchor_failure.value.decision is expected_decision
    with pytest.raises(CheckFailedError) as parent_failure:
        check_parent_slope(slopes, 1.0, calibration)
    assert parent_failure.value.decision is GateDecision.REJECT


def test_json_round_trip_checks_the_format_version():
    _, calibration = run_calibration()
    encoded = msgspec.json.encode(calibration)
    assert msgspec.json.decode(encoded, type=Calibration) == calibration
    with pytest.raises(msgspec.ValidationError, match="format_version 2"):
        msgspec.convert(msgspec.json.decode(encoded) | {"format_version": 2}, Calibration)


@pytest.mark.parametrize(
    ("overrides", "expected_message"),
    [
        ({"secret_data": VectorDataset(2, 100)}, "secret_data has 100 examples"),
        ({"training_data": VectorDataset(1, 100)}, "training_data has 100 examples"),
        (
            {"public_data": VectorDataset(2, 4096)},
            "secret_data and public_data share 4096 examples",
        ),
        ({"learning_rate": 0.0}, "lengthen the turns"),
        ({"learning_rate": 1e20}, "lower the learning rate"),
    ],
)
def test_unusable_input_is_refused(overrides, expected_message):
    with pytest.raises(CalibrationError, match=expected_message):
        run_calibration(**overrides)
