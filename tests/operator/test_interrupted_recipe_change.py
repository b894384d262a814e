"""A signal stops `network set-recipe` while its measurement runs."""

import asyncio
import signal
import sys

import msgspec
import pytest

from tests.contributor.network import run_network
from tests.operator.regression_network import write_regression_specification
from tests.support.waiting import TIMEOUT_S

# A measurement that takes longer than the test's timeout.
_BLOCKING_SOURCE = """
import os
import sys
import time

compute_losses = RegressionTask.compute_losses


def compute_losses_slowly(*arguments):
    if "IS_BLOCKING" in os.environ:
        print("Blocking", file=sys.stderr, flush=True)
        time.sleep(3600)
    return compute_losses(*arguments)


RegressionTask.compute_losses = compute_losses_slowly
"""


@pytest.mark.slow
async def test_signal_ends_the_measurement_and_records_nothing(tmp_path, monkeypatch):
    def adapt_specification(original):
        specification = write_regression_specification(
            tmp_path, _BLOCKING_SOURCE, initial_training_seconds=0, pool_funding=10_000
        )
        return msgspec.structs.replace(specification, replicas=original.replicas)

    async with run_network(
        tmp_path, has_validator=False, adapt_specification=adapt_specification
    ) as network:
        monkeypatch.setenv("IS_BLOCKING", "1")
        for number in (signal.SIGINT, signal.SIGTERM):
            process = await asyncio.create_subprocess_exec(
                *(
                    sys.executable,
                    "-m",
                    "mirelay",
                    "network",
                    "set-recipe",
                    "--explanation",
                    "Test",
                ),
                *("--secret-data", "secret.npy"),
                cwd=tmp_path,
                stderr=asyncio.subprocess.PIPE,
            )
            try:
                await asyncio.wait_for(process.stderr.readuntil(b"Blocking"), TIMEOUT_S)
                process.send_signal(number)
                assert await asyncio.wait_for(process.wait(), TIMEOUT_S) == 128 + number
            finally:
                if process.returncode is None:
                    process.kill()
        assert (await network.client.get_status()).recipe_revision == 0
