"""The benchmark of long chains adds replicas, empties disks, and checks the promises."""

from tests.smoke.processes import run_python


def test_endurance(tmp_path):
    options = "--block-count=2", "--block-length=100", "--fault-interval=100"

    output = run_python("-m", "benchmarks.endurance", tmp_path / "run", *options)

    assert "| Memory of replica-0, MB |" in output
    assert "200 versions from 200 accounts" in output
    assert "'empty_disk': 1" in output
    assert "0 crashes, 0 violations." in output
