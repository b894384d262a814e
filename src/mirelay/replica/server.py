"""Assembles a replica process from its configuration."""

import asyncio
import logging
import random
import secrets
import time
from collections.abc import Coroutine, Iterator
from contextlib import AsyncExitStack, aclosing, closing, contextmanager
from functools import partial

import aiohttp

from mirelay.consensus.configuration import ConfigurationHistory, find_configuration_loss
from mirelay.consensus.errors import LogCorruptionError, LogWriteError
from mirelay.consensus.log import LogLoss
from mirelay.consensus.log_files import remove_database
from mirelay.consensus.log_loss import merge_log_losses, read_log_loss
from mirelay.consensus.log_store import UnsalvagedLogError
from mirelay.consensus.node import RaftConfig, RaftNode
from mirelay.consensus.peers import PeerDirectory
from mirelay.consensus.write_counter import WriteCounter
from mirelay.protocol import tls_contexts
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.tls import get_expiry_s
from mirelay.protocol.tls_connector import RevocationConnector
from mirelay.replica.blobs.archive_fallback import ArchiveFallback
from mirelay.replica.blobs.averages import AverageStore
from mirelay.replica.blobs.checkpoint_manager import CheckpointManager
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.blobs.rebuilder import VersionRebuilder
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.replica.blobs.replay import ReplayProcess
from mirelay.replica.blobs.served_files import ServedFiles
from mirelay.replica.certificate_expiry import step_down_at_expiry
from mirelay.replica.configurations import load_configurations
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.configuration_record import ConfigurationFile
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.log_scrubber import scrub_log, scrub_structure
from mirelay.replica.disk.snapshot_database import UnusableSnapshotError, remove_snapshot
from mirelay.replica.disk.state_snapshots import StateSnapshots
from mirelay.replica.disk.trust import (
    accept_data_loss,
    check_disk,
    check_only_copy,
    create_unsalvaged_error,
    locate_write_counter,
    open_write_counter,
    record_log_replacement,
    remove_loss_after_recovery,
    restore_commit_index,
)
from mirelay.replica.routes.applications import create_applications
from mirelay.replica.runtime import ReplicaRuntime, get_monotonic_ms
from mirelay.replica.serving.connections import ConnectionTable
from mirelay.replica.serving.delay_probes import DelayProbes
from mirelay.replica.serving.listeners import (
    raise_file_descriptor_limit,
    serve_internal_port,
    serve_public_port,
)
from mirelay.replica.serving.public_probe import PublicProbe
from mirelay.replica.serving.quotas import Quotas
from mirelay.replica.transfer.messages import TRANSFER_PATH
from mirelay.replica.transfer.receiver import TransferReceiver
from mirelay.replica.transfer.staging import TransferStaging
from mirelay.replica.workers.pool import WorkerPool
from mirelay.replica.workers.shared_state import create_state_file, map_shared_state
from mirelay.storage.blobs import BlobStore
from mirelay.storage.files import lock_directory
from mirelay.storage.snapshots import SnapshotCache

_SNAPSHOT_COUNT = 3  # The one for newcomers, its predecessor and one other version.

_logger = logging.getLogger(__name__)


