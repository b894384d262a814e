"""The replicas and validators of a run that this machine starts."""

import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from mirelay.operator.layout import NetworkLayout
from mirelay.protocol.network import Role
from mirelay.simulation.cluster.local import LocalCluster
from mirelay.simulation.description import NETWORK_DIRECTORY_NAME
from mirelay.simulation.history import HISTORY_DIRECTORY_NAME, LOG_DIRECTORY_NAME
from mirelay.simulation.scenario import Scenario
from mirelay.tasks.thread_environment import create_thread_environment


class RecordedCluster(LocalCluster):
    """Its validators have the scenario's threads, and record their exchanges in the history."""

    def __init__(self, scenario: Scenario, directory: Path) -> None:
        super().__init__(
            NetworkLayout(directory / NETWORK_DIRECTORY_NAME),
            directory / LOG_DIRECTORY_NAME,
            ("mirelay.cli.recorded_validator", str(directory / HISTORY_DIRECTORY_NAME)),
        )
        self._validator_environment = create_thread_environment(scenario.validator_thread_count)

    def start_command(
        self,
        role: Role,
        index: int,
        command: Sequence[str],
        environment: Mapping[str, str] | None = None,
    ) -> subprocess.Popen[bytes]:
        if role is Role.VALIDATOR:
            environment = {**self._validator_environment, **(environment or {})}
        return super().start_command(role, index, command, environment)

    def get_named_processes(self) -> dict[str, subprocess.Popen[bytes]]:
        return {f"{role}-{index}": process for (role, index), process in self.processes.items()}

    def kill_validators(self) -> None:
        for role, index in list(self.processes):
            if role is Role.VALIDATOR:
                self.kill_node(role, index)
