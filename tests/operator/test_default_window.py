"""F1563: at 20 s a turn, a challenger had 100 s to download a version and find a trigger."""

import pytest
from msgspec.structs import replace

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis import creation
from mirelay.protocol.config_files import load_config
from tests.operator.regression_network import write_regression_specification
from tests.support.known_bugs import expect_failure
from tests.support.operator.specification import EXAMPLES_DIRECTORY

EVIDENCE_SOURCE = "RegressionTask.parse_evidence = lambda self, text: None\n"


@pytest.fixture
def derive_window_ms(tmp_path, monkeypatch):
    def stop_after_loading(specification, inputs, phases):
        budget = creation.derive_handoff_budget(specification, inputs.weights.manifest)
        raise StopIteration(budget.parameters.window_ms)

    def derive_window_ms(specification):
        with pytest.raises(StopIteration) as stop:
            creation.initialize_network(specification, tmp_path / "network")
        return stop.value.value

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setattr(creation, "check_new_process", lambda *_: None)  # It takes seconds.
    monkeypatch.setattr(creation, "_fit_checked_model", stop_after_loading)
    return derive_window_ms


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
    tmp_path, derive_window_ms, source, turn_seconds, parameters, expected_ms
):
    specification = write_regression_specification(tmp_path, source, turn_seconds=turn_seconds)
    assert derive_window_ms(replace(specification, parameters=parameters)) == expected_ms


@expect_failure("F1563: synthetic-images keeps 5 turn durations, however short they are")
def test_default_window_of_short_turns_is_no_shorter_than_that_of_the_nominal_turn(
    derive_window_ms,
):
    specification = load_config(EXAMPLES_DIRECTORY / "network.toml", NetworkSpecification)
    assert derive_window_ms(replace(specification, turn_seconds=20)) >= 5 * 180_000
