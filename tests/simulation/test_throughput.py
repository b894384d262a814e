"""The throughput of a run whose every time is known."""

import pytest

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.history import DownloadCounted, History, StorageMeasured, TurnSent
from mirelay.simulation.performance.throughput import summarize_throughput
from mirelay.simulation.progress import RunProgress
from tests.support.simulation.report import run_turn


def test_rate_counts_distinct_paid_honest_accounts_in_the_lineage():
    progress = RunProgress(dict.fromkeys("abc", "honest") | {"noise": "noise"})
    rewards = [("a", 5), ("a", 5), ("b", 0), ("noise", 5), ("c", 5)]
    records = [
        run_turn(progress, account_id, 100 + 10 * index, Outcome.PAID, reward=reward)
        for index, (account_id, reward) in enumerate(rewards)
    ]
    restore = events.VersionAccepted(6, 5, "", None, 0, reasons=(), restored_version=4)
    progress.apply_event(restore, 150)
    records += [TurnSent(2, 1, 117.25, 117.75), DownloadCounted("a", 7), DownloadCounted("c", 9)]
    records += [
        StorageMeasured(0, time_s, size) for time_s, size in ((0, 0), (100, 50), (150, 150))
    ]

    summary = summarize_throughput(progress, History(records), 50)

    assert (summary.paid_account_count, summary.unpaid_account_count) == (1, 1)
    assert summary.paid_accounts_per_hour == 72
    assert summary.version_gap_s.max == 10
    assert [part.mean for part in summary.serial_path_s.values()] == [1, 6, 0.25, 0.5, 0.25, 2]
    assert summary.download_bytes.max == 7
    assert summary.replica_bytes_per_day == pytest.approx(2 * 86_400)
