"""A start from a snapshot equals a replay of the log, and an unusable snapshot is replaced."""

import asyncio
import os
import random
import shutil
import sqlite3
import tempfile
from collections import Counter
from collections.abc import Mapping, Sequence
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
from mirelay.ledger.machine import Ledger, create_genesis_entry
from mirelay.ledger.tables import AppendOnlyList
from mirelay.protocol.checkpoints import CHECKPOINT_HEADER
from mirelay.protocol.config_files import load_config
from mirelay.protocol.entries import Proposal
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.blobs.retention import BlobRetention
from mirelay.replica.core import AppliedState
from mirelay.replica.disk import snapshot_codec
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.snapshot_codec import (
    attach_tables,
    decode_root,
    describe_type,
    encode_root,
)
from mirelay.replica.disk.snapshot_database import (
    SnapshotDatabase,
    UnusableSnapshotError,
    remove_snapshot,
)
from mirelay.replica.disk.trust import open_write_counter
from mirelay.simulation.faults.disks import flip_bits
from mirelay.storage.blobs import get_blob_path
from tests.ledger.driver import LedgerDriver
from tests.support.ledger.state_machine import LedgerMachine
from tests.support.replica.state_snapshots import register_accounts, wait_for_snapshot
from tests.support.waiting import wait_until


def convert_to_builtins(value):
    if isinstance(value, msgspec.Struct):
        return convert_to_builtins(msgspec.structs.asdict(value))
    if isinstance(value, Mapping):
        return {key: convert_to_builtins(item) for key, item in value.items()}
    if isinstance(value, Sequence) and not isinstance(value, str):
        return type(value), [convert_to_builtins(item) for item in value]
    return type(value), value


def save_state(database, tables, state):
    values = {key: value for table in tables for key, value in table.encode_changes().items()}
    database.write_values({b"root": encode_root(state), **values})
    for table in tables:
        table.complete_write()
        table.trim_cache()


def load_state(database):
    state = decode_root(database.read_value(b"root"))
    return state, attach_tables(database, state)


def create_applied_state(ledger):
    return AppliedState(ledger.state, BlobRetention())


class RestartingMachine(LedgerMachine):
    """Applies every entry to a second ledger, which is saved at each step and often restored."""

    def __init__(self, directory):
        super().__init__(Counter())
        self._database = SnapshotDatabase(Path(tempfile.mkdtemp(dir=directory)))
        self._ledger = self._tables = None

    @invariant()
    def check_restored_ledger(self):
        ledger = self._ledger = self._ledger or Ledger(
            create_genesis_entry(self.driver.state.genesis)
        )
        for entry in self.driver.entries[ledger.state.index :]:
            assert ledger.apply_proposal(Proposal(entry.time_ms, entry.commands)) == entry
        state = create_applied_state(ledger)
        self._tables = self._tables or attach_tables(self._database, state)
        save_state(self._database, self._tables, state)
        if ledger.state.index % 3 == 0:
            state, self._tables = load_state(self._database)
            self._ledger = Ledger.restore(state.ledger_state, ledger.last_entry)

    def teardown(self):
        with closing(self._database):
            super().teardown()
            if self.driver is not None:
                self.check_restored_ledger()
                expected = convert_to_builtins(self.driver.state)
                assert convert_to_builtins(self._ledger.state) == expected


def test_snapshot_and_tail_equal_a_full_replay(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_codec, "MAX_CACHED_ITEM_COUNT", 1)
    run_state_machine_as_test(
        lambda: RestartingMachine(tmp_path),
        settings=settings(max_examples=15, stateful_step_count=50),
    )


@pytest.mark.slow
def test_flipped_bits_never_give_another_state(tmp_path):
    driver, generator = LedgerDriver.create_funded(), random.Random(0)
    source, path, saved_states = tmp_path / "source", tmp_path / "state", []
    for _ in range(3):
        with closing(SnapshotDatabase(path)) as database:
            tables = attach_tables(database, create_applied_state(driver.ledger))
            driver.report_audit(driver.complete_turn(driver.add_account()))
            save_state(database, tables, state := create_applied_state(driver.ledger))
            saved_states.append(convert_to_builtins(state))
    path.rename(source)
    names = sorted(item.name for item in source.iterdir() if item.stat().st_size)
    outcomes = Counter()
    for index in range(150):
        remove_snapshot(path)
        file_path = shutil.copytree(source, path) / generator.choice(names)
        if index % 5:
            flip_bits(file_path, 3, generator)
        else:
            os.truncate(file_path, generator.randrange(file_path.stat().st_size))
        try:
            with closing(SnapshotDatabase(path)) as database:
                if database.read_value(b"root") is not None:
                    assert convert_to_builtins(load_state(database)[0]) in saved_states
                    outcomes["intact"] += 1
                else:
                    assert list(database.iterate_items(b"")) == []
        except (UnusableSnapshotError, OSError):
            outcomes["refused"] += 1
    assert min(outcomes["intact"], outcomes["refused"]) > 0


