"""F1947: each worker thread of a validator keeps the peak of its own malloc arena."""

import platform
import subprocess
import sys

import pytest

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


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="Only glibc's heap is configured.")
@expect_failure("F1947: four jobs in turn need the memory of four")
def test_workers_reuse_the_memory_of_each_other():
    assert int(subprocess.check_output([sys.executable, "-c", SOURCE])) < 2 * JOB_MIB
