"""Replicas of release 0.3.0 that were killed with a turn in every state open whole."""

import asyncio
import json
from pathlib import Path

import pytest

from mirelay.client.exports import export_ledger
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.ledger.verification import verify_ledger
from mirelay.operator.layout import NetworkLayout
from mirelay.operator.payouts import export_payouts
from tests.releases.test_stored_data import (
    extract_archive,
    list_entry_hashes,
    load_lines,
    start_stored_network,
)
from tests.support.actors import ScriptedValidator
from tests.support.findings import HARM

ARCHIVE_PATH = Path(__file__).parent / "archives/open-turns/2.tar.xz"
# A restart of all replicas changes these fields of turns, the head and the status.
RESTART_FIELDS = {"is_disrupted", "signed_head", "cold_start_index", "are_payouts_held"}
POSITION_FIELDS = ("time_ms", "ledger_index", "ledger_hash")  # Of the head and the status.
PAYABLE_NAMES = ("audited", "challenged", "challenge_supported", "awaiting_audit")


@pytest.fixture(params=["holder_training", "holder_submitted"])
def directory(request, tmp_path):
    return extract_archive(ARCHIVE_PATH, tmp_path / "stored") / request.param


@pytest.fixture
def expected(directory):
    return json.loads((directory / "expected.json").read_text())


def assert_preserved(stored, actual, path=""):
    """`actual` may have additional fields, but no additional list items."""
    if isinstance(stored, dict):
        for key in stored.keys() - RESTART_FIELDS:
            assert key in (actual or {}), f"{path}.{key}"
            assert_preserved(stored[key], actual[key], f"{path}.{key}")
    elif isinstance(stored, list):
        assert len(actual) == len(stored), path
        for index, item in enumerate(stored):
            assert_preserved(item, actual[index], f"{path}[{index}]")
    else:
        assert actual == stored, path


async def test_api_returns_what_the_release_returned(directory, expected):
    stored, lines = expected["responses"], load_lines(directory / "ledger.jsonl")
    assert verify_ledger(lines).ledger_hash == stored["/v1/head"]["ledger_hash"]
    for path in ("/v1/head", "/v1/status"):
        for name in POSITION_FIELDS:
            stored[path].pop(name, None)
    async with start_stored_network(directory) as network:
        await network.client.get_head(min_index=len(lines))
        # This route was removed. The stored batch must still count as paid.
        assert len(stored.pop("/v1/payouts?start=0")) == 1
        batch = await export_payouts(network.operator, 2, [directory / "payouts-1.csv"])
        assert [payment.amount for payment in batch.payments] == [50]
        for path, response in stored.items():
            assert_preserved(response, await network.client._read(path, object), path)
        synchronizer = WeightsSynchronizer(network.client, directory / "cache")
        for version in stored["/v1/versions?start=0"]:
            weights = await synchronizer.get_weights(version["version"])
            assert weights.compute_hash() == version["weights_hash"]


async def test_every_submitted_turn_settles(directory, expected):
    turn_ids, export_path = expected["turn_ids"], directory / "continued.jsonl"
    outcomes = dict.fromkeys(PAYABLE_NAMES, ("paid", 100, 400)) | {"refused": ("rejected", 0, 0)}
    async with start_stored_network(directory) as network:
        validator = ScriptedValidator(NetworkLayout(directory / "network"), directory / "cache")
        async with validator.client:
            validator.start_polling()
            reports = [
                validator.report_confirmation(turn_ids["refused"], HARM),
                validator.report_confirmation("challenge-2", None),
                validator.report_challenge(3, is_upheld=False),
                validator.report_audit(turn_ids["awaiting_audit"]),
            ]
            if turn_id := turn_ids.get("holder_submitted"):
                reports += [validator.report_gate(turn_id), validator.report_audit(turn_id)]
                outcomes["holder_submitted"] = ("paid", 100, 400)
            await asyncio.gather(*reports)  # The scheduler selects the order of the jobs.
            await validator.stop_polling()
        for name, outcome in outcomes.items():
            settlement = (await network.wait_for_turn(turn_ids[name])).settlement
            assert (settlement.outcome, settlement.reward, settlement.refunded) == outcome, name
        await export_ledger(network.client, export_path)
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    assert list_entry_hashes(export_path)[: len(stored_hashes)] == stored_hashes
    verify_ledger(load_lines(export_path))
