"""A trainer whose process selects its backend once. Importing this module imports torch."""

import gc
from typing import ClassVar

from mirelay.contributor.trainer import Trainer
from mirelay.tasks.compute.backend import Backend
from mirelay.weights.model_weights import Weights

gc.freeze()  # Otherwise the collection after each account scans all of torch, for 0.2 s.


class SharedBackendTrainer(Trainer):
    """With turns of seconds, a selection for each account would cost as much CPU as its turn."""

    _backend: ClassVar[Backend | None] = None

    def select_backend(self, weights: Weights) -> None:
        if SharedBackendTrainer._backend is None:
            super().select_backend(weights)
            SharedBackendTrainer._backend = self.runner.training_backend
        self.runner.training_backend = SharedBackendTrainer._backend
