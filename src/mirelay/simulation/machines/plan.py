"""What one further machine does. It is fixed before the run starts."""

import time
from pathlib import Path
from typing import Literal, Self

from mirelay.protocol.network import Role
from mirelay.protocol.types import Message
from mirelay.protocol.vouchers import VoucherToken
from mirelay.simulation.actors.config import AccountPlan
from mirelay.simulation.description import RunDescription
from mirelay.simulation.json_files import load_json, save_json
from mirelay.simulation.machines.stages import Stage

MACHINES_DIRECTORY_NAME = "machines"
RESULTS_DIRECTORY_NAME = "results"
_CLOCK_FILE_NAME = "clock.json"
_PLAN_FILE_NAME = "machine.json"


class MachinePlan(Message, frozen=True, kw_only=True):
    """Paths are relative to the machine's directory."""

    format_version: Literal[1] = 1
    name: str
    description: RunDescription
    accounts: tuple[AccountPlan, ...]
    stage_vouchers: dict[Stage, VoucherToken]
    light_key_seed: bytes | None  # Only on a machine that runs light clients.
    # The next two exist only on the machine of the ideal relay.
    honest_shards: tuple[str, ...]
    test_data_path: str

    @classmethod
    def load(cls, directory: Path) -> Self:
        return load_json(directory / _PLAN_FILE_NAME, cls)

    def save(self, directory: Path) -> None:
        save_json(directory / _PLAN_FILE_NAME, self)

    @property
    def shares(self) -> tuple[str, ...]:
        return self.description.scenario.machines[self.name]

    def list_node_indices(self, role: Role) -> list[int]:
        prefix = f"{role}-"
        return [int(item.removeprefix(prefix)) for item in self.shares if item.startswith(prefix)]


class _Clock(Message, frozen=True):
    offset_s: float
    format_version: Literal[1] = 1


def save_clock_offset(directory: Path) -> None:
    """Store wall time minus monotonic time, which maps this machine's history to another's."""
    content = _Clock(time.time() - time.monotonic())
    save_json(directory / _CLOCK_FILE_NAME, content)


def load_clock_offset_s(directory: Path) -> float:
    return load_json(directory / _CLOCK_FILE_NAME, _Clock).offset_s
