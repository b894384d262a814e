"""F1947: the memory of a validator's worker threads adds up."""

import asyncio
import platform
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from unittest.mock import Mock

import pytest

from mirelay.validator.worker import Worker
from tests.support.known_bugs import expect_failure

JOB_MIB = 48
# `run_validator` configures the heap before it locks its directory.
SOURCE = f"""
import asyncio, contextlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock
import psutil
from mirelay.validator import process

lock_directory = mock.Mock(side_effect=EOFError)
with mock.patch.multiple(process, load_key=mock.Mock(), lock_directory=lock_directory):
    with contextlib.suppress(EOFError):
        asyncio.run(process.run_validator(mock.Mock()))
start_bytes = psutil.Process().memory_info().rss
executors = [ThreadPoolExecutor(1) for _ in range(4)]
for executor in executors:
    executor.submit(lambda: len([b"a" * (1 << 20) for _ in range({JOB_MIB})])).result()
print((psutil.Process().memory_info().rss - start_bytes) >> 20)
"""


@pytest.mark.slow
@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="Only glibc's heap is configured.")
def test_workers_reuse_the_memory_of_each_other():
    assert int(subprocess.check_output([sys.executable, "-c", SOURCE])) < 2 * JOB_MIB


@expect_failure("F1947: a gradient, an audit and steering hold their activations at once")
async def test_background_jobs_do_not_all_overlap():
    barrier, gate_worker = threading.Barrier(3, timeout=60), Worker(Mock(), None, None)
    with ExitStack() as stack:
        executors = [stack.enter_context(ThreadPoolExecutor(1)) for _ in range(barrier.parties)]
        workers = [Worker(Mock(), None, executor, gate_worker) for executor in executors]
        calls = (worker.run_function(barrier.wait) for worker in workers)
        await asyncio.gather(*calls, return_exceptions=True)
    assert barrier.broken
