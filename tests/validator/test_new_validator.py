"""F1564: a validator with an empty disk reads a bounded part of the chain."""

import asyncio

import pytest
import torch

from mirelay.tasks.metric.factor import create_diagonal_factor
from mirelay.tasks.metric.metric import Metric, TensorMetric
from mirelay.validation import delta_history, signature_table
from mirelay.validation.shared_signatures import SharedSignatures
from mirelay.validator.audits import AuditDeclinedError, Auditor
from tests.support.known_bugs import expect_failure
from tests.support.validator import audits as shared_audits

chain = shared_audits.chain


@pytest.fixture(autouse=True)
def reduce_history(monkeypatch):
    monkeypatch.setattr(delta_history, "_KEPT_DIRECTION_COUNT", 24)
    monkeypatch.setattr(delta_history, "_COMPARED_VERSION_COUNT", 20)


async def audit_versions_and_lose_disk(chain, count):
    auditor, deltas = await chain.start_auditor(), [chain.draw_delta() for _ in range(count)]
    for delta in deltas:
        await chain.score_delta(auditor, delta)
    chain.path = chain.path.with_name("replacement.sqlite")
    chain.read_versions.clear()
    return deltas


async def test_signatures_and_sums_replace_the_older_deltas(chain, monkeypatch):
    monkeypatch.setattr("mirelay.validator.audits.MAX_PAGE_SIZE", 7)
    deltas = await audit_versions_and_lose_disk(chain, 40)
    auditor = await chain.start_auditor()
    await auditor.fetch_signatures(chain, 40, chain.metric)
    assert not await chain.recorder.retry_versions(40, chain.metric)
    assert set(chain.read_versions) == {0, *range(20, 41)}
    assert chain.recorder.count_missing_versions(40, chain.metric) == 0
    for delta in deltas[0], deltas[6], deltas[19], sum(deltas[:20]), sum(deltas[30:]):
        assert await chain.score_delta(auditor, delta) == 0
    assert await chain.score_delta(auditor, chain.draw_delta()) > 0


async def test_versions_without_a_signature_are_read_in_the_background(chain):
    deltas = chain.append_versions(40)
    auditor = await chain.start_auditor()
    with pytest.raises(AuditDeclinedError, match="19 versions"):
        await auditor.check_history(chain.state.turns[40], chain, chain.metric)
    assert not await chain.recorder.retry_versions(40, chain.metric)
    assert chain.recorder.count_missing_versions(40, chain.metric) == 0
    assert await chain.score_delta(auditor, deltas[3]) == 0


@expect_failure("F1709: an audit does not wait for the versions that have no signature")
async def test_version_without_a_signature_is_not_paid_again_before_it_is_read(chain):
    deltas = chain.append_versions(40)
    assert await chain.score_delta(await chain.start_auditor(), deltas[3]) == 0


async def test_no_job_waits_for_a_long_replay(chain):
    deltas = await audit_versions_and_lose_disk(chain, 20)
    chain.revert_version(2)
    chain.recorder = recorder = chain.create_recorder()
    chain.get_weights = lambda *_: asyncio.Event().wait()
    await recorder.index_versions(21, chain.metric)
    assert recorder.is_replaying
    assert await asyncio.wait_for(recorder.record_undone_versions(21, chain.metric), 60)
    auditor = Auditor(chain, recorder)
    assert await asyncio.wait_for(chain.score_delta(auditor, deltas[15]), 60) == 0
    assert await asyncio.wait_for(chain.score_delta(auditor, chain.draw_delta()), 60) > 0


@pytest.mark.parametrize("is_running", [False, True])
async def test_history_has_only_the_searched_versions(chain, monkeypatch, is_running):
    monkeypatch.setattr(signature_table, "SEARCHED_VERSION_COUNT", 32)
    auditor, deltas = await chain.start_auditor(), []
    for _ in range(5):
        deltas += chain.append_versions(10)
        if is_running:
            await chain.score_delta(auditor, delta := chain.draw_delta())
            deltas.append(delta)
    await chain.recorder.record_versions(len(deltas), chain.metric)
    await auditor.fetch_signatures(chain, len(deltas), chain.metric)
    await chain.recorder.retry_versions(len(deltas), chain.metric)
    with chain.recorder.open_history(chain.metric) as history:
        assert history._database.execute("SELECT count(*) FROM deltas").fetchone() == (32,)
    assert await chain.score_delta(auditor, deltas[-32]) == 0


async def test_old_undone_versions_get_their_directions_in_the_background(chain):
    """F2148"""
    auditor, deltas = await chain.start_auditor(), []
    for _ in range(3):
        deltas += chain.append_versions(20)
        await chain.recorder.record_versions(len(deltas), chain.metric)
    chain.revert_version(2)
    assert await chain.score_delta(auditor, deltas[20]) == 0
    assert not await chain.recorder.retry_versions(chain.state.head.version, chain.metric)
    assert await chain.score_delta(auditor, deltas[5] + deltas[25]) == 0


def test_prepared_signature_equals_the_computed_one(chain):
    delta = chain.draw_delta()
    columns = create_diagonal_factor(torch.logspace(-2, 2, len(delta)))
    metric = Metric(chain.runner.manifest, {"weight": TensorMetric(columns=columns)})
    signatures = SharedSignatures(len(delta), chain.create_generator)
    expected = signatures.sign_delta(metric, delta, 6, "hash")
    signatures.create_sketch(delta_history.DeltaHistory(len(delta), 1), metric, delta, 7)
    assert signatures.sign_delta(None, None, 6, "hash") == expected
    assert signatures.sign_delta(metric, -delta, 6 + 1024, "hash") != expected
