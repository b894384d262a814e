"""A start from a snapshot equals a replay of the log, and an unusable snapshot is replaced."""

import asyncio
import random
import shutil
import sqlite3
import tempfile
from collections import Counter
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from unittest.mock import patch

import aiohttp
import msgspec
import pytest
from hypothesis import settings
from hypothesis.stateful import invariant, run_state_machine_as_test

from mirelay.consensus.errors import LogCorruptionError
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_files import backup_log, remove_database, verify_log_batch
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry
from mirelay.ledger import paging
from mirelay.ledger.machine import Ledger
from mirelay.protocol import commands
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.signing import SigningKey
from mirelay.replica.blobs.retention import BlobRetention
from mirelay.replica.core import AppliedState
from mirelay.replica.disk import snapshot_codec
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_codec import SnapshotCodec, describe_type
from mirelay.replica.disk.snapshot_database import (
    SnapshotDatabase,
    UnusableSnapshotError,
    compute_digest,
)
from mirelay.simulation.faults.disks import flip_bits
from mirelay.storage.blobs import get_blob_path
from tests.ledger.driver import LedgerDriver
from tests.ledger.test_state_machine import LedgerMachine
from tests.support.waiting import wait_until


def convert_to_builtins(value):
    if isinstance(value, msgspec.Struct):
        return convert_to_builtins(msgspec.structs.asdict(value))
    if isinstance(value, Mapping):
        return {key: convert_to_builtins(item) for key, item in value.items()}
    if isinstance(value, Sequence) and not isinstance(value, str):
        return type(value), [convert_to_builtins(item) for item in value]
    return type(value), value


class RestartingMachine(LedgerMachine):
    """Applies every entry to a second ledger, which is saved at each step and often restored."""

    def __init__(self, directory):
        super().__init__(Counter())
        self._database = SnapshotDatabase(Path(tempfile.mkdtemp(dir=directory)) / "state", "")
        self._codec = SnapshotCodec(self._database)
        self._ledger = None

    @invariant()
    def check_restored_ledger(self):
        ledger = self._ledger = self._ledger or Ledger(self.driver.state.genesis)
        for entry in self.driver.entries[ledger.state.index :]:
            assert ledger.apply_proposal(Proposal(entry.time_ms, entry.commands)) == entry
        state = AppliedState(ledger.state, ledger.last_entry, 1, BlobRetention())
        self._database.write(*self._codec.encode_changes(state), {})
        self._codec.evict_pages(state)
        if ledger.state.index % 3 == 0:
            self._codec = SnapshotCodec(self._database)
            state = self._codec.decode_state(self._database.read_root())
            self._ledger = Ledger.restore(state.ledger_state, state.last_entry)

    def teardown(self):
        with closing(self._database):
            super().teardown()
            if self.driver is not None:
                self.check_restored_ledger()
                expected = convert_to_builtins(self.driver.state)
                assert convert_to_builtins(self._ledger.state) == expected


def test_snapshot_and_tail_equal_a_full_replay(tmp_path, monkeypatch):
    monkeypatch.setattr(paging, "ITEMS_PER_PAGE", 2)
    monkeypatch.setattr(snapshot_codec, "MAX_RESIDENT_PAGE_COUNT", 1)
    monkeypatch.setattr(snapshot_codec, "MAX_RESIDENT_HISTORY_PAGE_COUNT", 1)
    run_state_machine_as_test(
        lambda: RestartingMachine(tmp_path),
        settings=settings(max_examples=15, stateful_step_count=50),
    )


def test_flipped_bits_never_give_another_state(tmp_path, monkeypatch):
    monkeypatch.setattr(paging, "ITEMS_PER_PAGE", 2)
    driver, path, generator = LedgerDriver.create_funded(), tmp_path / "state", random.Random(0)
    driver.complete_turn()
    state = AppliedState(driver.state, driver.ledger.last_entry, 1, BlobRetention())
    with closing(SnapshotDatabase(path, "")) as database:
        database.write(*SnapshotCodec(database).encode_changes(state), {})
    data, expected, outcomes = path.read_bytes(), convert_to_builtins(state), Counter()
    for _ in range(150):
        remove_database(path)
        path.write_bytes(data)
        flip_bits(path, 3, generator)
        try:
            with closing(SnapshotDatabase(path, "")) as database:
                if (root := database.read_root()) is not None:
                    assert (
                        convert_to_builtins(SnapshotCodec(database).decode_state(root)) == expected
                    )
                    outcomes["intact"] += 1
        except UnusableSnapshotError:
            outcomes["refused"] += 1
    assert min(outcomes["intact"], outcomes["refused"]) > 0


def test_old_turns_leave_memory_and_recent_ones_stay(tmp_path, monkeypatch):
    monkeypatch.setattr(paging, "ITEMS_PER_PAGE", 2)
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    turns = driver.state.turns
    turns.update(dict.fromkeys(range(2, 101), turns[1]))
    state = AppliedState(driver.state, driver.ledger.last_entry, 1, BlobRetention())
    with closing(SnapshotDatabase(tmp_path / "state", "")) as database:
        codec = SnapshotCodec(database)
        database.write(*codec.encode_changes(state), {})
        codec.evict_pages(state)
        with patch.object(database, "read_page", wraps=database.read_page) as read_page:
            assert all(turn_id in turns for turn_id in range(93, 101))
            assert read_page.call_count == 0
            assert turns[50] == turns[100]
            assert read_page.call_count == 1


