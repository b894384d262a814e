"""F1788: on busy cores, a spinning OpenMP thread delays the one for which it waits."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

EXAMPLE_PATH = Path(__file__).parents[1] / "examples" / "network.toml"


@pytest.mark.skipif(sys.platform != "linux", reason="Only libgomp prints its spin count.")
@pytest.mark.parametrize(
    ("variables", "is_spinning"), [({}, False), ({"OMP_WAIT_POLICY": "ACTIVE"}, True)]
)
def test_threads_of_a_command_spin_for_long_only_on_request(tmp_path, variables, is_spinning):
    environment = {key: value for key, value in os.environ.items() if "OMP_" not in key}
    environment |= {"OMP_DISPLAY_ENV": "VERBOSE", **variables}
    command = [sys.executable, "-m", "mirelay", "network", "init", EXAMPLE_PATH, "--dry-run"]
    with subprocess.Popen(
        command, cwd=tmp_path, env=environment, stderr=subprocess.PIPE, text=True
    ) as process:
        matches = (re.search(r"GOMP_SPINCOUNT = '(\d+)'", line) for line in process.stderr)
        spin_count = int(next(filter(None, matches))[1])
        process.kill()
    assert (spin_count > 10_000) == is_spinning