async def run_replica(config: ReplicaConfig, *, is_loss_accepted: bool = False) -> None:
    """Serve until cancelled.

    `is_loss_accepted` resumes a ledger whose committed entries no replica or backup has. It is off
    by default because it loses them (journal/backup.md).

    After `UnusableSnapshotError`, `RollbackError` or `RestartRequiredError`, call it again.
    """
    directory = DataDirectory(config.data_directory)
    ca_pem = config.ca_file.read_text(encoding="utf-8-sig")
    client_context = tls_contexts.create_client_context(
        ca_pem, config.certificate_file, config.tls_key_file
    )
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory(directory.root))
        configuration_file = ConfigurationFile(config)
        is_restored = directory.restore_marker_path.exists()
        record = configuration_file.load_record()
        is_single = configuration_file.was_single(record)
        counter = open_write_counter(config, is_single)
        if is_restored:
            counter.clear()  # `backup restore` cannot clear that of another user or machine.
        (staging := TransferStaging(directory)).install_transfer(config.index, counter)
        try:
            state_snapshots = stack.enter_context(
                _open_state_snapshots(
                    directory,
                    counter,
                    allows_salvage=is_loss_accepted or not is_single,
                    is_append_only=is_single and record is None,
                )
            )
        except UnsalvagedLogError as error:
            raise create_unsalvaged_error(directory, error) from error
        log = state_snapshots.log
        blobs = BlobStore(directory.blob_directory)
        configurations = load_configurations(log, state_snapshots.restored_state)
        voter_ids = configurations.newest.voter_ids
        configuration_loss = (
            find_configuration_loss(log, record.index, record.term) if record else None
        )
        if voter_ids and not configuration_loss and is_single != (voter_ids == (config.index,)):
            is_single = not is_single
            counter.move_file(locate_write_counter(config, is_single), is_portable=is_single)
        if is_restored:
            counter.clear()
            _logger.warning("The restored ledger resumes once its replicas %s run.", [*voter_ids])
        if is_loss_accepted:
            accept_data_loss(log, counter)
        if is_single:
            check_only_copy(directory, log, counter)
        restore_commit_index(log, len({*voter_ids, config.index}))  # A learner has a leader.
        core = _create_core(
            config,
            state_snapshots,
            blobs,
            check_disk(log, counter) and not configuration_loss,
            configurations,
            configuration_loss,
            clock_id=counter.obtain_clock_id(),
            is_restored=is_restored,
            is_log_replaced=record_log_replacement(directory, log),
        )
        runtime = ReplicaRuntime(core, state_snapshots, counter, client_context)
        connector = RevocationConnector(core.peers.is_current, client_context)  # Quotas bound it.
        session = aiohttp.ClientSession(connector=connector)
        archive = ArchiveFallback(core, directory, blobs, session)
        repair = BlobRepair(runtime, blobs, await stack.enter_async_context(session), archive)
        snapshots = SnapshotCache(directory.snapshot_directory, _SNAPSHOT_COUNT)
        replay_process = await stack.enter_async_context(aclosing(ReplayProcess()))
        rebuilder = VersionRebuilder(
            blobs, snapshots, SnapshotCache(directory.checkpoint_directory), replay_process
        )
        averages = AverageStore(
            core, directory.average_directory, rebuilder, replay_process, session
        )
        checkpoint_manager = CheckpointManager(core, rebuilder, averages, session)
        quotas = Quotas()
        files = ServedFiles(runtime, blobs, rebuilder, repair, quotas)
        state_descriptor = stack.enter_context(create_state_file())
        pacer = map_shared_state(state_descriptor).pacer
        probes = DelayProbes(core.peers, quotas.downloads.count_operations)
        connections = ConnectionTable(raise_file_descriptor_limit(), partial(_has_turn, core))
        workers = WorkerPool(config, connections, runtime, state_descriptor)
        public_app, internal_app = create_applications(
            config,
            runtime,
            blobs,
            repair,
            checkpoint_manager,
            files,
            averages,
            quotas,
            pacer,
            session,
        )
        credentials = (config.certificate_file, config.tls_key_file)
        public_context = tls_contexts.create_public_server_context(*credentials)
        internal_context = tls_contexts.create_mutual_server_context(ca_pem, *credentials)
        public_handler = await stack.enter_async_context(
            serve_public_port(
                public_app,
                config.host,
                config.port,
                public_context,
                connections,
                workers.hand_over_socket,
            )
        )
        await stack.enter_async_context(
            serve_internal_port(internal_app, config.host, config.internal_port, internal_context)
        )
        serving = _run_until_failure(
            runtime,
            repair,
            checkpoint_manager,
            files,
            connections.close_expired_connections(),
            workers.run(public_handler),
            probes.run(),
            PublicProbe(core, session).run_probes(),
            archive.run(),
            TransferReceiver(runtime, staging, blobs, session).run(),
            averages.run(),
            remove_loss_after_recovery(directory, core.node),
            configuration_file.follow_changes(runtime, counter),
            step_down_at_expiry(core, get_expiry_s(config.certificate_file.read_bytes())),
            pacer.adapt_rate(
                partial(_get_delay_s, probes, quotas), quotas.downloads.count_operations
            ),
        )
        await runtime.hand_over_on_cancellation(serving)


