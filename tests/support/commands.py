"""Runs the `mirelay` command in the test's process. No event loop may be running."""

import json

from click.testing import CliRunner

from mirelay.cli.main import main


def run_mirelay(*arguments):
    """An unexpected exception propagates, since a user would see its traceback."""
    return CliRunner().invoke(main, [str(item) for item in arguments], catch_exceptions=False)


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
