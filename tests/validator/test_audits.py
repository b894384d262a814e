"""No delta is paid twice, whatever happens to the validator or to the lineage."""

import sqlite3
from contextlib import closing

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger import lineage
from mirelay.validation import delta_history
from tests.support.known_bugs import expect_failure
from tests.support.validator.audits import chain as chain
from tests.validator.random_chain import RandomChain


@pytest.mark.parametrize("event", ["none", "restart", "replacement"])
async def test_no_combination_of_undone_deltas_is_paid(chain, event):
    deltas, auditor = chain.append_versions(40)[8:], await chain.start_auditor()
    chain.revert_version(9)
    chain.append_versions(20)
    if event == "replacement":
        chain.path = chain.path.with_name("replacement.sqlite")
    auditor = auditor if event == "none" else await chain.start_auditor()
    for delta in 0.1 * deltas[0], deltas[1], sum(deltas), sum(deltas[2:7]):
        assert await chain.score_delta(auditor, delta) == 0
    honest_score = await chain.score_delta(auditor, chain.draw_delta())
    for delta in deltas[8] + 4 * chain.draw_delta(0), sum(deltas[9:]) / 5 + chain.draw_delta(0):
        assert await chain.score_delta(auditor, delta) < honest_score / 10


async def test_audit_needs_no_replay(chain):
    deltas, auditor = chain.append_versions(60), await chain.start_auditor()
    chain.read_versions.clear()
    assert await chain.score_delta(auditor, sum(deltas[:30])) == 0
    assert chain.read_versions == []
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


async def test_history_keeps_only_the_newest_directions(chain, monkeypatch):
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", 20)
    deltas, auditor = chain.append_versions(100), await chain.start_auditor()
    with closing(sqlite3.connect(chain.path)) as database:
        query = (
            "SELECT (SELECT count(DISTINCT version) FROM directions WHERE version > 0), "
            "count(signature) FROM deltas"
        )
        assert database.execute(query).fetchone() == (20, 100)
    assert await chain.score_delta(auditor, deltas[0]) == 0


async def test_trend_of_expired_versions_is_not_paid(chain, monkeypatch):
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", 20)
    monkeypatch.setattr(delta_history, "_COMPARED_VERSION_COUNT", 16)
    deltas, auditor = chain.append_versions(120), await chain.start_auditor()
    assert await chain.score_delta(auditor, sum(deltas[:100])) == 0
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


@pytest.mark.parametrize(
    "should_restart",
    [False, pytest.param(True, marks=expect_failure("F2146: a restart resets audit_lag"))],
)
async def test_lagging_audits_replay_no_version_again(chain, monkeypatch, should_restart):
    """F2146"""
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", 20)
    monkeypatch.setattr(delta_history, "_COMPARED_VERSION_COUNT", 16)
    chain.append_versions(100)
    await chain.start_auditor()
    for parent_version in 50, 51:
        if should_restart:
            await chain.start_auditor()
        chain.append_versions(1)
        await chain.recorder.record_versions(chain.state.head.version, chain.metric)
        chain.read_versions.clear()
        await chain.recorder.prepare_audit(parent_version, chain.metric)
    assert set(chain.read_versions) <= {50, 51}


async def test_audit_after_a_deep_revert_replays_no_old_version(chain, monkeypatch):
    """F2148"""
    monkeypatch.setattr(delta_history, "_COMPARED_VERSION_COUNT", 16)
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", 20)
    chain.append_versions(100)
    auditor = await chain.start_auditor()
    chain.revert_version(2)
    chain.read_versions.clear()
    await chain.score_delta(auditor, chain.draw_delta())
    assert len(set(chain.read_versions)) < 20


@pytest.mark.slow
@pytest.mark.parametrize("kept_count", [20, 1000])
async def test_old_deltas_are_not_paid_after_a_deep_revert(chain, monkeypatch, kept_count):
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", kept_count)
    deltas, auditor = chain.append_versions(320), await chain.start_auditor()
    chain.revert_version(21)
    chain.append_versions(300)
    for delta in deltas[0], deltas[19], deltas[20], deltas[319], sum(deltas[20:]):
        assert await chain.score_delta(auditor, delta) == 0
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


async def test_inverted_delta_is_not_paid_again_inside_noise(chain):
    (delta,) = chain.append_versions(1)
    chain.append_delta(-delta)
    chain.append_versions(20)
    chain.inverted_versions[2] = 1
    auditor = await chain.start_auditor()
    score = await chain.score_delta(auditor, delta + chain.draw_delta(0))
    assert score < await chain.score_delta(auditor, chain.draw_delta()) / 10


async def test_sibling_of_an_undone_first_version_is_paid(chain):
    auditor, shared_delta = await chain.start_auditor(), chain.draw_delta()
    for _ in range(4):
        assert await chain.score_delta(auditor, 1.2 * shared_delta + chain.draw_delta()) > 0
        chain.revert_version(chain.state.head.version)


async def test_restart_replays_only_the_new_versions(chain):
    chain.append_versions(70)
    await chain.start_auditor()
    assert not chain.recorder.is_replaying
    chain.append_versions(2)
    chain.read_versions.clear()
    await chain.start_auditor()
    assert set(chain.read_versions) == {70, 71, 72}


async def test_damaged_file_is_rebuilt(chain):
    deltas = chain.append_versions(20)
    chain.path.write_bytes(b"damaged" * 1000)
    with pytest.raises(OSError, match="not a database"):
        await chain.start_auditor()
    assert await chain.score_delta(await chain.start_auditor(), deltas[0]) == 0


async def test_versions_that_a_restored_backup_lacks_are_replaced(chain, tmp_path):
    lost_delta = chain.append_versions(6)[-1]
    await chain.start_auditor()
    restored = RandomChain(tmp_path)
    restored.append_versions(3)
    restored.revert_version(3)
    auditor = await restored.start_auditor()
    assert await restored.score_delta(auditor, lost_delta) > 0
    assert await restored.score_delta(auditor, lost_delta) == 0


async def test_versions_after_lost_ones_are_still_compared(chain, monkeypatch):
    monkeypatch.setattr(lineage, "CHECKPOINT_INTERVAL", 16)
    deltas = chain.append_versions(40)
    chain.revert_version(20)
    chain.lost_versions, chain.archived_count = range(12, 16), 32
    auditor = await chain.start_auditor()
    for delta in deltas[9], deltas[16], deltas[30]:
        assert await chain.score_delta(auditor, delta) == 0
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


async def test_lost_archive_costs_no_timeout_for_each_restore(chain, caplog):
    for _ in range(5):
        chain.append_versions(3)
        chain.revert_version(chain.state.head.version)
    chain.lost_versions, chain.archived_count = range(1, 21), 21
    await chain.start_auditor()
    assert caplog.text.count("Skipping the archived version") == 1


async def test_audits_continue_if_only_a_restore_remains(chain):
    chain.append_versions(32)
    chain.revert_version(20)
    chain.lost_versions, chain.archived_count = range(33), 33
    auditor, delta = await chain.start_auditor(), chain.draw_delta()
    assert await chain.score_delta(auditor, delta) > 0
    assert await chain.score_delta(auditor, delta) == 0


@pytest.mark.parametrize(("version", "archived_count"), [(5, 4), (35, 32)])
async def test_unarchived_version_is_never_skipped(chain, version, archived_count):
    chain.append_versions(40)
    chain.revert_version(9)
    chain.lost_versions, chain.archived_count = [version], archived_count
    with pytest.raises(NetworkUnavailableError):
        await chain.start_auditor()
