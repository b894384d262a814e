"""The processes of a run that this machine starts."""

import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from mirelay.operator.configuration.layout import NetworkLayout
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LOG_DIRECTORY_NAME
from mirelay.simulation.json_files import save_json
from mirelay.simulation.scenario import REFERENCE_SHARE, Scenario
from mirelay.tasks.compute.thread_environment import PASSIVE_WAIT, create_thread_environment


class RecordedCluster(LocalCluster):
    """Its validators have the scenario's threads, and record their exchanges in the history."""

    def __init__(self, scenario: Scenario, directory: Path) -> None:
        layout = NetworkLayout(directory / NETWORK_DIRECTORY_NAME)
        super().__init__(layout, directory / LOG_DIRECTORY_NAME)
        self.scenario = scenario
        self.directory = directory
        self.config_directory = directory / "configs"
        self.client_names: list[str] = []  # Of the processes that no testbed restarts.

    def get_command(self, role: Role, index: int) -> list[str]:
        if role is Role.REPLICA:
            return super().get_command(role, index)
        paths = self.directory / HISTORY_DIRECTORY_NAME, self.layout.get_config_path(role, index)
        return [sys.executable, "-m", "mirelay.cli.recorded_validator", *map(str, paths)]

    def start_command(
        self,
        role: Role,
        index: int,
        command: Sequence[str],
        environment: Mapping[str, str] | None = None,
    ) -> subprocess.Popen[bytes]:
        if role is Role.VALIDATOR:
            threads = create_thread_environment(self.scenario.validator_thread_count)
            environment = {**threads, **PASSIVE_WAIT, **(environment or {})}
        return super().start_command(role, index, command, environment)

    def prepare_client(self, name: str, module: str, config: msgspec.Struct) -> list[str]:
        """Save `config`, and return the command that passes it to `client_process.run_client`."""
        config_path = self.config_directory / f"{name}.json"
        config_path.parent.mkdir(exist_ok=True)
        save_json(config_path, config)
        return [sys.executable, "-m", module, str(self.directory), str(config_path)]

    def start_client(self, name: str, module: str, config: msgspec.Struct) -> None:
        command = self.prepare_client(name, module, config)
        self.start_process(name, command, self.scenario.create_training_environment())
        self.client_names.append(name)

    def check_clients(self) -> None:
        for name in self.client_names:
            self.raise_if_crashed(name)

    def kill_clients(self) -> None:
        """End every process that records exchanges, which includes the validators."""
        for name, process in self.named_processes.items():
            if not name.startswith((Role.REPLICA, REFERENCE_SHARE)):
                process.kill()
                process.wait()
