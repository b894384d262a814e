from collections import Counter

import pytest

from mirelay.consensus.node import RaftNode
from tests.consensus.mutants import MUTANTS
from tests.consensus.simulator import run_seed

pytestmark = pytest.mark.slow


def test_random_fault_schedules_are_safe_and_end_with_progress():
    totals = Counter()
    for seed in range(100):
        _, kind, description, statistics = run_seed(seed)
        assert kind is None, f"seed {seed} failed: {description}"
        totals += statistics
    for name in ("old_or_empty_disks", "cluster_restarts", "lost_writes", "trusted_starts"):
        assert totals[name] >= 20, name
    assert totals["transfer_campaigns"] >= 20


def test_late_transfer_requests_expose_only_the_mutant():
    """Few mixed schedules deliver a transfer request in a later term."""

    def list_kinds(node_type):
        return {run_seed(seed, node_type, "late_transfer")[1] for seed in range(20)}

    assert list_kinds(RaftNode) == {None}
    assert "stale_transfer" in list_kinds(MUTANTS["stale_transfer"])


def test_member_changes_are_safe_and_end_with_progress():
    totals = Counter()
    for seed in range(100):
        _, kind, description, statistics = run_seed(seed, schedule="member_changes")
        assert kind is None, f"seed {seed} failed: {description}"
        totals += statistics
    for count in range(1, 5):
        assert totals[f"changes_from_{count}_to_{count + 1}"] >= 5
        assert totals[f"changes_from_{count + 1}_to_{count}"] >= 5
    assert totals["old_or_empty_disks"] >= 100


@pytest.mark.parametrize(
    ("name", "expected_kind"),
    [
        ("change_before_commit", "lost_entry"),
        ("overlapping_changes", "lost_entry"),
        ("counted_learner", "not_durable"),
        ("early_promotion", "early_promotion"),
        ("no_configuration_record", "lost_entry"),
    ],
)
def test_member_changes_expose_mutant(name, expected_kind):
    results = (run_seed(seed, MUTANTS[name], "member_changes") for seed in range(400))
    assert any(kind == expected_kind for _, kind, _, _ in results)


def test_seed_determines_the_run():
    assert run_seed(3) == run_seed(3) != run_seed(4)


@pytest.mark.parametrize(
    ("name", "expected_kind"),
    [
        ("plain_raft", "lost_entry"),
        ("plain_raft", "two_leaders"),
        ("early_acknowledgment", "not_durable"),
        ("arrival_time", "false_contact"),
        ("no_limit", "limit_ignored"),
        ("no_retransmission", "no_progress"),
        ("unelected_successor", "false_contact"),
        ("early_transfer", "unfit_successor"),
        ("endless_transfer", "endless_transfer"),
    ],
)
def test_simulator_detects_mutant(name, expected_kind):
    assert any(run_seed(seed, MUTANTS[name])[1] == expected_kind for seed in range(100))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="F806: each gap resends the window")
def test_reordered_batches_do_not_multiply_retransmissions():
    _, kind, description, statistics = run_seed(71017422)
    assert kind is None, description
    assert statistics["messages"] < 50_000
