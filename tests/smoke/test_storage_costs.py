"""The benchmark of the replicas' costs runs to its end on a tiny model."""

from tests.smoke.processes import run_python


def test_storage_costs(tmp_path):
    options = ("--parameter-count=8192", "--version-count=2", "--interval-s=0")
    output = run_python("-m", "benchmarks.storage_costs", tmp_path, *options)
    assert "2 newcomers" in output
    assert "the replicas sent 100.0%" in output
