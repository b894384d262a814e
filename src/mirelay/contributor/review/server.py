"""Serves a review to one browser on this machine."""

import asyncio
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from mirelay.contributor.review.session import Decision, DecisionError, Query, ReviewSession

_HOST = "127.0.0.1"
_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'; form-action 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_CONTENT_TYPES = {"index.html": "text/html", "main.js": "text/javascript", "style.css": "text/css"}


@asynccontextmanager
async def serve_review(session: ReviewSession) -> AsyncIterator[str]:
    """Yield the page's URL, which is secret."""
    prefix = f"/{secrets.token_urlsafe()}/"

    @web.middleware
    async def authorize_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        start = request.raw_path[: len(prefix)].encode(errors="replace")
        if request.host != authority or not secrets.compare_digest(start, prefix.encode()):
            raise web.HTTPForbidden(text="Open the address that `mirelay review` has printed.")
        try:
            response = await handler(request)
        except (msgspec.DecodeError, UnicodeError) as error:
            response = web.Response(status=400, text=str(error))
        except DecisionError as error:
            response = web.Response(status=409, text=str(error))
        except KeyError:
            response = web.Response(status=409, text="That item or class does not exist.")
        except OSError as error:
            response = web.Response(status=500, text=f"Nothing was saved: {error}")
        response.headers.update(_HEADERS)
        return response

    async def get_file(request: web.Request) -> web.StreamResponse:
        headers = {
            "Content-Type": _CONTENT_TYPES[name := request.match_info["name"] or "index.html"]
        }
        return web.FileResponse(Path(__file__).with_name(name), headers=headers)

    async def get_media(request: web.Request) -> web.Response:
        item = session.items[request.match_info["key"]]
        if isinstance(content := await asyncio.to_thread(item.read_media), str):
            return web.Response(status=404, text=content)
        return web.Response(body=content, content_type=item.media_type or None)

    async def list_items(request: web.Request) -> web.Response:
        page = session.create_page(msgspec.json.decode(await request.read(), type=Query))
        return web.Response(body=msgspec.json.encode(page), content_type="application/json")

    async def apply_decision(request: web.Request) -> web.Response:
        await session.store_decision(msgspec.json.decode(await request.read(), type=Decision))
        return web.json_response({})

    application = web.Application(middlewares=[authorize_request])
    application.router.add_post(prefix + "items", list_items)
    application.router.add_post(prefix + "decisions", apply_decision)
    application.router.add_get(prefix + "media/{key}", get_media)
    application.router.add_get(prefix + "{name:[a-z.]*}", get_file)
    await (runner := web.AppRunner(application, access_log=None, shutdown_timeout=1)).setup()
    try:
        await web.TCPSite(runner, _HOST, 0).start()
        authority = f"{_HOST}:{runner.addresses[0][1]}"
        yield f"http://{authority}{prefix}"
    finally:
        await runner.cleanup()
