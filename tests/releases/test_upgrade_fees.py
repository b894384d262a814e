"""Owed standby fees that exceed one entry are paid in several, across restarts of the leader."""

import asyncio

import pytest

from mirelay.client.exports import export_ledger
from mirelay.consensus.messages import MAX_PAYLOAD_BYTES, Entry, Rejoin
from mirelay.format1.state import State
from mirelay.ledger.machine import Ledger
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol.events import Transfer
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from mirelay.replica.entry_reader import EntryReader
from tests.contributor.network import TIMEOUT_S
from tests.support.releases.stored_data import (
    ARCHIVE_PATHS,
    extract_archive,
    load_entries,
    load_lines,
    start_stored_network,
)

_FEES = {f"{index:064x}": 1 + index % 7 for index in range(13_000)}


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """The stored network owes `_FEES` too, which replaces 13,000 superseded standbys."""
    initialize = State.__init__

    def initialize_with_fees(state, *arguments):
        initialize(state, *arguments)
        state.owed_fees.update(_FEES)

    monkeypatch.setattr(State, "__init__", initialize_with_fees)
    return extract_archive(ARCHIVE_PATHS[0], tmp_path)


def check_fees(entries):
    transfers = [item for entry in entries for item in entry.events if isinstance(item, Transfer)]
    paid = [(item.destination, item.amount) for item in transfers if item.destination in _FEES]
    assert paid == list(_FEES.items())


@pytest.mark.slow
async def test_replicas_pay_each_fee_once_and_the_ledger_verifies(directory):
    async with start_stored_network(directory) as network:
        async with asyncio.timeout(TIMEOUT_S):
            while (await network.client.get_status()).rules_version < MIN_RULES_VERSION:
                await network.client.get_head(min_index=network.client.index + 1)
        await export_ledger(network.client, path := directory / "upgraded.jsonl")
    assert verify_ledger(load_lines(path)).rules_version == MIN_RULES_VERSION
    check_fees(load_entries(path))


def test_upgrade_continues_after_a_restart_at_each_entry(directory):
    entries = load_entries(directory / "ledger.jsonl")
    log = [Entry(index=item.index, term=1, payload=item.body) for item in entries]
    ledger = Ledger(entries[0])
    for entry in entries[1:]:
        ledger.apply_entry(entry)

    def append_entry(reader, payload):
        log.append(Entry(index=len(log) + 1, term=1, payload=payload))
        entries.append(reader.read_entry(log[-1], ledger.last_entry))
        ledger.apply_entry(entries[-1])

    for expected_version in (1, 1, 2):
        reader = EntryReader(lambda start, stop: log[start - 1 : stop - 1])
        append_entry(reader, Rejoin(replica_id=0, boot_nonce=1, is_cold_start=True))
        append_entry(reader, body := reader.create_upgrade_body(len(log) + 1))
        assert len(body) <= MAX_PAYLOAD_BYTES
        assert ledger.state.rules_version == expected_version
    assert not ledger.state.are_keyless_vouchers_suspended
    check_fees(entries)
