"""Which routes and middlewares each of the two ports has."""

from typing import cast

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler

from mirelay.protocol.api import SIGNATURES_PATH
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.blobs.averages import AverageStore
from mirelay.replica.blobs.checkpoint_manager import CheckpointManager
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.replica.blobs.served_files import ServedFiles
from mirelay.replica.blobs.upload_feed import UploadFeed
from mirelay.replica.event_log import log_entries
from mirelay.replica.routes.averages import create_average_routes
from mirelay.replica.routes.batches import POLL_BATCH_PATH, REQUEST_BATCH_PATH
from mirelay.replica.routes.channels import ChannelApi
from mirelay.replica.routes.dashboard import DashboardApi
from mirelay.replica.routes.forwarding import Forwarder
from mirelay.replica.routes.internal import InternalApi
from mirelay.replica.routes.metrics import ReplicaMetrics
from mirelay.replica.routes.middleware import ProtocolMiddleware
from mirelay.replica.routes.pages import PageApi
from mirelay.replica.routes.presence import PresenceApi
from mirelay.replica.routes.probe import ProbeApi
from mirelay.replica.routes.reads import BLOB_PATH, ReadApi
from mirelay.replica.routes.roles import create_role_middleware
from mirelay.replica.routes.status import StatusApi
from mirelay.replica.routes.uploads import UploadApi
from mirelay.replica.routes.writes import WriteApi
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.pacing import BulkPacer
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.transfer.source import TransferSource
from mirelay.storage.blobs import BlobStore
from mirelay.storage.keys import load_key


def create_applications(
    config: ReplicaConfig,
    runtime: ReplicaRuntime,
    blobs: BlobStore,
    repair: BlobRepair,
    checkpoint_manager: CheckpointManager,
    files: ServedFiles,
    averages: AverageStore,
    quotas: Quotas,
    pacer: BulkPacer,
    session: aiohttp.ClientSession,
) -> tuple[web.Application, web.Application]:
    """Return the applications of the public port and of the internal port."""
    forwarder = Forwarder(runtime, session, quotas)
    key = load_key(config.signing_key_file)
    status_api = StatusApi(config, runtime, repair, checkpoint_manager, key.public_key)
    read_api = ReadApi(runtime, files, key, quotas)
    dashboard_api = DashboardApi(runtime.core, status_api, session)
    presence_api = PresenceApi(runtime, quotas, forwarder, session, key)
    write_api = WriteApi(runtime, quotas, forwarder, session)
    internal_api = InternalApi(runtime)
    metrics = ReplicaMetrics(runtime.core, status_api)
    runtime.entry_observers += [metrics.record_entries, log_entries]
    routes = [
        *status_api.routes,
        *read_api.routes,
        *create_average_routes(runtime.core, averages),
        *dashboard_api.routes,
        *PageApi(runtime.core, dashboard_api, config.ca_file.read_text(encoding="ascii")).routes,
        *write_api.routes,
        *presence_api.routes,
        *UploadApi(runtime, blobs, quotas, forwarder).routes,
        *ChannelApi(runtime.core, quotas).routes,
        *ProbeApi(quotas).routes,
        metrics.route,
    ]
    routes = [
        web.get(route.path, forwarder.forward_reads(cast(Handler, route.handler)))
        if route.path.startswith(("/v1/scheduler", "/v1/queue/"))
        else route
        for route in routes
    ]
    middleware = ProtocolMiddleware(runtime, quotas, pacer).handle_request
    public_app = web.Application(middlewares=[middleware])
    public_app.add_routes(routes)
    internal_app = web.Application(
        middlewares=[
            middleware,
            create_role_middleware(public_app),
            internal_api.refuse_replaced_nodes,
            status_api.observe_validators,
        ]
    )
    internal_app.add_routes(
        [
            *internal_api.routes,
            *UploadFeed(runtime, blobs).routes,
            TransferSource(runtime, blobs, quotas, pacer).route,
            *status_api.internal_routes,
            web.post(POLL_BATCH_PATH, presence_api.post_batch),
            web.post(REQUEST_BATCH_PATH, write_api.post_batch),
            web.get(BLOB_PATH, read_api.get_any_blob),
            web.get(SIGNATURES_PATH, read_api.get_signatures),
        ]
    )
    internal_app.add_routes(route for route in routes if route.path != BLOB_PATH)
    for app in (public_app, internal_app):
        app.on_response_prepare.append(status_api.add_replacement_count)
    return public_app, internal_app
