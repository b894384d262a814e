"""The stock client, for accounts that share a process."""

from __future__ import annotations

from pathlib import Path
from typing import TYPE_CHECKING

from mirelay.contributor.host import Contributor
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.imports import freeze_imports

if TYPE_CHECKING:
    from mirelay.contributor.trainer import Trainer


class ActorContributor(Contributor):
    data_retry_timeout_s = 0.0  # The files of a simulation are complete.

    def create_trainer(self, task: TaskSpecification, task_file: Path | None) -> Trainer:
        with freeze_imports():
            from mirelay.simulation.actors.shared_backend import SharedBackendTrainer

        return SharedBackendTrainer(task, task_file, self.options.data_path)
