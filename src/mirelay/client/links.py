"""Turns a link into the invite that it pins."""

import asyncio
import contextlib
import ssl

import aiohttp

from mirelay.client.errors import InvalidResponseError, NetworkUnavailableError
from mirelay.client.proxies import find_proxy
from mirelay.client.transport import describe_error
from mirelay.protocol.api import MAX_REQUEST_BYTES
from mirelay.protocol.links import Link, compute_pin
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.protocol.tokens import Invite, decode_invite

_TIMEOUT = aiohttp.ClientTimeout(total=20)


async def resolve_link(link: Link) -> Invite:
    """Ask all of the link's replicas at once, and return the first valid answer."""
    failures: list[str] = []

    async def fetch_verified_invite(url: str) -> Invite | None:
        try:
            # The pin authenticates the authority, which then authenticates the replicas' URLs.
            ca_pem = (await _fetch_invite(session, url, link.pin, False)).ca_pem
            return await _fetch_invite(session, url, link.pin, create_client_context(ca_pem))
        except (aiohttp.ClientError, OSError, InvalidResponseError) as error:
            failures.append(f"{url}: {describe_error(error)}")
            return None

    async with aiohttp.ClientSession(timeout=_TIMEOUT, raise_for_status=True) as session:
        tasks = [asyncio.create_task(fetch_verified_invite(url)) for url in link.urls]
        try:
            for result in asyncio.as_completed(tasks):
                if invite := await result:
                    return invite
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
    raise NetworkUnavailableError(f"No replica of the link is usable ({'; '.join(failures)}).")


async def _fetch_invite(
    session: aiohttp.ClientSession, url: str, pin: str, context: ssl.SSLContext | bool
) -> Invite:
    async with session.get(
        f"{url}/v1/invite",
        ssl=context,
        proxy=find_proxy(url),
        allow_redirects=False,
        auto_decompress=False,
    ) as response:
        if 0 < (response.content_length or 0) <= MAX_REQUEST_BYTES:
            with contextlib.suppress(ValueError):
                if compute_pin(invite := decode_invite((await response.read()).decode())) == pin:
                    return invite
    raise InvalidResponseError("it serves another network, or the link is altered")
