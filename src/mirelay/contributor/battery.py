"""Keeps a contributor out of the draw while the machine runs on its battery."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import psutil

CHECK_INTERVAL_S = 2.0
_POWER_SUPPLY_DIRECTORY = Path("/sys/class/power_supply")


def is_on_battery() -> bool:
    """A machine without a battery, or whose power source is unknown, counts as plugged in."""
    try:
        # psutil reads only one supply of Linux, which it selects by name.
        supplies = [item for item in _list_supplies() if item["scope"] != "Device"]
        if statuses := {item["status"] for item in supplies if item["type"] == "Battery"} - {""}:
            sources = (item for item in supplies if item["type"] != "Battery")
            is_plugged = any(item["online"] not in ("", "0") for item in sources)
            return "Discharging" in statuses and not is_plugged
        battery = psutil.sensors_battery()
        is_discharging = battery is not None and battery.power_plugged is False
        return is_discharging and not _has_only_peripheral_batteries()
    except OSError:  # Containers can lack the directory, and a peripheral can disconnect.
        return False


def _has_only_peripheral_batteries() -> bool:
    """On a Linux desktop, psutil reports the battery of a wireless mouse or keyboard."""
    return {item["scope"] for item in _list_supplies() if item["type"] == "Battery"} == {"Device"}


def _list_supplies() -> list[dict[str, str]]:
    def read_attribute(path: Path) -> str:
        with contextlib.suppress(OSError):
            return path.read_text().strip()
        return ""

    return [
        {name: read_attribute(directory / name) for name in ("type", "scope", "status", "online")}
        for directory in _POWER_SUPPLY_DIRECTORY.glob("*")
    ]


async def watch_battery(set_availability: Callable[[bool], None]) -> NoReturn:
    set_availability(not is_on_battery())  # Before the first poll.
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        # Reading a battery's controller can block.
        set_availability(not await asyncio.to_thread(is_on_battery))
