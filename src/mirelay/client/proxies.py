"""Selects the HTTP proxy for a URL (journal/laptop-support.md)."""

import ipaddress
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from contextvars import ContextVar

from yarl import URL

_proxies: ContextVar[dict[str, str] | None] = ContextVar("proxies", default=None)


class ProxySettingError(ValueError):
    """The message omits the setting's value, which can contain a password."""


def use_system_proxies() -> ExitStack:
    """Apply `HTTPS_PROXY`, `HTTP_PROXY` and `NO_PROXY` to this context and to its new tasks.

    In a `with` statement, they apply only until its end.
    """
    stack = ExitStack()
    stack.callback(_proxies.reset, _proxies.set(urllib.request.getproxies()))
    return stack


def find_proxy(url: str) -> URL | None:
    """Return None for a direct connection."""
    if not (proxies := _proxies.get()):
        return None
    target = URL(url)
    setting, host = proxies.get(target.scheme), target.raw_host or ""
    with suppress(UnicodeError):  # An invalid `xn--` name fails later, as one replica's attempt.
        host = target.host or ""
    if not setting or _is_loopback(host) or urllib.request.proxy_bypass(f"{host}:{target.port}"):
        return None
    with suppress(ValueError):
        proxy = URL(setting.strip() if "://" in setting else f"http://{setting.strip()}")
        if proxy.scheme == "http" and proxy.host:
            user, password = map(_decode_as_latin1, (proxy.raw_user, proxy.raw_password))
            return proxy.with_user(user).with_password(password)
    raise ProxySettingError(
        f"{target.scheme.upper()}_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT. "
        f"To connect directly, add {host} to NO_PROXY."
    )


def _decode_as_latin1(text: str | None) -> str | None:
    """aiohttp encodes credentials as Latin-1, so the proxy receives the bytes of `text`."""
    return text and urllib.parse.unquote(text, encoding="latin-1")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
