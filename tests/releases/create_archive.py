"""Stores what this release writes, for `test_stored_data.py`. Never replace a committed archive.

python -m tests.releases.create_archive tests/releases/archives/NAME.tar.xz
"""

import asyncio
import random
import re
import shutil
import sys
import tarfile
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.exports import export_ledger, export_model
from mirelay.client.network_client import NetworkClient
from mirelay.contributor.account import fetch_statement, withdraw_credits
from mirelay.contributor.key_backup import encode_backup
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.operator.payments.payout_files import encode_payments
from mirelay.operator.payments.payouts import export_payouts
from mirelay.operator.recovery.backup import create_backup
from mirelay.operator.recovery.replacement import replace_replica, replace_validator
from mirelay.protocol.commands import ArchiveVersions, FundPool, OpenChallenge, UpgradeRules
from mirelay.protocol.config_files import load_config
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.protocol.records import Archive
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from mirelay.protocol.tokens import encode_voucher
from mirelay.replica.disk.data_directory import DataDirectory
from tests.contributor.network import run_network
from tests.contributor.scripted import create_harmful_weights
from tests.ledger.driver import OPERATOR, WINDOW_MS, LedgerDriver
from tests.support.findings import FULL_SCORE

REPLICA_COUNT = 3
ACCOUNT_NAMES = ("account-0", "account-1")
VOUCHER_AMOUNT = 700
UNANSWERED_AMOUNT = 30
UNANSWERED_REFERENCE = "unanswered"
# The ledger names these, so a test cannot change them. They are below the ephemeral range.
_SUCCESSOR_PORTS = {"port": 19871, "internal_port": 19872}
_FUNDING_COUNT = 130  # Enough entries for a state snapshot.
_NETWORK_WINDOW_MS = 3000
_LONG_HISTORY_TURN_COUNT = 200  # Enough versions for an archive.


def _get_latest_index(accounts):
    return max(item.checkpoint_file.load_checkpoint().ledger_index for item in accounts)


async def _contribute(network, account, turn_count=1, **options):
    options = network.create_options(turn_count=32, **options)
    return await network.contribute(account, options, turn_count=turn_count)


async def _run_turns(network):
    """Return the accounts, after a rejection, overlapped turns, and a revert."""
    cheater = await network.create_account("cheater")
    await _contribute(
        network, cheater, create_weights=create_harmful_weights, is_self_check_enabled=False
    )
    accounts = [await network.create_account(name) for name in ACCOUNT_NAMES]
    await asyncio.gather(
        *(_contribute(network, item, 2, seed=seed) for seed, item in enumerate(accounts, start=1))
    )
    head = await network.client.get_head(min_index=_get_latest_index(accounts))
    await network.operator.revert_version(head.version, "An example of a revert.")
    (turn,) = await _contribute(network, accounts[0], seed=3)
    await network.wait_for_turn(turn.turn_id)
    return accounts


