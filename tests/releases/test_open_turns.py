"""Replicas of an earlier release that were killed during turns settle them under this one."""

import contextlib
import json
import shutil

import msgspec
import pytest

from mirelay.client.exports import export_ledger
from mirelay.client.network_client import NetworkClient
from mirelay.consensus.log_files import read_log
from mirelay.ledger.verification import LedgerVerificationError, verify_ledger
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.entries import compute_entry_hash
from mirelay.protocol.signing import SigningKey
from mirelay.replica.entry_reader import EntryReader, read_genesis_entry
from tests.support.actors import ScriptedContributor, ScriptedValidator
from tests.support.releases.open_turns import ARCHIVE_PATH
from tests.support.releases.stored_data import (
    extract_archive,
    list_entry_hashes,
    load_entries,
    load_lines,
    start_stored_network,
)
from tests.support.releases.turn_states import assert_preserved


@pytest.fixture
def directory(tmp_path):
    return extract_archive(ARCHIVE_PATH, tmp_path / "old")


async def finish_turns(network, creditor_seed, directory):
    """Settle the stored turn 1, and a new turn 5 of the account that was owed a fee."""
    validator = ScriptedValidator(NetworkLayout(directory / "network"), directory / "validator")
    creditor = ScriptedContributor(network.client, directory / "creditor")
    creditor.key = SigningKey(bytes.fromhex(creditor_seed))
    creditor.account_id = creditor.key.public_key
    async with validator.client, contextlib.AsyncExitStack() as stack:
        for poller in (validator, creditor):
            stack.push_async_callback(poller.stop_polling)
        validator.start_polling()
        await creditor.submit_turn(await creditor.start_turn())
        await validator.report_gate(5)
        for turn_id in (1, 5):
            await validator.report_audit(turn_id)
    return [(await network.wait_for_turn(turn_id)).settlement.reward for turn_id in (1, 5)]


@pytest.mark.slow
async def test_open_turns_and_owed_fees_are_paid_and_an_emptied_replica_catches_up(directory):
    expected = json.loads((directory / "expected.json").read_text())
    export_path = directory / "upgraded.jsonl"
    async with start_stored_network(directory) as network:
        client, invite = network.client, network.operator.invite
        for turn_id in (4, 3):  # The standby, and the submission.
            settlement = (await network.wait_for_turn(turn_id)).settlement
            assert (settlement.outcome, settlement.refunded) == ("voided", 400)
            expected["accounts"][turn_id - 1]["balance"] += 400
            expected["accounts"][turn_id - 1]["ticket"] = {"number": turn_id}
        assert [item.pop("owed_fee") for item in expected["accounts"]] == [0, 20, 0, 0]
        expected["accounts"][1]["balance"] += 20
        for stored in expected["accounts"]:
            account = await client.get_account(stored["account_id"])
            assert_preserved(stored, json.loads(msgspec.json.encode(account)))
        del expected["turns"][2]["state"], expected["turns"][2]["settlement"]
        for stored in expected["turns"][::2]:
            del stored["gate_explanation"]  # Only its entry has the text.
            for name in ("role_changed_ms", "committed_hash", "standby_fee", "carried_fee"):
                assert not stored.pop(name)
            turn = await client.get_turn(stored["turn_id"])
            assert_preserved(stored, json.loads(msgspec.json.encode(turn)))
            assert turn.rules_version == 1
        assert await finish_turns(network, expected["seeds"][1], directory) == [100, 100]

        await network.stop_replica(2)
        shutil.rmtree(directory / "network/replica-2/data")
        await network.start_replica(2)
        single_invite = msgspec.structs.replace(invite, urls=invite.urls[2:])
        async with NetworkClient(single_invite, min_index=client.index) as single_client:
            await export_ledger(single_client, export_path)
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    assert list_entry_hashes(export_path)[: len(stored_hashes)] == stored_hashes
    summary = verify_ledger(load_lines(export_path))
    assert (summary.network_id, summary.version) == (invite.network_id, 2)
    rules_versions = [entry.rules_version for entry in load_entries(export_path)]
    assert summary.retired_entry_count == rules_versions.count(2)  # Format 1 is decided again.


def test_replay_of_format_1_resumes_after_a_crash_at_any_index(directory):
    with read_log(directory / "network/replica-0/data/log.sqlite") as (_, entries):
        log = list(entries)
    ledger = [read_genesis_entry(log[0])]
    for entry in log[1:]:
        reader = EntryReader(lambda start, stop: log[start - 1 : stop - 1][:3])
        ledger.append(reader.read_entry(entry, ledger[-1]))
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    assert [entry.hash for entry in ledger[: len(stored_hashes)]] == stored_hashes


@pytest.mark.parametrize(
    "header",
    [
        {"format_version": 1},
        {"format_version": 2, "rules_version": 1},
        {"format_version": 2, "rules_version": 2},
    ],
)
def test_payment_without_a_command_fails_verification_at_the_end_of_format_1(directory, header):
    lines = load_lines(directory / "ledger.jsonl")
    last_entry = json.loads(lines[-1])
    events = [{"type": "transfer", "source": "external", "destination": "a", "amount": 1}]
    if header.get("rules_version") == 2:
        events.append({"type": "rules_activated", "rules_version": 2})
    entry = header | {"index": len(lines) + 1, "previous_hash": last_entry["hash"]}
    entry |= {"time_ms": last_entry["time_ms"], "commands": [], "events": events}
    line = json.dumps({**entry, "hash": compute_entry_hash(entry)}).encode()
    with pytest.raises(LedgerVerificationError, match="do not follow from its commands"):
        verify_ledger([*lines, line])
