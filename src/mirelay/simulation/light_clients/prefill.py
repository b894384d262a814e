"""Appends to the logs of replicas that have never run, so that a large ledger needs no network."""

import asyncio
import itertools
import random
import shutil
from collections.abc import Iterable, Iterator
from contextlib import closing

from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from mirelay.consensus.node import RaftConfig, RaftNode
from mirelay.consensus.peers import PeerDirectory
from mirelay.ledger.machine import Ledger
from mirelay.operator.administration import Operator
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.commands import JoinQueue
from mirelay.protocol.config_files import load_config
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import CLIENT_VERSION, Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.signing import Purpose, SignedMessage
from mirelay.replica.blobs.inventory import BlobInventory
from mirelay.replica.core import ReplicaCore
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.state_snapshots import StateSnapshots
from mirelay.replica.entry_reader import read_genesis_entry
from mirelay.simulation.light_clients.accounts import create_registration, derive_key

_BATCH_LENGTH = 128  # Of a proposal's commands, as under a leader.
_ENTRIES_PER_WRITE = 64


def sign_registrations(operator: Operator, account_count: int, deposit: int) -> Iterator[Proposal]:
    """Yield the proposals that register the light accounts, at ledger time 0."""
    return _batch_messages(
        create_registration(operator, index, deposit) for index in range(account_count)
    )


def sign_tickets(operator: Operator, account_count: int, deposit: int) -> Iterator[Proposal]:
    """Yield the proposals with which the first light accounts join the queue."""
    network_id, request = operator.invite.network_id, JoinQueue(deposit, CLIENT_VERSION)
    return _batch_messages(
        derive_key(operator, index).sign(network_id, Purpose.REQUEST, request)
        for index in range(account_count)
    )


def _batch_messages(messages: Iterator[SignedMessage]) -> Iterator[Proposal]:
    while batch := tuple(itertools.islice(messages, _BATCH_LENGTH)):
        yield Proposal(0, batch)


async def prefill_ledger(layout: NetworkLayout, proposals: Iterable[Proposal]) -> None:
    """Give every replica the committed `proposals`, and a state snapshot that includes them."""
    source, *others = (
        DataDirectory(layout.get_data_directory(Role.REPLICA, index))
        for index in range(layout.count_nodes(Role.REPLICA))
    )
    with closing(SqliteLogStore(source.log_path)) as log:
        ledger = Ledger(read_genesis_entry(log.get_entries(1, 2, max_bytes=0)[0]))
        entries = (
            Entry(item.index, 1, item.body) for item in map(ledger.apply_proposal, proposals)
        )
        while batch := tuple(itertools.islice(entries, _ENTRIES_PER_WRITE)):
            log.write(LogWrite(HardState(term=1, commit_index=batch[-1].index), batch))
            await asyncio.sleep(0)  # For cancellation.
    await _replay_log(load_config(layout.get_config_path(Role.REPLICA, 0), ReplicaConfig), source)
    for directory in others:
        shutil.copy(source.log_path, directory.log_path)
        shutil.copytree(source.state_snapshot_path, directory.state_snapshot_path)


async def _replay_log(config: ReplicaConfig, directory: DataDirectory) -> None:
    with closing(StateSnapshots(directory.state_snapshot_path, directory.log_path)) as snapshots:
        log, generator = snapshots.log, random.Random(0)
        node = RaftNode(
            RaftConfig(0, 3),  # Without peers and with a stopped clock, it only applies its log.
            log,
            log.load_hard_state(),
            boot_nonce=0,
            is_disk_trusted=False,
            random=generator,
            now_ms=0,
        )
        peers = PeerDirectory(0, config.replicas)
        core = ReplicaCore(
            config.network_id, node, BlobInventory({}), peers, generator, snapshots.restored_state
        )
        while core.applied_index < node.commit_index:
            snapshots.record_entries(core, core.advance_time(0).entries)
            await asyncio.sleep(0)
