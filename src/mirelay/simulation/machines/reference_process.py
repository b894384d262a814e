"""The ideal relay on a further machine, concurrent with the run.

Usage: `python -m mirelay.simulation.machines.reference_process MACHINE_DIRECTORY`.
"""

import asyncio
import contextlib
import math
import sys
from pathlib import Path

from mirelay.client.network_client import NetworkClient
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.simulation.baselines.runs import BaselineInputs, run_reference
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, HistoryWriter
from mirelay.simulation.machines.plan import MachinePlan
from mirelay.simulation.scenario import REFERENCE_SHARE


async def record_reference(directory: Path) -> None:
    plan = MachinePlan.load(directory)
    invite = NetworkLayout(directory / NETWORK_DIRECTORY_NAME).load_invite()
    async with NetworkClient(invite, timeout_s=math.inf) as client:
        weights = await WeightsSynchronizer(client, directory / REFERENCE_SHARE).get_weights(0)
    inputs = BaselineInputs(
        weights,
        plan.description.step_count,
        [directory / path for path in plan.honest_shards],
        directory / plan.test_data_path,
    )
    history = HistoryWriter(directory / HISTORY_DIRECTORY_NAME, REFERENCE_SHARE)
    with contextlib.closing(history):
        for turn in run_reference(plan.description.scenario, inputs):
            history.write_record(turn)


if __name__ == "__main__":
    asyncio.run(record_reference(Path(sys.argv[1])))
