"""Runs the `mirelay` command. Within the test's process, no event loop may be running."""

import asyncio
import json
import subprocess
import sys

from click.testing import CliRunner

from mirelay.cli.main import main
from tests.support.waiting import TIMEOUT_S


def run_mirelay(*arguments):
    """An unexpected exception propagates, since a user would see its traceback."""
    return CliRunner().invoke(main, [str(item) for item in arguments], catch_exceptions=False)


async def run_mirelay_process(*arguments):
    """Return the exit code, standard output and standard error of a child process."""
    command = [sys.executable, "-m", "mirelay", *map(str, arguments)]
    result = await asyncio.to_thread(
        subprocess.run, command, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    return result.returncode, result.stdout, result.stderr


def run_mirelay_json(*arguments):
    """Require success, and return the decoded output of `--json`."""
    result = run_mirelay(*arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def get_error_message(*arguments):
    """Require a failure, and return its single line of explanation."""
    result = run_mirelay(*arguments)
    assert (result.exit_code, result.stdout) == (1, ""), result.output
    (line,) = result.stderr.splitlines()
    return line
