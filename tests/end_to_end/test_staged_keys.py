"""Any later operator command deletes the secrets that a killed one has left (F925)."""

import asyncio
import signal
import sys

import pytest

from mirelay.operator.configuration.layout import SIGNING_KEY_FILE
from mirelay.storage.directories import stage_directory
from tests.support.commands import run_mirelay_json
from tests.support.end_to_end.staged_keys import _PREFIX

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "statement",
    [
        "asyncio.run(replacement.replace_replica(operator, 2, output, {}))",
        "write_and_kill(stage_network(output))",
        "write_and_kill(directories.create_temporary_directory(operator.directory))",
    ],
    ids=["replace", "init", "secret copy"],
)
async def test_unrelated_command_deletes_the_secrets(start_network, tmp_path, statement):
    directory = (await start_network(3)).operator.directory
    expected_paths = set(tmp_path.rglob(SIGNING_KEY_FILE))
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", _PREFIX + statement, directory, tmp_path / "[out]" / "new*"
    )
    assert await process.wait() == -signal.SIGKILL
    assert set(tmp_path.rglob(SIGNING_KEY_FILE)) > expected_paths
    run_mirelay_json("network", "voucher", 1, "--directory", directory)
    assert set(tmp_path.rglob(SIGNING_KEY_FILE)) == expected_paths


async def test_running_command_keeps_its_staging_directory(start_network, tmp_path):
    directory = (await start_network(1)).operator.directory
    with stage_directory(tmp_path / "new", record_directory=directory) as staging_directory:
        (staging_directory / "key").touch()
        run_mirelay_json("network", "voucher", 1, "--directory", directory)
    assert (tmp_path / "new/key").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F1724: the repetition needs the key")
async def test_killed_replacement_leaves_no_key_in_the_operator_directory(start_network, tmp_path):
    directory = (await start_network(3)).operator.directory
    statement = "asyncio.run(replacement.replace_replica(operator, 2, output, {}))"
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", _PREFIX + statement, directory, tmp_path / "new"
    )
    await process.wait()
    run_mirelay_json("network", "voucher", 1, "--directory", directory)
    assert not [path for path in directory.glob("replacement-*") if '"seed"' in path.read_text()]
