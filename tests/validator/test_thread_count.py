"""NumPy and torch read their thread counts from the environment when they load."""

import os
import subprocess
import sys

import pytest

_PROGRAM = """
import os, sys, types
from mirelay.cli import main, validator

def print_thread_limit(event, arguments):
    if event == "import" and arguments[0] == "numpy":
        print(os.environ["OMP_NUM_THREADS"], os.environ["OPENBLAS_NUM_THREADS"], flush=True)
        os._exit(0)

assert "numpy" not in sys.modules
sys.addaudithook(print_thread_limit)
validator.load_config = lambda *arguments: types.SimpleNamespace(thread_count=int(sys.argv[1]))
main.main(["validator", "config.toml"])
"""


@pytest.mark.parametrize(("thread_count", "expected"), [("2", b"2 1\n"), ("0", b"7 1\n")])
def test_thread_count_applies_to_torch_and_numpy_is_serial(thread_count, expected):
    environment = os.environ | {"OMP_NUM_THREADS": "7", "OPENBLAS_NUM_THREADS": "7"}
    command = [sys.executable, "-c", _PROGRAM, thread_count]
    assert subprocess.check_output(command, env=environment) == expected
