import errno
import os
from pathlib import Path

import click
import pytest

from mirelay.cli.common import report_expected_errors
from mirelay.storage import files


@pytest.mark.parametrize("code", [errno.ENOSPC, errno.EDQUOT])
async def test_read_on_a_full_disk_names_the_path(network, monkeypatch, code):
    state = await network.create_account()
    (path := state.path / "index.json").unlink()
    fsync_file = files.fsync_file

    def fail_in_state_directory(descriptor):
        if os.fstat(descriptor) in map(Path.stat, state.path.iterdir()):
            raise OSError(code, os.strerror(code))
        fsync_file(descriptor)

    monkeypatch.setattr(files, "fsync_file", fail_in_state_directory)
    with pytest.raises(click.ClickException) as raised, report_expected_errors():
        async with state.create_client() as client:
            await client.get_status()
    assert raised.value.message.startswith(f"Cannot write {path}: {os.strerror(code)}. Free some")
    assert not list(state.path.glob(".*.tmp"))
