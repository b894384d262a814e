"""The throughput of a run whose every time is known."""

import pytest
from msgspec.structs import replace

from mirelay.protocol import events
from mirelay.protocol.records import Outcome
from mirelay.simulation.history import (
    DeviceStateChanged,
    DownloadCounted,
    History,
    ResourcesSampled,
    StorageMeasured,
    TurnSent,
)
from mirelay.simulation.performance import blocks
from mirelay.simulation.performance.phases import summarize_phases
from mirelay.simulation.performance.process_states import compute_time_shares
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
    assert [part.mean for part in summary.serial_path_s.values()] == [0, 1, 6, 0.25, 0.5, 0.25, 2]
    assert summary.download_bytes.max == 7
    assert summary.replica_bytes_per_day == pytest.approx(2 * 86_400)


def test_wait_behind_a_failed_submission_is_not_charged_to_the_next_author():
    progress = RunProgress({"a": "honest", "noise": "noise"})
    first = run_turn(progress, "a", 100, Outcome.PAID)
    run_turn(progress, "noise", 107.5, Outcome.REJECTED)
    second = run_turn(progress, "a", 110, Outcome.PAID)
    records = [first, second, TurnSent(3, 1, 117.75, 118)]

    parts = summarize_throughput(progress, History(records), 20).serial_path_s

    assert [part.mean for part in parts.values()] == [7.5, 0, 0, 0.25, 0.25, 0, 2]


def test_phases_describe_the_first_kept_turn_of_each_account():
    progress = RunProgress({"a": "honest"}, ticket_times_s={"a": 90})
    records = [run_turn(progress, "a", start_s, Outcome.PAID) for start_s in (100, 110)]
    states = ("started", 70), ("waiting", 91), ("called", 96), ("waiting", 108), ("called", 109)
    records += [DeviceStateChanged("a", *item) for item in states]

    phases = summarize_phases(progress, History(records))

    expected = {"preparing": 20, "queued": 6, "called": 4, "member": 1, "handoff": 9}
    assert {phase: phases[phase].max for phase in expected} == expected


def test_time_shares_count_the_samples_of_each_role_within_the_interval():
    states = [("computing", "disk"), ("computing", "waiting"), ("waiting", "waiting")]
    records = [
        ResourcesSampled("a", time_s, {}, {}, 1, 0, states={"honest-0": first, "honest-1": second})
        for time_s, (first, second) in enumerate(states)
    ]

    shares = compute_time_shares(History(records), 0, 1)

    assert shares == {"honest": {"computing": 0.5, "disk": 0.25, "waiting": 0.25}}


def test_each_block_has_its_own_rate_and_minimum_reward(monkeypatch):
    monkeypatch.setattr(blocks, "BLOCK_VERSION_COUNT", 3)
    progress = RunProgress(dict.fromkeys("abcde", "honest") | {"noise": "noise"})
    rewards = [("a", 100), ("b", 100), ("c", 5), ("d", 5), ("noise", 1), ("e", 0), ("a", 5)]
    for index, (account_id, reward) in enumerate(rewards):
        outcome = Outcome.PAID if reward else Outcome.REJECTED
        run_turn(progress, account_id, 100 + 10 * index, outcome, reward=reward)
    last = progress.turns[7]
    last.acceptance = replace(last.acceptance, scale_percent=25)

    first, second = blocks.summarize_blocks(progress, History([]))

    assert (first.last_version, first.duration_s, first.paid_accounts_per_hour) == (3, 30, 240)
    assert (second.last_version, second.duration_s, second.paid_accounts_per_hour) == (6, 40, 180)
    assert (second.honest_submission_count, second.honest_paid_count) == (3, 2)
    assert (second.honest_refusal_count, second.honest_forfeiture_count) == (1, 1)
    assert second.mean_rewards == {"honest": 10 / 3, "noise": 1}
