"""Data that a release stored opens whole in this one (docs/formats.md).

A failure here means that a change breaks users' networks. Change the code, never an archive.
"""

import json
import lzma
import shutil

import msgspec
import pytest
from safetensors.numpy import load_file

from mirelay.client.exports import export_ledger, export_model
from mirelay.contributor.account import fetch_statement, join_network
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.key_backup import decode_backup
from mirelay.contributor.state import StateDirectory
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.payments.payouts import export_payouts
from mirelay.operator.recovery.backup import restore_backup, verify_backup
from mirelay.protocol import commands, events
from mirelay.protocol.records import Outcome
from mirelay.protocol.signing import SignedMessage
from mirelay.protocol.tokens import decode_voucher
from tests.contributor.network import EXAMPLES_PER_TURN
from tests.releases.create_archive import ACCOUNT_NAMES, VOUCHER_AMOUNT
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    list_entry_hashes,
    load_entries,
    load_lines,
    load_replica_config,
    start_stored_network,
)

ADMINISTRATION_PATH = ARCHIVE_PATHS[0].with_name("administration-6.jsonl.xz")


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name)
def directory(request, tmp_path):
    return extract_archive(request.param, tmp_path / "stored")


def test_ledgers_replay_to_their_stored_hashes(directory):
    """This fails if an event no longer applies, or a rule has changed without a new version."""
    for path in [directory / "ledger.jsonl", *(directory / "ledgers").iterdir()]:
        assert verify_ledger(load_lines(path)).ledger_hash == list_entry_hashes(path)[-1]


@pytest.fixture
def administration_path(tmp_path):
    (path := tmp_path / ADMINISTRATION_PATH.stem).write_bytes(
        lzma.decompress(ADMINISTRATION_PATH.read_bytes())
    )
    return path


def test_administration_ledger_replays_to_its_stored_hash(administration_path):
    stored_hash = list_entry_hashes(administration_path)[-1]
    assert verify_ledger(load_lines(administration_path)).ledger_hash == stored_hash


@pytest.mark.slow
def test_archives_have_every_command_event_and_outcome(tmp_path, administration_path):
    """A release that adds one of them adds an archive."""
    entries = [
        entry
        for path in ARCHIVE_PATHS
        for ledger_path in extract_archive(path, tmp_path / path.name).rglob("*.jsonl")
        for entry in load_entries(ledger_path)
    ] + load_entries(administration_path)
    items = [item for entry in entries for item in (*entry.commands, *entry.events)]
    applied_ids = {item.request_id for item in items if isinstance(item, events.RequestApplied)}
    stored = {
        json.loads(item.payload)["type"]
        for item in items
        if isinstance(item, SignedMessage) and item.compute_id() in applied_ids
    }
    stored |= {item.__struct_config__.tag for item in items}
    stored |= {item.outcome for item in items if isinstance(item, events.TurnClosed)}
    unions = (commands.Command, commands.Request, events.Event)
    tags = {member.__struct_config__.tag for union in unions for member in union.__args__}
    assert not {*Outcome, *tags} - stored


def test_backup_restores(directory):
    config = load_replica_config(NetworkLayout(directory / "network"), 1)
    shutil.rmtree(config.data_directory)
    summary = restore_backup(directory / "backup", config)
    assert summary.last_index >= len(load_lines(directory / "ledger.jsonl"))
    assert summary.copied_blob_count == verify_backup(directory / "backup").blob_count > 2


@pytest.mark.slow
async def test_network_opens_whole_and_continues(directory, tmp_path):
    expected = json.loads((directory / "expected.json").read_text())
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    stored_version = verify_ledger(load_lines(directory / "ledger.jsonl")).version
    accounts = [StateDirectory(directory / name) for name in ACCOUNT_NAMES]
    key, _ = decode_backup((directory / "key-backup.txt").read_bytes())
    assert key.seed == accounts[0].load_key().seed

    async with start_stored_network(directory) as network:
        client = network.client
        await client.get_head(min_index=len(stored_hashes))
        # No validator runs yet, so the open turn cannot settle and the amounts cannot change.
        for account, stored in zip(accounts, expected["statements"], strict=True):
            statement = msgspec.to_builtins(await fetch_statement(account))
            del stored["recent_receipts"]
            assert stored.items() <= statement.items()

        # The export applies every segment of the lineage, and checks the hash of the result.
        for version in range(stored_version + 1):
            await export_model(client, tmp_path / "model.safetensors", version)
        tensors, stored_tensors = (
            {name: array.tobytes() for name, array in load_file(path / "model.safetensors").items()}
            for path in (tmp_path, directory)
        )
        assert tensors == stored_tensors

        if not (paid_path := directory / "payouts-1.csv").exists():  # Before 0.4.0.
            with pytest.raises(ValueError, match="An earlier release exported batch 1"):
                await export_payouts(network.operator, 1)
            paid_path = network.operator.directory / "payouts" / "payouts-1.csv"
        export = await export_payouts(network.operator, 2, [paid_path])
        assert [payment.amount for payment in export.payments] == [50]

        newcomer = StateDirectory(tmp_path / "newcomer")
        voucher = decode_voucher((directory / "voucher.txt").read_text())
        await join_network(newcomer, network.operator.invite, voucher)
        assert (await fetch_statement(newcomer)).balance == VOUCHER_AMOUNT

        change = await network.operator.change_parameters({"pipeline_depth": "5"}, "Overlap")
        assert (change.current.interval_ms, change.current.slot_ms) == (12_000, 12_000)

        used_count = len(UsedExamples(accounts[0]).ids)
        async with network.run_validator():
            open_turn = await network.wait_for_turn(expected["open_turn_id"])
            options = network.create_options(turn_count=32, seed=5)
            (new_turn,) = await network.contribute(accounts[0], options)
        assert open_turn.settlement.outcome is Outcome.PAID
        assert new_turn.version == stored_version + 1
        assert len(UsedExamples(accounts[0]).ids) - EXAMPLES_PER_TURN == used_count > 0

        await export_ledger(client, tmp_path / "ledger.jsonl")
    assert list_entry_hashes(tmp_path / "ledger.jsonl")[: len(stored_hashes)] == stored_hashes
