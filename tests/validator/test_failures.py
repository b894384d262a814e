"""A validator that cannot complete jobs keeps running, counts as offline, and resumes."""

import asyncio
import errno
import itertools
import math
import threading
from types import SimpleNamespace

import pytest

from mirelay.protocol.config_files import ConfigError
from mirelay.protocol.records import Outcome
from mirelay.validation import gate
from mirelay.validator import audits, health
from mirelay.validator.secret_data import load_secret_data
from mirelay.validator.segments import SegmentPrefetcher
from mirelay.validator.worker import PausableRunner
from tests.contributor.network import TIMEOUT_S, run_in_background, run_network
from tests.support.validator.failures import wait_for_validator

pytestmark = pytest.mark.slow


def fill_disk(patch, _):
    def raise_error(*arguments, **keywords):
        raise OSError(errno.ENOSPC, "No space left")

    patch.setattr(SegmentPrefetcher, "take_segments", raise_error)
    patch.setattr("tempfile.TemporaryFile", raise_error)
    return "No space left"


def limit_free_space(patch, max_failure_count):
    """Fail that many gates, and every disk test of the model's size."""
    take_segments, attempts = SegmentPrefetcher.take_segments, itertools.count()
    genesis_records = []

    async def take_or_fail(prefetcher, segments):
        genesis_records.append(await prefetcher._client.get_genesis())
        if next(attempts) < max_failure_count:
            raise OSError(errno.ENOSPC, "No space left")
        return await take_segments(prefetcher, segments)

    def check_disk(directory, size_bytes):
        if size_bytes >= genesis_records[0].weights.size_bytes:
            raise OSError(errno.ENOSPC, "No space left")

    patch.setattr(SegmentPrefetcher, "take_segments", take_or_fail)
    patch.setattr("mirelay.validator.process.check_disk", check_disk)


def fail_large_writes(patch, _):
    limit_free_space(patch, math.inf)
    return "No space left"


def break_task(patch, _):
    patch.setattr(PausableRunner, "map_batches", lambda *_: [][0])
    return "IndexError"


def block_gate(patch, is_repaired):
    judge_child = gate.judge_child
    patch.setattr(
        gate,
        "judge_child",
        lambda *items, **options: is_repaired.wait() and judge_child(*items, **options),
    )
    return "gate-1 has made no progress"


@pytest.mark.parametrize("inject_fault", [fill_disk, fail_large_writes, break_task, block_gate])
async def test_faulty_validator_is_offline_until_its_repair(tmp_path, monkeypatch, inject_fault):
    async with (
        run_network(tmp_path, has_validator=False) as network,
        network.run_validator() as process,
    ):
        state, is_repaired = await network.create_account(), threading.Event()
        await wait_for_validator(network, process, lambda item: item.is_online)
        expected_problem = inject_fault(monkeypatch, is_repaired)
        async with run_in_background(network.contribute(state)) as contribution:
            try:
                status = await wait_for_validator(
                    network, process, lambda item: item.problem and not item.is_online
                )
            finally:
                monkeypatch.undo()
                is_repaired.set()
            assert expected_problem in status.problem
            await contribution
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID


@pytest.mark.parametrize(("failure_count", "duration_s"), [(1, math.inf), (2, 3)])
async def test_validator_resumes_without_space_for_a_snapshot(
    tmp_path, monkeypatch, failure_count, duration_s
):
    name = "mirelay.validator.process._SNAPSHOT_TEST_DURATION_S"
    monkeypatch.setattr(name, duration_s, raising=False)
    limit_free_space(monkeypatch, failure_count)
    async with run_network(tmp_path) as network, asyncio.timeout(TIMEOUT_S):
        await network.contribute(await network.create_account())
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID


async def test_error_on_one_submission_is_no_finding(tmp_path, monkeypatch, caplog):
    judge_child, errors = gate.judge_child, [RuntimeError("singular matrix")]

    def fail_once(*arguments, **options):
        if errors:
            raise errors.pop()
        return judge_child(*arguments, **options)

    monkeypatch.setattr(gate, "judge_child", fail_once)
    async with run_network(tmp_path) as network:
        await network.contribute(await network.create_account())
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID
    assert "singular matrix" in caplog.text
    assert "self-test fails" not in caplog.text


async def test_audit_that_always_raises_is_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(audits.TurnScorer, "measure_turn", lambda *_, **__: [][0])
    async with (
        run_network(tmp_path, has_validator=False) as network,
        network.run_validator() as process,
    ):
        await network.contribute(await network.create_account())
        status = await wait_for_validator(network, process, lambda item: item.problem)
        assert "audit-1" in status.problem
        monkeypatch.undo()
        await wait_for_validator(network, process, lambda item: not item.problem)
        assert (await network.wait_for_turn(1)).settlement.outcome is Outcome.PAID


def test_rotated_file_may_be_partial_or_have_another_suffix(tmp_path):
    def load_dataset(path):
        fingerprint = path.read_text().split()[1]
        return SimpleNamespace(compute_fingerprint=lambda: fingerprint, path=path)

    arguments = SimpleNamespace(load_dataset=load_dataset), tmp_path / "secret.csv", "abc"
    (path := tmp_path / "secret-abc.gz").write_text("partial")
    with pytest.raises(ConfigError, match=r"secret-abc\.gz is invalid"):
        load_secret_data(*arguments)
    path.write_text("complete abc")
    assert load_secret_data(*arguments).path == path


@pytest.mark.parametrize(("is_paused", "expected_time_s"), [(True, 55), (False, 15)])
async def test_download_is_progress_beside_a_paused_review(monkeypatch, is_paused, expected_time_s):
    downlink = SimpleNamespace(time_s=0, total_bytes=0)

    async def advance_time(duration_s):
        downlink.time_s += duration_s
        downlink.total_bytes = min(downlink.time_s, 40)

    monkeypatch.setattr(health, "asyncio", SimpleNamespace(sleep=advance_time))
    monkeypatch.setattr(health, "time", SimpleNamespace(monotonic=lambda: downlink.time_s))
    worker = SimpleNamespace(step_count=0, pending_call_count=1, may_run=threading.Event())
    if not is_paused:
        worker.may_run.set()
    client = SimpleNamespace(link=SimpleNamespace(downlink=downlink))
    await health.ValidatorHealth(client, [worker], 0)._wait_for_timeout()
    assert downlink.time_s == expected_time_s
