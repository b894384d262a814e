"""Selects the HTTP proxy for a URL (journal/laptop-support.md)."""

import ipaddress
import re
import urllib.parse
import urllib.request
from contextlib import ExitStack, suppress
from contextvars import ContextVar

from yarl import URL

_SETTING_PATTERN = re.compile(r"(?:http://)?(?![a-z0-9]+://)(?:(.*)@)?([^@]+)", re.IGNORECASE)
_LOOPBACK_RANGES = ("127.0.0.0/8", "::1")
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
    if (
        not setting
        or host == "localhost"
        or _is_in_ranges(host, (*_LOOPBACK_RANGES, *proxies.get("no", "").split(",")))
        or urllib.request.proxy_bypass(f"{host}:{target.port}")
    ):
        return None
    # Credentials bypass the URL parser, which refuses `DOMAIN\user` and splits at `#` and `/`.
    if match := _SETTING_PATTERN.fullmatch(setting.strip()):
        user, _, password = (match[1] or "").partition(":")
        with suppress(ValueError):
            if (proxy := URL(f"http://{match[2]}")).host:
                proxy = proxy.with_user(_decode_as_latin1(user))
                return proxy.with_password(_decode_as_latin1(password))
    raise ProxySettingError(
        f"{target.scheme.upper()}_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT. "
        f"To connect directly, add {host} to NO_PROXY."
    )


def _decode_as_latin1(text: str) -> str | None:
    """aiohttp encodes credentials as Latin-1, so the proxy receives the bytes of `text`."""
    return urllib.parse.unquote_to_bytes(text).decode("latin-1") or None


def _is_in_ranges(host: str, ranges: tuple[str, ...]) -> bool:
    """`urllib` compares only names. Items of `ranges` that are not in CIDR notation are skipped."""
    for text in ranges:
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(text.strip(), strict=False):
                return True
    return False