@contextmanager
def _open_state_snapshots(
    directory: DataDirectory, counter: WriteCounter, *, allows_salvage: bool, is_append_only: bool
) -> Iterator[StateSnapshots]:
    remove_database(directory.obsolete_snapshot_path)
    try:
        with closing(
            StateSnapshots(
                directory.state_snapshot_path,
                directory.log_path,
                counter.has_lost_writes,
                allows_salvage=allows_salvage,
                is_append_only=is_append_only,
            )
        ) as snapshots:
            yield snapshots
    except (UnusableSnapshotError, LogCorruptionError, LogWriteError):
        # Without a snapshot, the next start verifies the whole log, and salvages it if necessary.
        remove_snapshot(directory.state_snapshot_path)
        raise


def _get_delay_s(probes: DelayProbes, quotas: Quotas) -> float | None:
    """During a state transfer, every commit may need this replica."""
    return probes.get_delay_s(is_weighted=quotas.downloads.count_operations(TRANSFER_PATH) > 0)


def _has_turn(core: ReplicaCore, account_id: str) -> bool:
    return core.is_serving and core.get_ledger().state.find_pending_turn(account_id) is not None


def _create_core(
    config: ReplicaConfig,
    snapshots: StateSnapshots,
    blobs: BlobStore,
    is_disk_trusted: bool,
    configurations: ConfigurationHistory,
    configuration_loss: LogLoss | None,
    clock_id: int | None = None,
    is_restored: bool = False,
    is_log_replaced: bool = False,
) -> ReplicaCore:
    generator = random.SystemRandom()  # Contributors must not predict the draw of calls.
    log_loss = read_log_loss(snapshots.log.path)
    node = RaftNode(
        RaftConfig(config.index, len(config.replicas)),
        snapshots.log,
        snapshots.log.load_hard_state(),
        boot_nonce=secrets.randbits(64),
        is_disk_trusted=is_disk_trusted,
        random=generator,
        now_ms=get_monotonic_ms(),
        clock_id=clock_id,
        is_restored=is_restored,
        has_reissued_keys=config.key_epoch is not None,
        log_loss=merge_log_losses(log_loss, configuration_loss) if configuration_loss else log_loss,
        configurations=configurations,
        get_wall_time_ms=lambda: time.time_ns() // 1_000_000,
    )
    inventory = BlobInventory(blobs.list_sizes())
    peers = PeerDirectory(config.index, config.replicas, config.key_epoch or 0)
    return ReplicaCore(
        config.network_id,
        node,
        inventory,
        peers,
        generator,
        snapshots.restored_state,
        is_log_replaced=is_log_replaced,
    )


async def _run_until_failure(
    runtime: ReplicaRuntime,
    repair: BlobRepair,
    checkpoint_manager: CheckpointManager,
    files: ServedFiles,
    *serving_loops: Coroutine[None, None, None],
) -> None:
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(runtime.run())
            tasks.create_task(runtime.transport.run())
            tasks.create_task(repair.run(checkpoint_manager.is_blob_protected))
            tasks.create_task(checkpoint_manager.run())
            scrub_index = random.randint(1, runtime.core.node.last_index + 1)
            tasks.create_task(scrub_log(runtime.snapshots.log, scrub_index))
            if not runtime.core.node.is_active and runtime.snapshots.restored_state:
                tasks.create_task(scrub_structure(runtime.snapshots.log))
            tasks.create_task(files.keep_recent_snapshot())
            for serving_loop in serving_loops:
                tasks.create_task(serving_loop)
    except ExceptionGroup as group:
        raise group.exceptions[0] from None
