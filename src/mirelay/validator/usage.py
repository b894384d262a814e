"""A validator's use of resources, which it writes to its data directory after each job."""

import resource
import sys
import time
from pathlib import Path

import msgspec

_FILE_NAME = "usage.json"


class Usage(msgspec.Struct, kw_only=True):
    format_version: int = 1
    cpu_s: float = 0.0  # Of all threads, since the process was ready for jobs.
    peak_rss_bytes: int = 0
    forward_count: int = 0  # Examples that gates, audits and tests of harm have evaluated.


class UsageRecorder:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / _FILE_NAME
        self._start_cpu_s = time.process_time()
        self._usage = Usage()

    def record_job(self, total_forward_count: int) -> None:
        usage = self._usage
        usage.cpu_s = time.process_time() - self._start_cpu_s
        usage.peak_rss_bytes = _measure_peak_rss_bytes()
        usage.forward_count = total_forward_count
        # Without an fsync, which could delay a gate.
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(msgspec.json.encode(usage))
        temporary_path.replace(self._path)


def load_usage(data_directory: Path) -> Usage:
    """Raise `FileNotFoundError` before the validator's first job."""
    return msgspec.json.decode((data_directory / _FILE_NAME).read_bytes(), type=Usage)


def _measure_peak_rss_bytes() -> int:
    if sys.platform == "darwin":
        return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    # On Linux, `ru_maxrss` includes the peak of the process that started this one.
    return 1024 * int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0])