async def _store_network(directory):
    async with run_network(
        directory,
        replica_count=REPLICA_COUNT,
        validator_count=1,
        has_validator=False,
        window_ms=_NETWORK_WINDOW_MS,
    ) as network:
        operator, client = network.operator, network.client
        for _ in range(_FUNDING_COUNT):
            await operator.fund_pool(1)
        async with network.run_validator():
            accounts = await _run_turns(network)
            (open_turn,) = await _contribute(network, accounts[1], seed=4)
        # This turn stays open until a validator runs again.
        challenge = OpenChallenge(open_turn.turn_id, max_bond=100)
        await client.submit_request(accounts[0].load_key(), challenge)
        await withdraw_credits(accounts[0], 100, "first payment")
        payments = (await export_payouts(operator, 1)).payments
        content = encode_payments(operator.invite.network_id, payments)
        (directory / "payouts-1.csv").write_bytes(content)
        await withdraw_credits(accounts[1], 50, "second payment")  # In no batch yet.
        await operator.change_parameters({"window_ms": 60_000}, "A longer window.")
        statements = [await fetch_statement(item) for item in accounts]
        await client.get_head(min_index=_get_latest_index(accounts))
        head = await export_ledger(client, directory / "ledger.jsonl")
        await export_model(client, directory / "model.safetensors", head.version)
    layout = NetworkLayout(directory / "network")
    config = load_config(layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
    create_backup(config, directory / "backup")
    voucher = encode_voucher(operator.issue_voucher(VOUCHER_AMOUNT))
    (directory / "voucher.txt").write_text(voucher)
    key_backup = encode_backup(accounts[0].load_key(), operator.invite)
    (directory / "key-backup.txt").write_text(key_backup)
    expected = {"statements": statements, "open_turn_id": open_turn.turn_id}
    (directory / "expected.json").write_bytes(msgspec.json.encode(expected))


async def _store_single_replica(directory):
    """It has a write counter, and its account has a withdrawal whose reply was lost."""
    directory.mkdir()
    submit_signed = NetworkClient.submit_signed

    async def lose_reply(client, message, **options):
        await submit_signed(client, message, **options)
        raise NetworkUnavailableError("The reply was lost.")

    async with run_network(directory) as network:
        account = await network.create_account()
        (turn,) = await _contribute(network, account)
        await network.wait_for_turn(turn.turn_id)
        with (
            mock.patch.object(NetworkClient, "submit_signed", lose_reply),
            pytest.raises(NetworkUnavailableError),
        ):
            await withdraw_credits(account, UNANSWERED_AMOUNT, UNANSWERED_REFERENCE)
        await export_ledger(network.client, directory / "ledger.jsonl")
    data_directory = NetworkLayout(directory / "network").get_data_directory(Role.REPLICA, 0)
    (directory / "counter-0").rename(DataDirectory(data_directory).write_counter_path)


async def _store_replaced_members(directory):
    """Replica 2 and validator 0 are of generation 1, and the operator has accepted a restore."""
    directory.mkdir()
    layout, new_directory = NetworkLayout(directory / "network"), directory / "successor"

    def install_successor(role, index):
        shutil.rmtree(layout.get_node_directory(role, index))
        new_directory.rename(layout.get_node_directory(role, index))

    async with run_network(
        directory, replica_count=REPLICA_COUNT, validator_count=1, has_validator=False
    ) as network:
        await replace_validator(network.operator, 0, new_directory, directory / "secret.json")
        install_successor(Role.VALIDATOR, 0)
        await replace_replica(network.operator, 2, new_directory, _SUCCESSOR_PORTS)
        with suppress(RequestError):  # It exits when it learns of its replacement.
            await network.stop_replica(2)
        install_successor(Role.REPLICA, 2)
        await network.start_replica(2)
        config_path = layout.get_config_path(Role.VALIDATOR, 0)
        network.validator_config = load_config(config_path, ValidatorConfig)
        async with network.run_validator():
            (turn,) = await _contribute(network, await network.create_account())
            await network.wait_for_turn(turn.turn_id)
        await network.operator.accept_restore()
        await network.client.get_head(min_index=(await network.operator.fund_pool(1)).ledger_index)
        await export_ledger(network.client, directory / "ledger.jsonl")


def _write_lines(path, lines):
    path.write_bytes(b"\n".join(lines) + b"\n")


def _list_event_patterns(lines):
    """Return the events without their numbers and hashes."""
    entries = [msgspec.json.decode(line) for line in lines]
    items = [item for entry in entries for item in entry["events"]]
    return {re.sub(r"[0-9a-f]{8,}|\d+", "", str(item)) for item in items}


def _create_long_history():
    """Return more turns than any trailing statistic covers, which no ledger test has."""
    driver, generator = LedgerDriver.create_funded(), random.Random(0)
    keys = [driver.add_account(balance=10_000) for _ in range(3)]
    driver.send(OPERATOR, FundPool(100_000))
    for _ in range(_LONG_HISTORY_TURN_COUNT):
        if generator.random() < 0.3:
            driver.withdraw_turn(generator.choice(keys))
        else:
            turn_id = driver.complete_turn(generator.choice(keys))
            driver.report_audit(turn_id, generator.randrange(2 * FULL_SCORE))
            if (version := driver.state.unevaluated_version) is not None:
                driver.report_evaluation(version)
            driver.advance_time(WINDOW_MS)
    driver.send(
        OPERATOR,
        ArchiveVersions(Archive("https://archive.invalid", 128, "https://second.invalid"), 0),
    )
    return driver.export_lines()


def _store_ledgers(directory):
    """Export a small set of the ledger tests' histories that has every kind of their events."""
    drivers, initialize = [], LedgerDriver.__init__

    def record_driver(driver, **overrides):
        initialize(driver, **overrides)
        drivers.append(driver)

    with mock.patch.object(LedgerDriver, "__init__", record_driver):
        if exit_code := pytest.main(["-q", "tests/ledger"]):
            sys.exit(exit_code)
    candidates = []
    for lines in sorted((driver.export_lines() for driver in drivers), key=len):
        with suppress(LedgerVerificationError):  # Some tests corrupt their history.
            verify_ledger(lines)
            candidates.append(lines)
    directory.mkdir()
    stored_patterns = set()
    for index, lines in enumerate(candidates):
        if not (patterns := _list_event_patterns(lines)) <= stored_patterns:
            stored_patterns |= patterns
            _write_lines(directory / f"{index}.jsonl", lines)
    _write_lines(directory / "long.jsonl", _create_long_history())
    driver = LedgerDriver(rules_version=MIN_RULES_VERSION - 1)
    driver.apply(UpgradeRules(MIN_RULES_VERSION, "0"))
    _write_lines(directory / "upgraded.jsonl", driver.export_lines())


def create_archive(path):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        _store_ledgers(directory / "ledgers")
        asyncio.run(_store_network(directory))
        asyncio.run(_store_single_replica(directory / "single"))
        asyncio.run(_store_replaced_members(directory / "replaced"))
        # A reboot clears these write counters, and the service units have this machine's paths.
        for local_path in [*directory.rglob("counter-*"), *directory.rglob("*.service")]:
            local_path.unlink()
        with tarfile.open(path, "x:xz", preset=9) as archive:
            archive.add(directory, arcname=".")


if __name__ == "__main__":
    create_archive(Path(sys.argv[1]))
