"""The shared memory through which the harness controls the launcher of one node."""

import ctypes
import mmap
import os
from pathlib import Path


class LauncherControl(ctypes.Structure):
    # Written by the harness.
    clock_offset_s: float
    sync_delay_s: float
    is_sync_blocked: bool
    is_fsync_failing: bool
    # Written by the launcher. The counts are the evidence that a fault took effect.
    is_commit_pending: bool  # SQLite has a transaction whose COMMIT has not returned.
    shifted_read_count: int
    delayed_sync_count: int
    blocked_sync_count: int
    failed_fsync_count: int

    _fields_ = (
        ("clock_offset_s", ctypes.c_double),
        ("sync_delay_s", ctypes.c_double),
        ("is_sync_blocked", ctypes.c_bool),
        ("is_fsync_failing", ctypes.c_bool),
        ("is_commit_pending", ctypes.c_bool),
        ("shifted_read_count", ctypes.c_uint64),
        ("delayed_sync_count", ctypes.c_uint64),
        ("blocked_sync_count", ctypes.c_uint64),
        ("failed_fsync_count", ctypes.c_uint64),
    )


def open_control(control_directory: Path) -> LauncherControl:
    """Map the control block, which starts as zeros. Only processes of one run share it."""
    size_bytes = ctypes.sizeof(LauncherControl)
    with (control_directory / "control").open("a+b") as file:
        if os.fstat(file.fileno()).st_size == 0:
            file.truncate(size_bytes)
        return LauncherControl.from_buffer(mmap.mmap(file.fileno(), size_bytes))
