"""Assembles a replica process from its configuration."""

import asyncio
import logging
import random
import secrets
import tempfile
from contextlib import AsyncExitStack, closing

import aiohttp
from aiohttp import web

from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.node import RaftConfig, RaftNode
from mirelay.consensus.transport import PeerDirectory
from mirelay.consensus.write_counter import WriteCounter, get_default_counter_path
from mirelay.protocol import tls
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.connections import ConnectionTable
from mirelay.replica.core import ReplicaCore
from mirelay.replica.data_directory import DataDirectory
from mirelay.replica.entry_cache import EntryCache
from mirelay.replica.forwarding import Forwarder
from mirelay.replica.internal_api import InternalApi
from mirelay.replica.inventory import BlobInventory
from mirelay.replica.listeners import (
    raise_file_descriptor_limit,
    serve_internal_port,
    serve_public_port,
)
from mirelay.replica.metrics import create_metrics_route
from mirelay.replica.middleware import ProtocolMiddleware
from mirelay.replica.quotas import Quotas
from mirelay.replica.read_api import BLOB_PATH, ReadApi
from mirelay.replica.repair import BlobRepair
from mirelay.replica.runtime import ReplicaRuntime, get_monotonic_ms
from mirelay.replica.served_files import ServedFiles
from mirelay.replica.write_api import WriteApi
from mirelay.storage.blobs import BlobStore
from mirelay.storage.files import lock_directory
from mirelay.storage.keys import load_key
from mirelay.storage.snapshots import SnapshotCache

_SNAPSHOT_COUNT = 4

_logger = logging.getLogger(__name__)


async def run_replica(config: ReplicaConfig, *, is_disk_trusted: bool = False) -> None:
    """Serve until cancelled. `is_disk_trusted` is the operator's override of recovery."""
    directory = DataDirectory(config.data_directory)
    ca_pem = config.ca_file.read_text(encoding="ascii")
    client_context = tls.create_client_context(ca_pem, config.certificate_file, config.tls_key_file)
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory.root))
        log = stack.enter_context(closing(SqliteLogStore(directory.log_path)))
        blobs = BlobStore(directory.blob_directory)
        counter = _open_write_counter(config)
        core = _create_core(config, log, blobs, _check_disk(log, counter, is_disk_trusted))
        cache_file = stack.enter_context(tempfile.TemporaryFile(dir=directory.root))  # noqa: SIM115
        runtime = ReplicaRuntime(core, log, counter, EntryCache(cache_file), client_context)
        connector = aiohttp.TCPConnector(ssl=client_context, limit=0)  # The quotas bound it.
        session = aiohttp.ClientSession(connector=connector)
        repair = BlobRepair(runtime, blobs, await stack.enter_async_context(session))
        snapshots = SnapshotCache(directory.snapshot_directory, _SNAPSHOT_COUNT)
        quotas = Quotas()
        files = ServedFiles(runtime, blobs, snapshots, repair, quotas)
        write_api = WriteApi(runtime, blobs, quotas, Forwarder(runtime, session))
        connections = ConnectionTable(raise_file_descriptor_limit())
        public_app, internal_app = _create_applications(config, runtime, quotas, files, write_api)
        credentials = (config.certificate_file, config.tls_key_file)
        public_context = tls.create_public_server_context(*credentials)
        internal_context = tls.create_mutual_server_context(ca_pem, *credentials)
        await stack.enter_async_context(
            serve_public_port(public_app, config.host, config.port, public_context, connections)
        )
        await stack.enter_async_context(
            serve_internal_port(internal_app, config.host, config.internal_port, internal_context)
        )
        await _run_until_failure(runtime, repair, files, connections)


def _open_write_counter(config: ReplicaConfig) -> WriteCounter:
    name = f"{config.network_id}/{config.index}/{config.generation}"
    return WriteCounter(config.write_counter_file or get_default_counter_path(name))


def _check_disk(log: SqliteLogStore, counter: WriteCounter, is_overridden: bool) -> bool:
    """Return whether the replica may vote at once, instead of recovering first."""
    if is_overridden and (log.was_damaged or log.get_last_index() == 0):
        raise ValueError("Cannot trust this disk: its log is empty or damaged.")
    is_current = not log.was_damaged and counter.is_disk_current(log.load_hard_state())
    if not (is_current or is_overridden):
        counter.clear()
    _logger.info("The log ends at index %d; is_disk_current=%s", log.get_last_index(), is_current)
    return is_current or is_overridden


def _create_core(
    config: ReplicaConfig, log: SqliteLogStore, blobs: BlobStore, is_disk_trusted: bool
) -> ReplicaCore:
    generator = random.SystemRandom()  # Contributors must not predict the draw of calls.
    node = RaftNode(
        RaftConfig(config.index, len(config.replicas)),
        log,
        log.load_hard_state(),
        boot_nonce=secrets.randbits(64),
        is_disk_trusted=is_disk_trusted,
        random=generator,
        now_ms=get_monotonic_ms(),
    )
    sizes = {name: blobs.get_path(name).stat().st_size for name in blobs.list_hashes()}
    peers = PeerDirectory(config.index, config.replicas)
    return ReplicaCore(config.network_id, node, BlobInventory(sizes), peers, generator)


def _create_applications(
    config: ReplicaConfig,
    runtime: ReplicaRuntime,
    quotas: Quotas,
    files: ServedFiles,
    write_api: WriteApi,
) -> tuple[web.Application, web.Application]:
    read_api = ReadApi(runtime, files, load_key(config.signing_key_file))
    internal_api = InternalApi(runtime)
    routes = [*read_api.routes, *write_api.routes, create_metrics_route(runtime.core)]
    middleware = ProtocolMiddleware(runtime, quotas).handle_request
    public_app = web.Application(middlewares=[middleware])
    public_app.add_routes(routes)
    internal_app = web.Application(middlewares=[middleware, internal_api.refuse_replaced_nodes])
    internal_app.add_routes([*internal_api.routes, web.get(BLOB_PATH, read_api.get_any_blob)])
    internal_app.add_routes(route for route in routes if route.path != BLOB_PATH)
    return public_app, internal_app


async def _run_until_failure(
    runtime: ReplicaRuntime, repair: BlobRepair, files: ServedFiles, connections: ConnectionTable
) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(runtime.run())
            tasks.create_task(runtime.transport.run())
            tasks.create_task(repair.run())
            tasks.create_task(files.keep_recent_snapshot())
            tasks.create_task(connections.close_expired_connections())
    except ExceptionGroup as group:
        raise group.exceptions[0] from None
