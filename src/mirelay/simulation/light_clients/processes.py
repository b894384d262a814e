"""Starts the processes of the light clients."""

import asyncio
import math
from pathlib import Path

from mirelay.simulation.cluster.recorded import RecordedCluster
from mirelay.simulation.light_clients.accounts import LightProcessConfig
from mirelay.simulation.scenario import LIGHT_SHARE

# A read costs its client up to 1.2 ms. This leaves most of a core idle, so that the latencies
# are the replicas' and not the generator's.
_READS_PER_PROCESS_SECOND = 250
_WAITING_CLIENTS_PER_PROCESS = 500
_MAX_WAITING_PROCESS_COUNT = 8  # Of each machine. Clients far from the front rarely poll.
_POLL_INTERVAL_S = 0.25
_START_TIMEOUT_S = 60.0


def start_light_clients(
    cluster: RecordedCluster, key_seed: bytes, machine_name: str | None = None
) -> list[Path]:
    """Start the share of `machine_name`, or of the harness, and return each `ready_path`.

    Readers have their own processes, so that other clients' handshakes do not delay them.
    """
    scenario, settings = cluster.scenario, cluster.scenario.light_clients
    names: list[str | None] = [*scenario.list_machines(LIGHT_SHARE)] or [None]
    if settings is None or machine_name not in names:
        return []
    waiting_count = min(
        math.ceil(settings.online_count / _WAITING_CLIENTS_PER_PROCESS),
        _MAX_WAITING_PROCESS_COUNT * len(names),
    )
    reader_count = math.ceil(settings.reads_per_second / _READS_PER_PROCESS_SECOND)
    ready_paths = []
    for module, count in (("waiting", waiting_count), ("readers", reader_count)):
        for index in range(names.index(machine_name), count, len(names)):
            name = f"{module}-{index}"
            ready_paths.append(cluster.config_directory / f"{name}.ready")
            config = LightProcessConfig(
                name=name,
                index=index,
                seed=scenario.seed,
                turn_seconds=scenario.turn_seconds,
                settings=settings,
                key_seed=key_seed,
                waiting_process_count=waiting_count,
                reader_process_count=reader_count,
                invite=cluster.invite,
                ready_path=str(ready_paths[-1]),
            )
            cluster.start_client(name, f"{__package__}.{module}", config)
    return ready_paths


async def wait_for_light_clients(cluster: RecordedCluster, ready_paths: list[Path]) -> None:
    for _ in range(math.ceil(_START_TIMEOUT_S / _POLL_INTERVAL_S)):
        if all(map(Path.exists, ready_paths)):
            return
        cluster.check_clients()
        await asyncio.sleep(_POLL_INTERVAL_S)
    raise TimeoutError(f"The light clients were not ready after {_START_TIMEOUT_S:.0f} s.")
