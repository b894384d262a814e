"""Runs Python programs from the repository's root, as the documentation does."""

import contextlib
import os
import signal
import subprocess
import sys

from tests.smoke.datasets import ROOT_DIRECTORY

_PATCHED_MAIN = """
import sys, unittest.mock
sys.path.append("benchmarks")
import {module} as module
with unittest.mock.patch.multiple(module, **{constants!r}):
    module.main()
"""


@contextlib.contextmanager
def start_python(*arguments):
    """The process and its process group end with the context."""
    paths = [str(ROOT_DIRECTORY / "scenarios/custom"), os.environ.get("PYTHONPATH")]
    with subprocess.Popen(
        [sys.executable, *map(str, arguments)],
        cwd=ROOT_DIRECTORY,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(None, paths))},
        stdout=subprocess.PIPE,
        text=True,
        process_group=0,
    ) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def read_output(process):
    """Wait for a successful exit, and return the standard output."""
    output = process.communicate()[0]
    assert process.returncode == 0, output
    return output


def run_python(*arguments):
    with start_python(*arguments) as process:
        return read_output(process)


def run_with_constants(module, *arguments, **constants):
    """Run `module.main` with other values for those of its sizes that have no option."""
    return run_python("-c", _PATCHED_MAIN.format(module=module, constants=constants), *arguments)
