"""F1563: at 20 s a turn, a challenger had 100 s to download a version and find a trigger."""

import pytest
from msgspec.structs import replace

from mirelay.operator.genesis import creation
from tests.operator.regression_network import write_regression_specification

EVIDENCE_SOURCE = "RegressionTask.parse_evidence = lambda self, text: None\n"


@pytest.mark.parametrize(
    ("source", "turn_seconds", "parameters", "expected_ms"),
    [
        (EVIDENCE_SOURCE, 20, {}, 900_000),
        (EVIDENCE_SOURCE, None, {}, 900_000),
        (EVIDENCE_SOURCE, 600, {}, 3_000_000),
        (EVIDENCE_SOURCE, 20, {"window_ms": 30_000}, 30_000),
        ("", 20, {}, 100_000),
    ],
)
def test_default_window_leaves_time_to_find_evidence(
    tmp_path, monkeypatch, source, turn_seconds, parameters, expected_ms
):
    def stop_after_loading(specification, inputs, phases):
        budget = creation.derive_handoff_budget(specification, inputs.weights.manifest)
        raise StopIteration(budget.parameters.window_ms)

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(creation, "check_new_process", lambda *_: None)  # It takes seconds.
    monkeypatch.setattr(creation, "_fit_checked_model", stop_after_loading)
    specification = write_regression_specification(tmp_path, source, turn_seconds=turn_seconds)
    with pytest.raises(StopIteration) as stop:
        creation.initialize_network(
            replace(specification, parameters=parameters), tmp_path / "network"
        )
    assert stop.value.value == expected_ms
