"""Programs of the system that tests need."""

import asyncio
import os
import shutil
from contextlib import asynccontextmanager

import pytest

from tests.support.waiting import wait_until

_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
    server {{ {server} }}
}}
"""


def require_program(*names):
    """Return the path of the first of `names` that is installed. Only CI must have one."""
    path = next(filter(None, map(shutil.which, names)), None)
    if path is None:
        (pytest.fail if "CI" in os.environ else pytest.skip)(f"{names[0]} is not on the PATH.")
    return path


@asynccontextmanager
async def run_nginx(directory, server):
    """`server` is the content of the block of that name."""

    async def is_listening():
        assert process.returncode is None
        return (directory / "nginx.pid").exists()

    directory.mkdir(exist_ok=True)
    (directory / "nginx.conf").write_text(_CONFIG.format(server=server))
    arguments = [require_program("nginx"), "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    process = await asyncio.create_subprocess_exec(*arguments)
    try:
        await wait_until(is_listening)
        yield
    finally:
        if process.returncode is None:
            process.terminate()
        await process.wait()
