"""Chromium with a phone's screen, real replicas, and nginx as docs/deployment.md configures it."""

import re
from pathlib import Path

import pytest
from playwright.async_api import async_playwright, expect

from mirelay.simulation.cluster.local import reserve_ports
from tests.dashboard.pages import VIEWPORT
from tests.support.networks import connect_network, run_replicas
from tests.support.programs import require_program, run_nginx
from tests.support.waiting import TIMEOUT_S

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "deployment.md"

expect.set_options(timeout=1000 * TIMEOUT_S)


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
async def proxy_url(network, tmp_path):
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

    with reserve_ports(1) as (port,):
        async with run_nginx(directory, f"listen 127.0.0.1:{port}; {location}"):
            yield f"http://127.0.0.1:{port}/mirelay/"
