"""Chromium with a phone's screen, real replicas, and nginx as docs/deployment.md configures it."""

import asyncio
import os
import re
import shutil
from pathlib import Path

import pytest
from playwright.async_api import async_playwright, expect

from mirelay.simulation.cluster.local import reserve_ports
from tests.dashboard.pages import VIEWPORT
from tests.support.networks import connect_network, run_replicas
from tests.support.waiting import TIMEOUT_S, wait_until

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "deployment.md"
NGINX_CONFIG = """
daemon off;
master_process off;
pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; scgi_temp_path scgi; uwsgi_temp_path uwsgi;
    server {{ listen 127.0.0.1:{port}; {location} }}
}}
"""

expect.set_options(timeout=1000 * TIMEOUT_S)


def require_program(*names):
    """Return the path of the first of `names` that is installed. Only CI must have one."""
    path = next(filter(None, map(shutil.which, names)), None)
    if path is None:
        (pytest.fail if "CI" in os.environ else pytest.skip)(f"{names[0]} is not on the PATH.")
    return path


@pytest.fixture
async def page():
    executable_path, errors = require_program("chromium", "google-chrome"), []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path)
        page = await browser.new_page(ignore_https_errors=True, viewport=VIEWPORT, is_mobile=True)
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert not errors


@pytest.fixture
def window_ms():
    return 600_000


@pytest.fixture
def replica_count():
    return 3


@pytest.fixture
async def network(tmp_path, replica_count, window_ms):
    parameters = {"pipeline_depth": 1, "window_ms": window_ms}
    with run_replicas(tmp_path, replica_count, parameters) as cluster:
        async with connect_network(cluster, tmp_path) as session:
            yield session


@pytest.fixture
def nginx_path():
    return require_program("nginx")


@pytest.fixture
async def proxy_url(nginx_path, network, tmp_path):
    directory = tmp_path / "nginx"
    directory.mkdir()
    (directory / "ca.pem").write_text(network.invite.ca_pem)
    location = re.search(r"```nginx(.*?)```", DOCUMENT_PATH.read_text(), re.DOTALL)[1]
    for example, value in [
        ("https://127.0.0.1:7400", network.invite.urls[0]),
        ("/etc/mirelay", str(directory)),
    ]:
        assert example in location
        location = location.replace(example, value)

    async def is_listening():
        assert process.returncode is None
        return (directory / "nginx.pid").exists()

    with reserve_ports(1) as (port,):
        (directory / "nginx.conf").write_text(NGINX_CONFIG.format(port=port, location=location))
        arguments = [nginx_path, "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
        process = await asyncio.create_subprocess_exec(*arguments)
        try:
            await wait_until(is_listening, bool)
            yield f"http://127.0.0.1:{port}/mirelay/"
        finally:
            if process.returncode is None:
                process.terminate()
            await process.wait()
