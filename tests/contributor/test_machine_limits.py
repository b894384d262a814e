"""`--max-disk`, `--hours`, the battery rule and sleep inhibition on less common machines."""

import contextlib
import struct
import time
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from mirelay.contributor import battery, sleep_inhibition
from mirelay.contributor.requirements import Requirements
from mirelay.contributor.service.local_time import read_local_time
from mirelay.protocol.network import FrozenBlob, HubFile
from mirelay.protocol.types import BlobReference
from tests.contributor.network import run_in_background
from tests.contributor.scripted import wait_for_condition
from tests.ledger.driver import create_genesis

DISCHARGING = {"type": "Battery", "status": "Discharging"}


@pytest.mark.parametrize(
    ("supplies", "expected"),
    [
        ({"CMB0": DISCHARGING, "ADP1": {"type": "Mains", "online": 0}}, True),
        ({"CMB0": DISCHARGING, "ADP1": {"type": "Mains", "online": 1}}, False),
        ({"BAT0": {"type": "Battery", "status": "Unknown"}, "BAT1": DISCHARGING}, True),
        ({"hidpp": DISCHARGING | {"scope": "Device", "online": 1}, "macsmc": DISCHARGING}, True),
        (
            {"hidpp": DISCHARGING | {"scope": "Device"}, "mac": DISCHARGING | {"status": "Full"}},
            False,
        ),
    ],
)
def test_every_battery_counts_whatever_its_name(tmp_path, monkeypatch, supplies, expected):
    monkeypatch.setattr(psutil, "sensors_battery", lambda: SimpleNamespace(power_plugged=expected))
    monkeypatch.setattr(battery, "_POWER_SUPPLY_DIRECTORY", tmp_path)
    for name, attributes in supplies.items():
        (tmp_path / name).mkdir()
        for key, value in attributes.items():
            (tmp_path / name / key).write_text(f"{value}\n")
    assert battery.is_on_battery() is expected


@pytest.mark.parametrize(("revision", "download_bytes"), [("a" * 40, 0), ("b" * 40, 100)])
def test_only_the_pinned_revision_saves_disk_space(tmp_path, monkeypatch, revision, download_bytes):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    (directory := tmp_path / "models--owner--name/snapshots" / revision).mkdir(parents=True)
    (directory / "model.safetensors").write_bytes(bytes(100))
    hub_file = HubFile("owner/name", "a" * 40, "model.safetensors")
    blob = FrozenBlob(blob=BlobReference("0" * 64, 100), tensors=(), hub_file=hub_file)
    genesis = create_genesis()
    with_blob, without_blob = (
        Requirements(item, genesis.parameters).min_disk_bytes
        for item in (replace(genesis, frozen_blobs=(blob,)), genesis)
    )
    assert with_blob - without_blob == download_bytes


def test_local_time_follows_a_replaced_zone_file(tmp_path, monkeypatch):
    monkeypatch.setenv("TZ", f":{tmp_path / 'localtime'}")
    for offset_hours in (0, 9, -5):
        counts = struct.pack(">6l", 0, 0, 0, 0, 1, 4)  # One type of time, and no transition.
        zone = struct.pack(">lBB4s", 3600 * offset_hours, 0, 0, b"ABC")
        (tmp_path / "localtime").write_bytes(b"TZif" + bytes(16) + counts + zone)
        start, hour, end = time.gmtime(), read_local_time().hour, time.gmtime()
        assert (hour - offset_hours) % 24 in (start.tm_hour, end.tm_hour)


async def test_inhibition_continues_after_a_failed_release(monkeypatch):
    activations = []

    @contextlib.contextmanager
    def keep_running(on_fail):
        activations.append(on_fail)
        yield
        raise RuntimeError("The exit_mode of 'org.gnome.SessionManager' was unsuccessful!")

    monkeypatch.setattr(sleep_inhibition, "keep", SimpleNamespace(running=keep_running))
    monkeypatch.setattr(sleep_inhibition, "CHECK_INTERVAL_S", 0.001)
    requirements = iter([True, False, True])
    inhibition = sleep_inhibition.inhibit_sleep(lambda: next(requirements, False))
    async with run_in_background(inhibition) as task:
        await wait_for_condition(lambda: len(activations) == 2 or task.done())
        assert not task.done()
