"""The constants of a run that its report and its further machines need."""

from pathlib import Path
from typing import Literal, Self

from mirelay.protocol.types import Message
from mirelay.simulation.json_files import load_json, save_json
from mirelay.simulation.scenario import Scenario

NETWORK_DIRECTORY_NAME = "network"
_FILE_NAME = "run.json"


class RunDescription(Message, frozen=True):
    scenario: Scenario
    parameter_count: int
    step_count: int  # Of a full turn.
    interval_s: float  # The planned time between two versions.
    collection_sizes: tuple[int, ...] = ()  # Of a real dataset.
    format_version: Literal[2] = 2

    @classmethod
    def load(cls, directory: Path) -> Self:
        return load_json(directory / _FILE_NAME, cls)

    def save(self, directory: Path) -> None:
        save_json(directory / _FILE_NAME, self)
