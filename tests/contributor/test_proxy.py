import asyncio
import base64
import contextlib
import contextvars
import os
import sys
from types import SimpleNamespace

import pytest

from mirelay.client import mirrors, proxies
from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.proxies import ProxySettingError, find_proxy, use_system_proxies

# The test's replica listens on loopback, which is otherwise never proxied.
PROGRAM = """
from mirelay.cli.main import main
from mirelay.client import proxies
proxies._LOOPBACK_RANGES = ()
main()
"""


@pytest.fixture(autouse=True)
def clear_proxy_variables(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


async def copy_stream(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while data := await reader.read(65536):
            writer.write(data)


@pytest.fixture
async def proxy(monkeypatch):
    state = SimpleNamespace(requests=[], status=200)

    async def serve_tunnel(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError):
            state.requests.append(request := await reader.readuntil(b"\r\n\r\n"))
            writer.write(b"HTTP/1.1 %d Status\r\n\r\n" % state.status)
            if state.status == 200:
                port = int(request.split()[1].rpartition(b":")[2])
                source, sink = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(copy_stream(reader, sink), copy_stream(source, writer))

    with contextlib.closing(await asyncio.start_server(serve_tunnel, "127.0.0.1", 0)) as server:
        port = server.sockets[0].getsockname()[1]
        monkeypatch.setenv("HTTPS_PROXY", f"http://user:secret@127.0.0.1:{port}")
        monkeypatch.setattr(proxies, "_LOOPBACK_RANGES", ())
        yield state


async def test_only_contributor_commands_use_the_proxy(proxy, network):
    state = await network.create_account()
    assert not proxy.requests
    arguments = ("-c", PROGRAM, "status", "--directory", state.path)
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments)
    assert await process.wait() == 0
    assert proxy.requests[0].startswith(b"CONNECT ")
    assert base64.b64encode(b"user:secret") in proxy.requests[0]

    proxy.status = 407
    with (
        use_system_proxies(),
        pytest.raises(NetworkUnavailableError, match=r"proxy refused .* 407") as raised,
    ):
        async with state.create_client(timeout_s=1) as client:
            await client.get_status()
    assert "secret" not in str(raised.value)


async def test_invalid_response_of_the_proxy_reveals_no_password(proxy, network, tmp_path):
    state, proxy.status = await network.create_account(), 12345
    with use_system_proxies():
        with pytest.raises(NetworkUnavailableError) as replica_error:
            async with state.create_client(timeout_s=1) as client:
                await client.get_status()
        with pytest.raises(mirrors.MirrorError) as mirror_error:
            async with mirrors.create_mirror_session() as session:
                url, path = state.load_invite().urls[0], tmp_path / "file"
                await mirrors.append_from_url(session, url, path, 1, timeout_s=20)
    assert proxy.requests and "secret" not in f"{replica_error.value} {mirror_error.value}"


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [
        ("replica.test", True),
        ("replica.campus.test", False),
        ("other.test", False),
        ("localhost", False),
        ("127.0.0.2", False),
        ("[::1]", False),
        ("192.0.2.9", False),
        ("192.0.2.200", True),
        ("[2001:db8::9]", False),
    ],
)
def test_no_proxy_and_loopback_are_direct(monkeypatch, host, is_proxied):
    monkeypatch.setenv("https_proxy", "proxy.test:3128")
    monkeypatch.setenv("NO_PROXY", ".campus.test, OTHER.test:7000, 192.0.2.1/25,2001:db8::/32")
    with use_system_proxies():
        proxy_url = find_proxy(f"https://{host}:7000")
    assert (proxy_url and str(proxy_url)) == ("http://proxy.test:3128" if is_proxied else None)


@pytest.mark.parametrize("setting", ["socks5://proxy.test:1080", "http://proxy.test:port"])
def test_unsupported_setting_names_the_variable(monkeypatch, setting):
    monkeypatch.setenv("HTTPS_PROXY", setting)
    with use_system_proxies(), pytest.raises(ProxySettingError, match="HTTPS_PROXY must"):
        find_proxy("https://replica.test")


@pytest.mark.parametrize(
    ("setting", "credentials"),
    [
        ("mina:gr%C3%BC%C3%9Fe", "mina:grüße".encode()),
        ("мина:пароль€", "мина:пароль€".encode()),
        ("mina:%FC%40%25%2541", b"mina:\xfc@%%41"),
        (":secret", b":secret"),
        ("OFFICE\\mina:secret", b"OFFICE\\mina:secret"),
        ("mina@office.test:a#b/c?[d]:e", b"mina@office.test:a#b/c?[d]:e"),
    ],
)
async def test_proxy_receives_the_bytes_of_the_credentials(
    proxy, network, monkeypatch, setting, credentials
):
    state = await network.create_account()
    monkeypatch.setenv("HTTPS_PROXY", os.environ["HTTPS_PROXY"].replace("user:secret", setting))
    with use_system_proxies():
        async with state.create_client(timeout_s=5) as client:
            await client.get_status()
    assert b"Basic %s\r\n" % base64.b64encode(credentials) in proxy.requests[0]


def test_plain_call_enables_the_proxy(monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "proxy.test:3128")
    context = contextvars.copy_context()
    context.run(use_system_proxies)
    assert str(context.run(find_proxy, "https://replica.test")) == "http://proxy.test:3128"


def test_undecodable_host_is_left_to_fail_as_one_replica(monkeypatch):
    monkeypatch.setenv("https_proxy", "proxy.test:3128")
    with use_system_proxies():
        assert str(find_proxy("https://xn--mller-k.invalid:7000")) == "http://proxy.test:3128"
