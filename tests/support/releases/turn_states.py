from pathlib import Path

from mirelay.client.exports import export_ledger
from mirelay.ledger.verification import verify_ledger
from mirelay.protocol.rules_versions import MIN_RULES_VERSION
from tests.support.releases.stored_data import (
    list_entry_hashes,
    load_lines,
)
from tests.support.waiting import wait_until

ARCHIVE_PATH = Path(__file__).parents[2] / "releases/archives/open-turns/2.tar.xz"
RULES_5_ARCHIVE_PATH = ARCHIVE_PATH.with_name("3.tar.xz")
# A restart of all replicas changes these fields of the head and the status.
RESTART_FIELDS = {"signed_head", "cold_start_index"}
REMOVED_FIELDS = {
    *("role", "due_ms", "deadline_ms", "promoted_ms", "latency_ms", "is_disrupted"),  # Of a turn.
    *("withdrawal_fee", "expiry_fee", "has_priority", "are_payouts_held"),
}
RECEIPT_TEXT_FIELDS = {"summary", "advice", "reason", "evidence"}  # No ledger stores them.


async def wait_for_upgrade(client):
    return await wait_until(client.get_status, lambda item: item.rules_version == MIN_RULES_VERSION)


def assert_preserved(stored, actual, path=""):
    """`actual` may have additional fields, but no additional list items."""
    if isinstance(stored, dict):
        for key in stored.keys() - RESTART_FIELDS - REMOVED_FIELDS - RECEIPT_TEXT_FIELDS:
            assert key in (actual or {}), f"{path}.{key}"
            assert_preserved(stored[key], actual[key], f"{path}.{key}")
    elif isinstance(stored, list):
        assert len(actual) == len(stored), path
        for index, item in enumerate(stored):
            assert_preserved(item, actual[index], f"{path}[{index}]")
    else:
        assert actual == stored, path


async def check_continuation(client, directory):
    await export_ledger(client, export_path := directory / "continued.jsonl")
    stored_hashes = list_entry_hashes(directory / "ledger.jsonl")
    assert list_entry_hashes(export_path)[: len(stored_hashes)] == stored_hashes
    assert verify_ledger(load_lines(export_path)).rules_version == MIN_RULES_VERSION
