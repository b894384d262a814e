"""benchmarks/undo.py runs on a short chain."""

from tests.smoke.processes import run_python


def test_undo():
    arguments = "--attack=backdoor", "--delay=2", "--precision=float32"
    output = run_python("-m", "benchmarks.undo", "scenarios/protocol-cheaters.toml", *arguments)
    assert '"min_percent": 100' in output
