"""The readers of a validator share one time budget for slow reads of archived versions."""

import asyncio
import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.validator import lost_versions
from mirelay.validator.versions import RecentWeights, VersionReader
from tests.support.validator import audits as shared_audits

chain = shared_audits.chain
VERSION_COUNT = 12
READ_DELAY_S = 0.1


@pytest.fixture(autouse=True)
def reduce_budget(monkeypatch):
    monkeypatch.setattr(lost_versions, "_MIN_READ_ALLOWANCE_S", 0)
    monkeypatch.setattr(lost_versions, "_MIN_BUDGET_S", 5 * READ_DELAY_S)
    monkeypatch.setattr(lost_versions, "_BUDGET_SNAPSHOT_COUNT", 0)


async def read_versions(chain, directory, archived_count=128, weights_bytes=1):
    """Read each version with a new reader, and expect its weights."""
    chain.archived_count = archived_count
    lost = lost_versions.LostVersions(chain)
    for version in range(VERSION_COUNT):
        reader = VersionReader(chain, directory, RecentWeights(weights_bytes), lost)
        reader.synchronizer = SimpleNamespace(
            get_weights=lambda version: asyncio.sleep(READ_DELAY_S, version)
        )
        try:
            assert (await reader.get_weights(version, str(version))).weights == version
        except NetworkUnavailableError:
            assert version in lost
            raise
        assert version not in lost


async def test_slow_reads_exhaust_the_shared_budget(chain, tmp_path, caplog):
    with pytest.raises(NetworkUnavailableError, match="too slow for budget_s"):
        await read_versions(chain, tmp_path)
    assert "Skipping the archived version" in caplog.text


async def test_unarchived_versions_have_no_budget(chain, tmp_path):
    await read_versions(chain, tmp_path, archived_count=0)


async def test_allowance_grows_with_the_model(chain, tmp_path):
    await read_versions(chain, tmp_path, weights_bytes=800_000_000)


async def test_budget_resets_between_isolated_slow_reads(chain, tmp_path, monkeypatch):
    monkeypatch.setattr(lost_versions, "_BUDGET_RESET_INTERVAL_S", 0)
    await read_versions(chain, tmp_path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F860: nothing limits the sum of the allowances"
)
async def test_reads_within_the_allowance_have_a_total_limit(chain, tmp_path, monkeypatch):
    monkeypatch.setattr(lost_versions, "_MIN_READ_ALLOWANCE_S", 100 * READ_DELAY_S)
    start_time = time.monotonic()
    with suppress(NetworkUnavailableError):
        await read_versions(chain, tmp_path)
    assert time.monotonic() - start_time < (VERSION_COUNT - 1) * READ_DELAY_S