def test_threads_read_pages_concurrently(tmp_path):
    pages = {(0, number): bytes([number]) * 100 for number in range(4)}

    def read_page_repeatedly(page_id):
        return {database.read_page(page_id, compute_digest(pages[page_id])) for _ in range(2000)}

    with closing(SnapshotDatabase(tmp_path / "state.sqlite", "")) as database:
        database.write(b"root", pages, {})
        with ThreadPoolExecutor(len(pages)) as executor:
            results = list(executor.map(read_page_repeatedly, pages))
    assert results == [{data} for data in pages.values()]


def test_schema_changes_with_a_nested_field():
    def describe_with(*fields):
        item = msgspec.defstruct("Item", fields)
        return describe_type(msgspec.defstruct("State", [("items", paging.PagedList[item])]))

    assert describe_with(("a", int)) == describe_with(("a", int))
    assert describe_with(("a", int)) != describe_with(("a", int), ("b", int, 0))


@pytest.mark.parametrize("is_disk_current", [True, False])
def test_log_skips_only_a_prefix_that_it_has_on_a_current_disk(tmp_path, is_disk_current):
    def write_log(path, first_payload):
        with closing(SqliteLogStore(path)) as log:
            entries = (Entry(1, 1, first_payload), Entry(2, 2, b""), Entry(3, 3, b""))
            log.write(LogWrite(HardState(term=3, commit_index=2), entries))
            assert log.find_committed_prefix(3) is None
            return log.find_committed_prefix(2)

    path = tmp_path / "log"
    prefix, other_prefix = write_log(path, b"a"), write_log(tmp_path / "other", b"b")
    execute_statement(path, "UPDATE entries SET data = x'00' WHERE id = 1")
    with closing(SqliteLogStore(path, prefix)) as log:
        assert (log.has_prefix(prefix), log.has_prefix(other_prefix)) == (True, False)
        assert [log.get_term(index) for index in (1, 2, 3)] == [1, 2, 3]
        with pytest.raises(LogCorruptionError):
            verify_log_batch(path, 1)
    prefix = other_prefix if is_disk_current else prefix
    with closing(SqliteLogStore(path, prefix, lambda hard_state: is_disk_current)) as log:
        assert log.was_damaged


def execute_statement(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(statement).fetchall()


async def register_accounts(network):
    """Register enough accounts for several pages and for a snapshot."""
    keys = [SigningKey.generate() for _ in range(150)]
    for start in range(0, len(keys), 50):
        await asyncio.gather(
            *(
                network.client.submit_request(
                    key, network.operator.issue_voucher(7).create_request(key.public_key)
                )
                for key in keys[start : start + 50]
            )
        )
    return keys


async def wait_for_snapshot(network, directory):
    async def list_roots():
        await network.client.submit_request(network.operator.key, commands.FundPool(1))
        return execute_statement(directory.state_snapshot_path, "SELECT id FROM root")

    await wait_until(list_roots)


async def fetch_across_restart(network, path):
    async def try_fetch():
        with suppress(aiohttp.ClientError):
            return await network.fetch_raw(0, path)

    return await wait_until(try_fetch)


async def test_replica_restarts_from_its_snapshot_and_replaces_an_unusable_one(
    start_network, tmp_path
):
    network = await start_network(3)
    cluster, old_log_path = network.cluster, tmp_path / "old-log.sqlite"
    directory = DataDirectory(cluster.layout.get_data_directory(Role.REPLICA, 0))
    snapshot_path = directory.state_snapshot_path
    turn = await network.pay_turn(await network.add_contributor())
    blob_path = get_blob_path(directory.blob_directory, turn.submission.segments[0].hash)
    await asyncio.to_thread(backup_log, directory.log_path, old_log_path)
    head = await network.client.get_head()
    headers = {CHECKPOINT_HEADER: f"{head.ledger_index}:{head.ledger_hash}"}
    keys = await register_accounts(network)
    paths = [f"/v1/accounts/{key.public_key}" for key in keys[::10]]
    paths += [f"/v1/turns/{turn.turn_id}", f"/v1/ledger?count={network.client.index}"]
    expected = [await network.fetch_raw(1, path) for path in paths]

    def restore_old_log():
        remove_database(directory.log_path)
        shutil.copy(old_log_path, directory.log_path)

    faults = [
        (blob_path.unlink, None),
        (
            lambda: execute_statement(snapshot_path, "DELETE FROM pages WHERE number = 0"),
            "is missing, damaged",
        ),
        (lambda: execute_statement(snapshot_path, "DELETE FROM entries"), "Starting again"),
        (restore_old_log, "does not match the log"),
    ]
    for inject_fault, message in faults:
        await wait_for_snapshot(network, directory)
        cluster.kill_node(Role.REPLICA, 0)
        inject_fault()
        cluster.start_node(Role.REPLICA, 0)
        await cluster.wait_until_serving()
        assert [await fetch_across_restart(network, path) for path in paths] == expected
        assert (await network.send_raw(0, "GET", "/v1/head", headers)).status == 200
        log = cluster.get_log_path(Role.REPLICA, 0).read_text()
        assert message in log if message else "state snapshot" not in log
        await wait_until(lambda: asyncio.to_thread(blob_path.exists))
