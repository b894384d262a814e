"""The time of day for `--hours`, in the time zone that the machine has now."""

import contextlib
import datetime
import os
from pathlib import Path
from zoneinfo import ZoneInfo


def read_local_time() -> datetime.time:
    """The C library keeps the zone file that it read first, with `TZ` even after `tzset`."""
    path, zone = Path(os.environ.get("TZ", "/etc/localtime").removeprefix(":")), None
    if path.is_absolute():
        with contextlib.suppress(OSError, ValueError), path.open("rb") as file:
            zone = ZoneInfo.from_file(file)
    return datetime.datetime.now(zone).time()
