"""The inputs of an export. A client verifies the hash of each average's file."""

import asyncio

from aiohttp import web

from mirelay.protocol.averages import AVERAGES_PATH, BIAS_REFIT_PATH
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import HASH_PATTERN
from mirelay.replica.blobs.averages import AverageStore
from mirelay.replica.core import ReplicaCore
from mirelay.replica.serving.downloads import Download, create_file_download
from mirelay.replica.serving.file_ranges import describe_file
from mirelay.replica.serving.http import create_json_response
from mirelay.storage.snapshots import get_snapshot_path


def create_average_routes(core: ReplicaCore, store: AverageStore) -> list[web.RouteDef]:
    async def get_averages(request: web.Request) -> web.Response:
        return create_json_response(store.items)

    async def get_bias_refit(request: web.Request) -> web.Response:
        return create_json_response(core.get_ledger().state.bias_refit)

    async def get_average_file(request: web.Request) -> Download:
        path = get_snapshot_path(store.files.directory, average_hash := request.match_info["hash"])
        try:
            return create_file_download(request, await asyncio.to_thread(describe_file, path))
        except OSError as error:
            raise RequestError(
                ErrorCode.STORAGE_UNAVAILABLE, f"This replica has no average {average_hash}."
            ) from error

    return [
        web.get(AVERAGES_PATH, get_averages),
        web.get(BIAS_REFIT_PATH, get_bias_refit),
        web.get(f"{AVERAGES_PATH}/{{hash:{HASH_PATTERN}}}", get_average_file),
    ]
