"""Runs an unmodified module with a disk and a wall clock that the harness controls.

Usage: `python -m mirelay.simulation.faults.launcher CONTROL_DIRECTORY DATA_DIRECTORY MODULE ...`.
Only functions of the standard library are replaced, so this knows nothing about the module.
"""

import errno
import functools
import os
import runpy
import sqlite3
import sys
import time
from pathlib import Path
from typing import Any, Literal

from mirelay.simulation.faults.control import LauncherControl, open_control
from mirelay.simulation.faults.sync_journal import SyncJournal
from mirelay.simulation.history import open_pipe

_BLOCKED_POLL_INTERVAL_S = 0.01


def _wait_for_disk(control: LauncherControl) -> None:
    if delay_s := control.sync_delay_s:
        control.delayed_sync_count += 1
        time.sleep(delay_s)
    while control.is_sync_blocked:
        control.blocked_sync_count += 1
        time.sleep(_BLOCKED_POLL_INTERVAL_S)


def _wrap_fsync(control: LauncherControl, journal: SyncJournal, data_directory: Path) -> None:
    real_fsync = os.fsync

    def run_fsync(descriptor: Any) -> None:
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        if not path.is_relative_to(data_directory):
            real_fsync(descriptor)
            return
        if control.is_fsync_failing:
            control.failed_fsync_count += 1
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        _wait_for_disk(control)
        real_fsync(descriptor)
        if os.fstat(descriptor).st_nlink:  # A file without a name survives no power loss.
            journal.record_fsync(path)

    os.fsync = run_fsync  # type: ignore[assignment]


def _wrap_sqlite(control: LauncherControl) -> None:
    """SQLite calls fsync from C, so the delay follows the commit and precedes its return."""

    class Connection(sqlite3.Connection):
        def __exit__(self, *exception_info: Any) -> Literal[False]:
            super().__exit__(*exception_info)
            if exception_info[0] is None:
                control.is_commit_pending = True
                _wait_for_disk(control)
                control.is_commit_pending = False
            return False

    sqlite3.connect = functools.partial(sqlite3.connect, factory=Connection)  # type: ignore[assignment]


def _wrap_wall_clock(control: LauncherControl) -> None:
    real_time_ns = time.time_ns

    def get_time_ns() -> int:
        if offset_s := control.clock_offset_s:
            control.shifted_read_count += 1
        return real_time_ns() + round(offset_s * 1e9)

    time.time_ns = get_time_ns
    time.time = lambda: get_time_ns() / 1e9


def _redirect_output() -> None:
    with open_pipe(sys.stdout) as pipe:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(pipe.fileno(), stream.fileno())


def main() -> None:
    _, control_directory, data_directory, module, *arguments = sys.argv
    control = open_control(Path(control_directory))
    _redirect_output()
    _wrap_fsync(control, SyncJournal(Path(control_directory)), Path(data_directory))
    _wrap_sqlite(control)
    _wrap_wall_clock(control)
    sys.argv = [module, *arguments]
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
