"""Payout references that a release before 0.4.0 stored in plain text."""

import msgspec
import pytest

from tests.support.known_bugs import expect_failure
from tests.support.releases.stored_data import ARCHIVE_PATHS, extract_archive, start_stored_network


@pytest.mark.slow
@expect_failure("U4: the hash of an entry covers its reference")
async def test_upgraded_replica_serves_no_payout_reference_to_a_stranger(tmp_path):
    async with start_stored_network(extract_archive(ARCHIVE_PATHS[0], tmp_path)) as network:
        entry_count = len((tmp_path / "ledger.jsonl").read_bytes().splitlines())
        await network.client.get_head(min_index=entry_count)
        entries = await network.client.get_stored_entries(1)
    assert b"first payment" not in msgspec.json.encode(entries)
