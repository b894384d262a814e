"""The observer's HTTP server: the hosts' barrier and records, the archive, and a faulty mirror."""

import asyncio
import contextlib
import logging
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from aiohttp import web
from yarl import URL

from benchmarks.promise_check.phases import Phase
from benchmarks.promise_check.recorder import Client, Recorder

_PHASE_TIMEOUT_S = 300

_logger = logging.getLogger(__name__)


class ObserverServer:
    def __init__(self, recorder: Recorder, archive_directory: Path, phases: list[Phase]) -> None:
        self.recorder = recorder
        self._phases = phases
        self.is_archive_online = True
        self.archive_directories = [archive_directory]
        self._phase_index = -1
        self._pending_nodes: set[str] = set()

    @contextlib.asynccontextmanager
    async def listen(self, url: str) -> AsyncIterator[None]:
        application = web.Application()
        application.router.add_get("/phase", self._get_phase_index)
        application.router.add_post("/records", self._post_record)
        application.router.add_get("/archived-hashes", self._list_archived_hashes)
        application.router.add_get(
            "/archive/{index:[01]}/{key:v1(/[0-9a-z]+)+}", self._get_archived_file
        )
        application.router.add_get("/mirror/{key:.+}", self._get_altered_file)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
        await runner.setup()
        await web.TCPSite(runner, URL(url).host, URL(url).port).start()
        try:
            # `mirror archive` refuses two directories of one file system.
            with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
                self.archive_directories[1:] = [Path(directory)]
                yield
        finally:
            await runner.cleanup()

    async def run_phase(self, name: str) -> None:
        """Start the next phases that have `name`, each when the previous one has ended."""
        if (next_name := self._phases[self._phase_index + 1].name) != name:
            raise ValueError(f"The next phase is {next_name!r}, got name={name!r}.")
        for phase in self._phases[self._phase_index + 1 :]:
            if phase.name != name:
                return
            _logger.info("Phase %s: %s", name, ", ".join(phase.nodes))
            self._phase_index, self._pending_nodes = self._phase_index + 1, set(phase.nodes)
            async with asyncio.timeout(_PHASE_TIMEOUT_S):
                while self._pending_nodes:  # noqa: ASYNC110
                    await asyncio.sleep(0.05)

    async def _get_phase_index(self, _: web.Request) -> web.Response:
        return web.json_response(self._phase_index)

    async def _post_record(self, request: web.Request) -> web.Response:
        record = await request.json()
        self.recorder.write_record(**record)
        if record["kind"] == "completion" and record["phase_index"] == self._phase_index:
            self._pending_nodes.discard(record["node"])
        return web.json_response(None)

    async def _list_archived_hashes(self, _: web.Request) -> web.Response:
        paths = self.archive_directories[0].glob("v1/blobs/*")
        return web.json_response([path.name for path in paths])

    async def _get_archived_file(self, request: web.Request) -> web.Response:
        directory = self.archive_directories[int(request.match_info["index"])]
        path = directory / request.match_info["key"]
        if self.is_archive_online and path.is_file():
            return web.Response(body=path.read_bytes())
        raise web.HTTPNotFound

    async def _get_altered_file(self, request: web.Request) -> web.Response:
        reply = await Client(self.recorder).send_with_retries(f"/{request.match_info['key']}")
        if reply["status"] != web.HTTPOk.status_code:
            raise web.HTTPNotFound
        content = bytearray(reply["content"])
        content[-3] ^= 1
        self.recorder.write_record("fault", name="mirror altered_file")
        return web.Response(body=content)
