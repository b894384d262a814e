"""Selects the HTTP proxy for a URL (journal/laptop-support.md)."""

import ipaddress
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar

from yarl import URL

_proxies: ContextVar[dict[str, str] | None] = ContextVar("proxies", default=None)


class ProxySettingError(ValueError):
    """The message omits the setting's value, which can contain a password."""


@contextmanager
def use_system_proxies() -> Iterator[None]:
    """Apply `HTTPS_PROXY`, `HTTP_PROXY` and `NO_PROXY` to this context and to its new tasks."""
    token = _proxies.set(urllib.request.getproxies())
    try:
        yield
    finally:
        _proxies.reset(token)


def find_proxy(url: str) -> URL | None:
    """Return None for a direct connection."""
    if not (proxies := _proxies.get()):
        return None
    target = URL(url)
    setting, host = proxies.get(target.scheme), target.host or ""
    if not setting or _is_loopback(host) or urllib.request.proxy_bypass(f"{host}:{target.port}"):
        return None
    with suppress(ValueError):
        proxy = URL(setting.strip() if "://" in setting else f"http://{setting.strip()}")
        if proxy.scheme == "http" and proxy.host:
            return proxy
    raise ProxySettingError(
        f"{target.scheme.upper()}_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT. "
        f"To connect directly, add {host} to NO_PROXY."
    )


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
