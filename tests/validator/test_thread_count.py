"""`thread_count` must also limit NumPy's BLAS, which reads its variable when NumPy loads."""

import os
import subprocess
import sys

_PROGRAM = """
import os, sys, types
from mirelay.cli import validator

def print_thread_limit(event, arguments):
    if event == "import" and arguments[0] == "numpy":
        print(os.environ["OPENBLAS_NUM_THREADS"], flush=True)
        os._exit(0)

assert "numpy" not in sys.modules
sys.addaudithook(print_thread_limit)
validator.load_config = lambda *arguments: types.SimpleNamespace(thread_count=2)
validator.validator(["config.toml"])
"""


def test_thread_count_is_in_the_environment_when_numpy_loads():
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "7"}
    assert subprocess.check_output([sys.executable, "-c", _PROGRAM], env=environment) == b"2\n"
