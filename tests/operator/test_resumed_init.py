"""`network init` resumes after an interruption, and never from the results of other inputs."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from mirelay.operator.genesis import creation
from mirelay.operator.genesis.phases import PhaseRunner
from tests.operator.regression_network import create_rows, write_regression_specification

LAST_LABEL = "Measuring the gate's limits"


@pytest.fixture
def specification(tmp_path, monkeypatch):
    """Its run was interrupted in the last phase that trains."""

    def interrupt_run(progress):
        if progress.label == LAST_LABEL:
            raise KeyboardInterrupt

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    monkeypatch.setenv("MIRELAY_PRECISION", "float32")  # Otherwise a timing selects it in each run.
    monkeypatch.setattr(creation, "check_new_process", lambda *_: None)  # It takes seconds.
    specification = write_regression_specification(tmp_path)
    with pytest.raises(KeyboardInterrupt):
        creation.initialize_network(specification, tmp_path / "network", PhaseRunner(interrupt_run))
    return specification


def run_init(specification, output_directory):
    reports = []
    model = creation.initialize_network(
        specification, output_directory, PhaseRunner(reports.append)
    )
    return model, {item.label for item in reports if item.is_restored}


@pytest.mark.slow
def test_resumed_run_equals_an_uninterrupted_one(specification, tmp_path):
    resumed, labels = run_init(specification, tmp_path / "network")
    expected, other_labels = run_init(specification, tmp_path / "other")

    assert {"Training version 0", "Measuring the metric at version 0"} < labels
    assert LAST_LABEL not in labels
    assert not other_labels
    assert resumed.weights.compute_hash() == expected.weights.compute_hash()
    assert (resumed.recipe, resumed.limits) == (expected.recipe, expected.limits)
    assert not list((tmp_path / "cache").rglob("init-*"))


@pytest.mark.parametrize(
    "changed", ["training_data", "secret_data", "task_file", "recipe", "result"]
)
def test_changed_input_or_damaged_result_is_not_restored(specification, tmp_path, changed):
    if changed == "recipe":
        specification = replace(specification, recipe={"learning_rate": 0.001})
    elif changed == "task_file":
        source = specification.task_file.read_text()
        specification.task_file.write_text(source.replace(".square()", ".abs()"))
    elif changed == "result":
        for path in (tmp_path / "cache").rglob("init-*/*"):
            path.write_bytes(path.read_bytes()[:-1])
    else:
        rows = np.load(path := getattr(specification, changed))
        rows[-1] = create_rows(1, seed=9)
        np.save(path, rows)
    assert run_init(specification, tmp_path / "network")[1] == set()


def test_result_is_not_restored_after_an_earlier_result_has_changed(tmp_path):
    def run_phases(first_value):
        (phases := PhaseRunner()).enable_saving(tmp_path, bytes(32))
        first = phases.run_phase("first", 0, lambda: first_value)
        paths = list(tmp_path.iterdir())
        return phases.run_phase("second", 0, lambda: 10 * first), paths

    _, (first_path,) = run_phases(1)
    assert run_phases(2)[0] == 10
    first_path.unlink()
    assert run_phases(2)[0] == 20


def test_estimate_follows_the_speed_of_the_current_or_the_previous_phase(monkeypatch):
    reports, clock = [], [0.0]
    monkeypatch.setattr(
        "mirelay.operator.genesis.phases.time", SimpleNamespace(monotonic=lambda: clock[0])
    )
    phases = PhaseRunner(reports.append)
    with phases.track_phase("first", expected_cost=100):
        clock[0] = 5
        phases.add_cost(25)
        assert (reports[-1].share, reports[-1].remaining_s) == (0.25, 15)
    with phases.track_phase("second", expected_cost=1000):
        assert reports[-1].remaining_s == 200
        phases.add_cost(2000)
        assert reports[-1].share < 1
