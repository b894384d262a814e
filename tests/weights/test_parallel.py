import subprocess
import sys

import pytest


@pytest.mark.skipif(sys.platform != "linux", reason="Needs sched_setaffinity.")
def test_core_count_follows_the_affinity():
    code = (
        "import os; os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]);"
        "from mirelay.weights.parallel import get_core_count; print(get_core_count())"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "1\n"
