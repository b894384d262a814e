"""A restore of a backup that release 0.1.0 wrote must suspend its keyless vouchers too."""

import shutil
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from mirelay.client.exports import export_ledger
from mirelay.consensus.log import LogLoss, LogWrite, WriteId
from mirelay.consensus.log_loss import record_log_loss
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.recovery.backup import restore_backup
from mirelay.protocol.errors import RequestError
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.tokens import decode_voucher
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.replica.disk.trust import record_log_replacement
from mirelay.replica.proposer import Proposer
from mirelay.replica.routes import writes
from tests.releases.create_archive import REPLICA_COUNT
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_lines,
    load_replica_config,
    start_stored_network,
)

pytestmark = pytest.mark.slow


def replace_disks(directory, disk_states):
    layout = NetworkLayout(extract_archive(ARCHIVE_PATHS[0], directory) / "network")
    for index, state in enumerate(disk_states):
        config = load_replica_config(layout, index)
        if state in ("erased", "restored"):
            shutil.rmtree(config.data_directory)
        if state == "restored":
            restore_backup(directory / "backup", config)
        if state == "accepted":
            log_path = DataDirectory(config.data_directory).log_path
            record_log_loss(log_path, LogLoss(is_accepted=True))
    return layout


async def redeem_stored_voucher(network):
    key = SigningKey.generate()
    voucher = decode_voucher((network.directory / "voucher.txt").read_text())
    return await network.client.submit_request(key, voucher.create_request(key.public_key))


async def test_keyless_voucher_is_refused_after_a_restore_of_format_1(tmp_path):
    replace_disks(tmp_path, ["restored"] * REPLICA_COUNT)
    async with start_stored_network(tmp_path) as network:
        await network.client.get_status()
        await network.operator.accept_restore()
        with pytest.raises(RequestError, match="has no key"):
            await redeem_stored_voucher(network)


@pytest.mark.parametrize("first_state", ["restored", "accepted"])
async def test_refusal_needs_no_command_and_no_restored_leader(tmp_path, first_state):
    replace_disks(tmp_path, [first_state, "erased", "erased"])
    async with start_stored_network(tmp_path) as network:
        with pytest.raises(RequestError, match="has no key"):
            await redeem_stored_voucher(network)
        await export_ledger(network.client, tmp_path / "continued.jsonl")
    assert (
        verify_ledger(load_lines(tmp_path / "continued.jsonl")).rules_version == MIN_RULES_VERSION
    )


@pytest.mark.parametrize("first_state", ["restored", "erased"])
async def test_upgrade_with_an_intact_majority_keeps_the_voucher(tmp_path, first_state):
    replace_disks(tmp_path, [first_state, "intact", "intact"])
    async with start_stored_network(tmp_path) as network:
        assert (await redeem_stored_voucher(network)).refusal is None


def test_restart_after_the_first_write_still_reports_the_restore(tmp_path):
    layout = replace_disks(tmp_path, ["restored"])
    directory = DataDirectory(load_replica_config(layout, 0).data_directory)
    with closing(SqliteLogStore(directory.log_path)) as log:
        assert record_log_replacement(directory, log)
        log.write(LogWrite(replace(log.load_hard_state(), write_id=WriteId(1, 1)), ()))
        assert record_log_replacement(directory, log)


async def test_voucher_that_arrives_before_the_upgrade_entry_is_refused(tmp_path, monkeypatch):
    advance, admission = Proposer.propose_entries, Mock(wraps=writes.refuse_lost_request)

    def advance_after_the_request(*arguments, **options):
        return advance(*arguments, **options) if admission.called else []

    monkeypatch.setattr(writes, "refuse_lost_request", admission)
    monkeypatch.setattr(Proposer, "propose_entries", advance_after_the_request)
    replace_disks(tmp_path, ["restored"] * REPLICA_COUNT)
    async with start_stored_network(tmp_path) as network:
        with pytest.raises(RequestError, match="has no key"):
            await redeem_stored_voucher(network)
