"""An export writes to the path that its user named, whatever kind of file that is."""

import asyncio
import os
import stat
import threading

import pytest

from mirelay.client.errors import NetworkUnavailableError
from mirelay.client.exports import export_ledger, export_model
from mirelay.client.synchronizer import WeightsSynchronizer
from tests.support.contributor.commands import run_python

EXPORTS = {"ledger": export_ledger, "model": lambda client, path: export_model(client, path, 0)}


@pytest.mark.parametrize("kind", EXPORTS)
async def test_export_writes_through_a_link_and_into_a_pipe(network, tmp_path, kind):
    target, link, pipe = (tmp_path / name for name in ("target", "link", "pipe"))
    target.touch(0o600)
    link.symlink_to(target)
    await EXPORTS[kind](network.client, link)
    assert link.is_symlink() and stat.S_IMODE(target.stat().st_mode) == 0o600
    os.mkfifo(pipe)
    reading = asyncio.to_thread(pipe.read_bytes)
    content, _ = await asyncio.gather(reading, EXPORTS[kind](network.client, pipe))
    assert pipe.is_fifo() and content.startswith(target.read_bytes()) and target.stat().st_size


async def test_export_obeys_the_umask(network, tmp_path):
    previous_umask = os.umask(0o077)
    try:
        await export_ledger(network.client, path := tmp_path / "ledger.jsonl")
    finally:
        os.umask(previous_umask)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


async def test_export_to_the_stream_of_its_summary_is_refused(tmp_path):
    arguments = ("-m", "mirelay", "ledger", "export", "-o", "/dev/fd/1")
    exit_code, _, stderr = await run_python(tmp_path, *arguments)
    assert (exit_code, "is the standard output" in stderr) == (2, True)


async def test_concurrent_exports_to_one_file_succeed(network, tmp_path):
    path = tmp_path / "model.safetensors"
    results = await asyncio.gather(*(export_model(network.client, path, 0) for _ in range(4)))
    assert len(set(results)) == 1 and not list(tmp_path.glob(".model*"))


@pytest.mark.parametrize("kind", EXPORTS)
async def test_export_to_a_pipe_without_a_reader_can_be_cancelled(network, tmp_path, kind):
    os.mkfifo(pipe := tmp_path / "pipe")
    # Without it, a blocked event loop would hang the test.
    timer = threading.Timer(20, pipe.read_bytes)
    timer.start()
    try:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(EXPORTS[kind](network.client, pipe), 2)
        assert timer.is_alive()
    finally:
        timer.cancel()


@pytest.mark.slow
async def test_export_to_a_stalled_reader_can_be_cancelled(network, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    descriptor = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
    timer = threading.Timer(20, os.close, [descriptor])
    timer.start()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(export_model(network.client, pipe, 0), 3)
    assert timer.is_alive()
    timer.cancel()
    os.close(descriptor)


async def test_model_directory_that_would_contain_the_output_is_refused(tmp_path):
    arguments = ("-m", "mirelay", "model", "export", "--model-directory", tmp_path)
    exit_code, _, stderr = await run_python(tmp_path, *arguments, "-o", tmp_path / "model")
    assert (exit_code, "must stay empty" in stderr) == (2, True)


async def test_model_directory_with_an_unreadable_output_is_refused(tmp_path):
    arguments = ("-m", "mirelay", "model", "export", "--model-directory", tmp_path / "model")
    exit_code, _, stderr = await run_python(tmp_path, *arguments, "-o", os.devnull)
    assert (exit_code, "is not a regular file" in stderr) == (2, True)


async def test_average_with_a_lost_ancestor_names_the_remedy(network, tmp_path, monkeypatch):
    async def get_weights(self, version):
        raise NetworkUnavailableError("No replica serves it")

    monkeypatch.setattr(WeightsSynchronizer, "get_weights", get_weights)
    with pytest.raises(NetworkUnavailableError, match=r"--version 0.*No replica"):
        await export_model(network.client, tmp_path / "model")
    assert not (tmp_path / "model").exists()
