import asyncio
import os
import sys
from contextlib import asynccontextmanager

import pytest

from mirelay.contributor.service.settings import LOG_FILE_NAME
from tests.contributor.network import TIMEOUT_S
from tests.support.contributor.commands import run_python


class Service:
    def __init__(self, state):
        self.state = state

    async def run_command(self, *arguments, exit_code=0):
        arguments = ("-m", "mirelay", "service", *arguments, "--directory", self.state.path)
        code, stdout, stderr = await run_python(self.state.path, *arguments)
        assert (code, "Traceback" in stderr) == (exit_code, False), stderr
        return stderr if code else stdout

    @asynccontextmanager
    async def start_process(self):
        arguments = ("-m", "mirelay", "service", "run", "--directory", self.state.path)
        process = await asyncio.create_subprocess_exec(sys.executable, *arguments)
        try:
            async with asyncio.timeout(TIMEOUT_S):
                yield process
        finally:
            if process.returncode is None:
                process.terminate()
                await process.wait()

    async def wait_for_log(self, text):
        path = self.state.path / LOG_FILE_NAME
        while not (path.exists() and text in path.read_text()):  # noqa: ASYNC110
            await asyncio.sleep(0.1)


@pytest.fixture
def systemctl_path(tmp_path, monkeypatch):
    if sys.platform != "linux":
        pytest.skip("Other systems have no systemd.")
    (path := tmp_path / "bin/systemctl").parent.mkdir()
    path.write_text("#!/bin/sh\n")
    path.chmod(0o700)
    monkeypatch.setenv("PATH", str(path.parent), prepend=os.pathsep)
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "config"))
    monkeypatch.setenv("DBUS_SESSION_BUS_ADDRESS", f"unix:path={tmp_path}/no-bus")
    return path
