"""What `network status` says about the disks and the archive."""

import pytest

from mirelay.cli.network.text import format_health
from mirelay.operator.monitoring import disk_forecast
from mirelay.operator.monitoring.diagnosis import list_findings
from mirelay.operator.monitoring.health import fetch_network_health
from mirelay.protocol.records import ArchivePolicy
from tests.support.end_to_end import archive as shared_archive

network = shared_archive.network


@pytest.mark.slow
async def test_status_forecasts_the_disks_and_reports_a_stopped_archiver(network, monkeypatch):
    monkeypatch.setattr(disk_forecast, "_MIN_SAMPLE_MS", 86_400_000)  # Five versions a day.
    ledger_bytes = 5 * disk_forecast._LEDGER_BYTES_PER_VERSION
    segment_bytes = sum(blob.size_bytes for item in network.versions for blob in item.segments)
    health = await fetch_network_health(network.invite)
    all_bytes = health.disks.daily_bytes
    assert all_bytes > ledger_bytes + segment_bytes
    day_count = health.replicas[0].status.free_disk_bytes / all_bytes
    assert any(f"lasts {day_count:,.1f} days" in line for line in format_health(health, []))

    urls = ("http://127.0.0.1/first", "http://127.0.0.1/second")
    await network.operator.set_archive_policy(ArchivePolicy(urls, 1, network.holders[0].account_id))
    await network.pay_turn(network.holders[-1])
    for min_kept_count, is_lagging in (1024, False), (0, True):
        monkeypatch.setattr(disk_forecast, "_MIN_KEPT_COUNT", min_kept_count)
        health = await fetch_network_health(network.invite)
        codes = [finding.code for finding in list_findings(health, 0)]
        assert ("archive_lagging" in codes, health.disks.daily_bytes > all_bytes) == (
            is_lagging,
        ) * 2