def test_saved_turns_leave_memory_and_recently_read_ones_stay(tmp_path, monkeypatch):
    monkeypatch.setattr(snapshot_codec, "MAX_CACHED_ITEM_COUNT", 8)
    driver = LedgerDriver.create_funded()
    driver.complete_turn()
    turns, state = driver.state.turns, create_applied_state(driver.ledger)
    turns.update(dict.fromkeys(range(2, 101), turns[1]))
    with closing(SnapshotDatabase(tmp_path / "state")) as database:
        save_state(database, attach_tables(database, state), state)
        assert all(turn_id in turns for turn_id in range(93, 101))
        with patch.object(database, "read_value", wraps=database.read_value) as read_value:
            assert all(turn_id in turns for turn_id in range(93, 101))
            assert read_value.call_count == 0
            assert turns[50] == turns[100]
            assert read_value.call_count == 1


def test_write_bypasses_the_write_ahead_log(tmp_path):
    """After a truncation of its manifest, RocksDB would replay that log over an older state."""
    with closing(SnapshotDatabase(tmp_path)) as database:
        database.write_values({b"first": b"value"})
        database.write_values({b"second": b"value"})
        assert [path.stat().st_size for path in tmp_path.glob("*.log")] == [0]


async def test_flush_error_that_stops_all_writes_is_not_reported_as_retryable(tmp_path):
    with closing(SnapshotDatabase(tmp_path / "state")) as database:
        (tmp_path / "state").rename(tmp_path / "moved")  # The flush cannot create its file.
        with pytest.raises(UnusableSnapshotError, match="No such file"):
            async with asyncio.timeout(30):
                while True:
                    database.write_values({b"key": b"value"})
                    await asyncio.sleep(0.01)


def test_schema_changes_with_a_nested_field():
    def describe_with(*fields):
        item = msgspec.defstruct("Item", fields)
        return describe_type(msgspec.defstruct("State", [("items", AppendOnlyList[item])]))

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
    with closing(SqliteLogStore(path, prefix, lambda hard_state: not is_disk_current)) as log:
        assert log.was_damaged


def execute_statement(path, statement):
    with closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(statement).fetchall()


async def fetch_across_restart(network, path):
    async def try_fetch():
        with suppress(aiohttp.ClientError):
            return await network.fetch_raw(0, path)

    return await wait_until(try_fetch)


@pytest.mark.slow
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

    def damage_first_blocks():
        """They hold items of tables, because the key of the root sorts last."""
        for path in snapshot_path.glob("*.sst"):
            path.write_bytes(b"damaged" + path.read_bytes()[len("damaged") :])

    faults = [
        (blob_path.unlink, None),
        (lambda: (snapshot_path / "CURRENT").write_text("damaged"), "cannot open state snapshot"),
        (damage_first_blocks, "Starting again"),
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

    # After a reboot, the start skips old entries, so a read is the first to find their damage.
    await wait_for_snapshot(network, directory)
    cluster.kill_node(Role.REPLICA, 0)
    config = load_config(cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    open_write_counter(config).clear()
    execute_statement(directory.log_path, "UPDATE entries SET data = x'00' WHERE id = 3")
    process = cluster.start_node(Role.REPLICA, 0)
    await cluster.wait_until_serving()
    with suppress(aiohttp.ClientError):
        assert (await network.send_raw(0, "GET", paths[-1], {})).status == 503
    await wait_until(lambda: asyncio.to_thread(process.poll))
    cluster.start_node(Role.REPLICA, 0)
    await cluster.wait_until_serving()
    assert [await fetch_across_restart(network, path) for path in paths] == expected
