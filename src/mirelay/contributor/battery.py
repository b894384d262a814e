"""Keeps a contributor out of the draw while the machine runs on its battery."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import psutil

CHECK_INTERVAL_S = 2.0
_POWER_SUPPLY_DIRECTORY = Path("/sys/class/power_supply")


def is_on_battery() -> bool:
    """A machine without a battery, or whose power source is unknown, counts as plugged in."""
    try:
        battery = psutil.sensors_battery()
        is_discharging = battery is not None and battery.power_plugged is False
        return is_discharging and not _has_only_peripheral_batteries()
    except OSError:  # Containers can lack the directory, and a peripheral can disconnect.
        return False


def _has_only_peripheral_batteries() -> bool:
    """On a Linux desktop, psutil reports the battery of a wireless mouse or keyboard."""
    scope_paths = [
        path.with_name("scope")
        for path in _POWER_SUPPLY_DIRECTORY.glob("*/type")
        if path.read_text().strip() == "Battery"
    ]
    return bool(scope_paths) and all(
        path.exists() and path.read_text().strip() == "Device" for path in scope_paths
    )


async def watch_battery(set_availability: Callable[[bool], None]) -> NoReturn:
    set_availability(not is_on_battery())  # Before the first poll.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        # Reading a battery's controller can block.
        set_availability(not await asyncio.to_thread(is_on_battery))
