"""Suspends the polls of a validator that cannot complete jobs, so that it counts as offline."""

import asyncio
import logging
import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import NoReturn

from mirelay.client.network_client import NetworkClient
from mirelay.validator.worker import Worker

_CHECK_INTERVAL_S = 1.0
_MIN_PROGRESS_TIMEOUT_S = 15.0
_WEIGHTS_BYTES_PER_TIMEOUT_S = 10_000_000  # Each step of a job takes longer with a larger model.
_TEST_CHUNK_BYTES = 1 << 20

_logger = logging.getLogger(__name__)


class ValidatorHealth:
    def __init__(
        self, client: NetworkClient, workers: Sequence[Worker], weights_bytes: int
    ) -> None:
        self._client = client
        self._workers = workers
        self._timeout_s = _MIN_PROGRESS_TIMEOUT_S + weights_bytes / _WEIGHTS_BYTES_PER_TIMEOUT_S
        self._problems: dict[object, str] = {}

    @contextmanager
    def track_problem(self) -> Iterator[Callable[..., None]]:
        """Yield a function that sets a problem, which is public and lasts until the block ends."""
        key = object()

        def set_problem(message: str, cause: Exception | None = None) -> None:
            if self._problems.get(key) != message:
                _logger.error("Taking no jobs: %s", f"{message} ({cause})" if cause else message)
            self._problems[key] = message

        try:
            yield set_problem
        finally:
            if self._problems.pop(key, None):
                _logger.info("The problem has ended.")

    async def wait_until_healthy(self) -> None:
        while self._problems:  # noqa: ASYNC110
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def report_problems(self) -> NoReturn:
        """Repeat the report, because a new leader lacks it, and a late poll erases it."""
        while True:
            if message := next(iter(self._problems.values()), None):
                await self._client.report_problem(message)
            await asyncio.sleep(_CHECK_INTERVAL_S)

    async def watch_progress(self, activity: str) -> NoReturn:
        """Set a problem while `activity` hangs. It continues, so a false alarm loses no work."""
        while True:
            await self._wait_for_timeout()
            step_count = self._count_steps()
            with self.track_problem() as set_problem:
                set_problem(
                    f"{activity} has made no progress for {self._timeout_s:.0f} s. "
                    "Its disk, its device or the task may hang."
                )
                while step_count == self._count_steps():  # noqa: ASYNC110
                    await asyncio.sleep(_CHECK_INTERVAL_S)

    async def _wait_for_timeout(self) -> None:
        downlink, progress_time = self._client.link.downlink, time.monotonic()
        while time.monotonic() - progress_time < self._timeout_s:
            step_count, total_bytes = self._count_steps(), downlink.total_bytes
            await asyncio.sleep(_CHECK_INTERVAL_S)
            # Downloads of new versions continue beside a thread that hangs. A paused one waits.
            is_downloading = total_bytes != downlink.total_bytes and not any(
                worker.pending_call_count and worker.may_run.is_set() for worker in self._workers
            )
            if is_downloading or step_count != self._count_steps():
                progress_time = time.monotonic()

    def _count_steps(self) -> int:
        return sum(worker.step_count for worker in self._workers)


def check_disk(directory: Path, size_bytes: int) -> None:
    """Raise `OSError` unless `directory` can store a file of `size_bytes`."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryFile(dir=directory) as file:
            for offset in range(0, size_bytes, _TEST_CHUNK_BYTES):
                file.write(os.urandom(min(_TEST_CHUNK_BYTES, size_bytes - offset)))
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(directory)) from error
