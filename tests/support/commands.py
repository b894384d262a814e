"""Runs the `mirelay` command. Within the test's process, no event loop may be running."""

import asyncio
import itertools
import json
import os
import re
import tempfile
from pathlib import Path

from click.testing import CliRunner

from mirelay.cli.main import main
from tests.support.fork_server import ForkedProcess
from tests.support.waiting import TIMEOUT_S

_PROGRESS_PATTERN = re.compile(r"\w+ing [^:]+: (started|(running for|finished in|\d+%,) .*)")


def run_mirelay(*arguments):
    """An unexpected exception propagates, since a user would see its traceback."""
    return CliRunner().invoke(main, [str(item) for item in arguments], catch_exceptions=False)


async def run_mirelay_process(*arguments):
    """Return the exit code, standard output and standard error of a child process."""
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "stdout"), Path(directory, "stderr")
        process = ForkedProcess(list(map(str, arguments)), paths, dict(os.environ), os.getpgrp())
        try:
            exit_code = await asyncio.to_thread(process.wait, TIMEOUT_S)
        finally:
            process.kill()
        return exit_code, *(path.read_text() for path in paths)


def run_mirelay_json(*arguments):
    """Require success, and return the decoded output of `--json`."""
    result = run_mirelay(*arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def get_error_message(*arguments):
    """Require a failure, and return its single line of explanation."""
    result = run_mirelay(*arguments)
    assert (result.exit_code, result.stdout) == (1, ""), result.output
    (line,) = itertools.filterfalse(_PROGRESS_PATTERN.fullmatch, result.stderr.splitlines())
    return line
