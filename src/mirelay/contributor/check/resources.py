"""Measures the memory and the disk space that are available for a turn. This needs no torch."""

import asyncio
import contextlib
import shutil
import sys

import psutil

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.check import findings
from mirelay.contributor.requirements import LimitError, Requirements
from mirelay.contributor.spilling import measure_spilled_bytes
from mirelay.contributor.state import StateDirectory
from mirelay.tasks.compute.available_memory import measure_available_memory_bytes

if sys.platform != "win32":
    import resource


async def require_resources(client: NetworkClient, directory: StateDirectory) -> None:
    """Raise `LimitError` if a turn would run out of memory or of disk space."""
    genesis = await client.get_genesis()
    requirements = Requirements(genesis, genesis.parameters)
    disk_bytes = await asyncio.to_thread(measure_available_disk_bytes, directory)
    for finding in (
        findings.assess_memory(
            requirements.min_memory_bytes, measure_available_memory_bytes(), is_measured=False
        ),
        findings.assess_disk(requirements.min_disk_bytes, requirements.min_disk_bytes, disk_bytes),
    ):
        if finding.verdict is findings.Verdict.FAILED:
            raise LimitError(f"{finding.topic}: {finding.detail} {finding.remedy}")


def measure_peak_memory_bytes() -> int:
    if sys.platform == "win32":
        peak_bytes = psutil.Process().memory_info().peak_wset
    else:
        unit_bytes = 1 if sys.platform == "darwin" else 1024
        peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * unit_bytes
    return int(peak_bytes)


def measure_available_disk_bytes(directory: StateDirectory) -> int:
    """Downloads, spilled weights and a submission count, because later ones replace them."""
    used_bytes = measure_spilled_bytes(directory.weights_directory)
    for path in (*directory.weights_directory.glob("*"), directory.submission_path):
        with contextlib.suppress(FileNotFoundError):  # A running download renames its file.
            used_bytes += path.stat().st_size
    return shutil.disk_usage(directory.path).free + used_bytes
