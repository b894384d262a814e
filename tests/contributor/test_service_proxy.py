"""The service uses the proxy and the certificate authorities that it has stored (F1744)."""

import logging
import ssl
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from mirelay.cli.service_process import ServiceProcess
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.mirrors import create_mirror_session
from mirelay.client.proxies import find_proxy, use_system_proxies


@pytest.fixture
def process(monkeypatch):
    monkeypatch.setattr("mirelay.cli.service_process.Announcer", Mock())
    return ServiceProcess(Mock(), SimpleNamespace(data_path=b"data", environment={}))


def test_proxy_of_the_restored_environment_applies(process, monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    hosts = []

    async def record_proxy():
        hosts.append(getattr(find_proxy("https://replica.invalid"), "host", None))

    monkeypatch.setattr(process, "_fetch_task", record_proxy)
    monkeypatch.setattr(process, "_take_turn", lambda: None)
    with use_system_proxies():  # As the root command does.
        monkeypatch.setenv("HTTPS_PROXY", "http://proxy.invalid:3128")
        process.run_once()
    assert hosts == ["proxy.invalid"]


async def test_outage_is_logged(process, caplog):
    @asynccontextmanager
    async def create_client(timeout_s=None):
        error = NetworkUnavailableError("no replica answers") if timeout_s is None else None
        yield SimpleNamespace(get_genesis=AsyncMock(side_effect=error))

    process._directory.create_client = create_client
    with caplog.at_level(logging.WARNING):
        await process._fetch_task()
    assert "Waiting for the network: no replica answers" in caplog.text


async def test_mirrors_trust_the_restored_certificate_file(network, tmp_path, monkeypatch):
    (path := tmp_path / "authority.pem").write_text(pem := network.operator.invite.ca_pem)
    monkeypatch.setenv("SSL_CERT_FILE", str(path))
    async with create_mirror_session() as session:
        assert session.connector._ssl.get_ca_certs(True) == [ssl.PEM_cert_to_DER_cert(pem)]
