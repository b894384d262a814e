"""The history of deltas across outages of the archive, and damage."""

import sqlite3
from contextlib import closing

import numpy as np
import pytest
import torch

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger import lineage
from mirelay.tasks.metric.factor import create_diagonal_factor
from mirelay.tasks.metric.metric import Metric, TensorMetric
from tests.support.validator import audits as shared_audits
from tests.validator.random_chain import RandomChain

chain = shared_audits.chain


@pytest.fixture(autouse=True)
def reduce_checkpoint_interval(monkeypatch):
    monkeypatch.setattr(lineage, "CHECKPOINT_INTERVAL", 8)


@pytest.mark.parametrize("event", ["restart", "retry", "revert"])
async def test_deltas_are_not_paid_again_after_an_outage_of_the_archive(chain, event):
    """F1709: they were stored as zeros."""
    deltas = chain.append_versions(60)
    chain.lost_versions, chain.archived_count = range(1, 32), 32
    auditor = await chain.start_auditor()
    assert await chain.recorder.retry_versions(60, chain.metric)
    chain.lost_versions = ()
    if event == "restart":
        auditor = await chain.start_auditor()
    elif event == "retry":
        assert not await chain.recorder.retry_versions(60, chain.metric)
    else:
        chain.revert_version(5)
    for index in 0, 10, 30, 31:
        assert await chain.score_delta(auditor, deltas[index]) == 0
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


async def test_successful_retry_ends_the_loss_for_all_readers(chain):
    """F1920: gates and challenges kept their shortened lineages until a restart."""
    chain.append_versions(20)
    chain.lost_versions, chain.archived_count = range(1, 16), 16
    await chain.start_auditor()
    shared_losses, records = chain.recorder._lost_versions, chain.state.versions
    assert len(shared_losses.truncate_lineage(records, 20)) < 21
    chain.lost_versions = ()
    await chain.recorder.retry_versions(20, chain.metric)
    assert shared_losses.truncate_lineage(records, 20) == records


@pytest.mark.parametrize("is_inverse", [False, True])
async def test_undo_that_a_restored_backup_lacks_is_forgotten(chain, tmp_path, is_inverse):
    """F1925: this validator would otherwise judge differently from one that has just started."""
    restored = RandomChain(tmp_path)
    for item in (chain, restored):
        deltas = item.append_versions(6)
        item.revert_version(6)
    if is_inverse:
        chain.append_delta(-deltas[2])
        chain.inverted_versions[8] = 3
    else:
        chain.revert_version(2)
    await chain.start_auditor()
    restored.revert_version(5)
    auditor = await restored.start_auditor()
    with restored.recorder.open_history(restored.metric) as history:
        assert history.list_undone_versions() == [5, 6, 7, 8]
    assert await restored.score_delta(auditor, deltas[2]) == 0


async def audit_versions_and_lose_disk(chain):
    """Return the deltas, of which the archive then supplies none."""
    auditor, deltas = await chain.start_auditor(), [chain.draw_delta() for _ in range(20)]
    for delta in deltas:
        await chain.score_delta(auditor, delta)
    chain.lost_versions, chain.archived_count = range(1, 16), 16
    chain.path = chain.path.with_name("replacement.sqlite")
    return deltas


async def test_unread_delta_is_not_paid_again_during_an_outage(chain):
    curvatures = torch.logspace(-2, 2, len(chain.draw_delta()))
    columns = create_diagonal_factor(curvatures)
    chain.metric = Metric(chain.runner.manifest, {"weight": TensorMetric(columns=columns)})
    deltas = await audit_versions_and_lose_disk(chain)
    auditor = await chain.start_auditor()
    transformed = chain.metric.multiply_vector(deltas[7], 0.5).numpy()
    for delta in deltas[10], 0.5 * deltas[0], transformed + np.float32(0.05):
        assert await chain.score_delta(auditor, delta) == 0
    assert await chain.score_delta(auditor, chain.draw_delta(0.1)) > 0


async def test_signatures_of_another_secret_dataset_do_not_affect_an_honest_score(chain):
    await audit_versions_and_lose_disk(chain)
    chain.secret_seed += 1
    assert await chain.score_delta(await chain.start_auditor(), chain.draw_delta()) > 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="F1709: audits of rules 4 have no signature"
)
async def test_unread_delta_without_a_signature_is_not_paid_again_during_an_outage(chain):
    deltas = chain.append_versions(40)
    chain.lost_versions, chain.archived_count = range(1, 32), 32
    assert await chain.score_delta(await chain.start_auditor(), deltas[10]) == 0


async def test_outage_of_the_archive_costs_no_timeout_for_each_checkpoint(chain, caplog):
    """F1779: audits waited 35 s for each."""
    chain.append_versions(70)
    chain.lost_versions, chain.archived_count = range(1, 64), 64
    await chain.start_auditor()
    assert chain.failed_versions == []
    assert caplog.text.count("Skipping the archived version") == 2


async def test_failed_replay_does_not_exclude_audits_for_ever(chain):
    chain.append_versions(100)
    chain.lost_versions, states = [2], []
    get_weights = chain.get_weights

    async def record_state(*arguments):
        states.append(chain.recorder.is_replaying)
        return await get_weights(*arguments)

    chain.get_weights = record_state
    with pytest.raises(NetworkUnavailableError):
        await chain.start_auditor()
    assert all(states)
    assert not chain.recorder.is_replaying


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE seeds SET seed = seed + 1",
        "UPDATE deltas SET signature = zeroblob(length(signature)) WHERE version = 2",
        "UPDATE deltas SET is_undone = 0 WHERE version = 2",
        "UPDATE directions SET direction = zeroblob(length(direction)) WHERE version = 2",
        "DELETE FROM deltas WHERE version = 2",
    ],
)
async def test_damaged_row_sets_no_score_and_is_rebuilt(chain, statement):
    """F1807: SQLite checks no content."""
    deltas = chain.append_versions(4)
    chain.revert_version(2)
    await chain.start_auditor()
    with closing(sqlite3.connect(chain.path, isolation_level=None)) as database:
        database.execute(statement)
    auditor = await chain.start_auditor()
    with pytest.raises(OSError, match=r"is damaged|lacks a version"):
        await chain.score_delta(auditor, chain.draw_delta())
    assert await chain.score_delta(auditor, deltas[1]) == 0


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE deltas SET weights_hash = CAST(x'e1' AS TEXT) WHERE version = 4",
        "ALTER TABLE deltas RENAME COLUMN weights_hash TO weights_hasi",
    ],
)
async def test_damaged_text_is_not_mistaken_for_a_full_disk(chain, statement):
    """F1963: both raise `OperationalError`, so the file was kept, and every start failed."""
    deltas = chain.append_versions(4)
    await chain.start_auditor()
    with closing(sqlite3.connect(chain.path, isolation_level=None)) as database:
        database.execute(statement)
    with pytest.raises(OSError, match=r"UTF-8|no such column"):
        await chain.start_auditor()
    assert await chain.score_delta(await chain.start_auditor(), deltas[1]) == 0


async def test_full_disk_keeps_the_file(chain):
    await chain.start_auditor()
    with pytest.raises(OSError, match="full"), chain.recorder.open_history(chain.metric) as history:
        history._database.executescript(
            "PRAGMA max_page_count = 1; INSERT INTO seeds VALUES (1, zeroblob(1000000))"
        )
    assert chain.path.exists()
