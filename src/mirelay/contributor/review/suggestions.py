"""Suggests a class for each unlabelled photo. Importing this module imports torch."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import cast

import torch

from mirelay.contributor.review.session import ReviewSession
from mirelay.protocol.network import TaskSpecification
from mirelay.tasks.compute.threads import limit_default_threads
from mirelay.tasks.custom.pinning import load_pinned_task
from mirelay.tasks.photos.preset_tasks import PhotoClassTask
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.runner import ModelRunner
from mirelay.weights.model_weights import Weights

_BATCH_SIZE = 16
_IDLE_INTERVAL_S = 1.0


class ClassSuggester:
    def __init__(self, specification: TaskSpecification, weights: Weights, root: Path) -> None:
        limit_default_threads()
        self._task = cast(PhotoClassTask, load_pinned_task(specification, None))
        if isinstance(self._task, PretrainedTask):
            self._task.prefix_cache.max_bytes = 0  # These photos are not contributed.
        self._runner, self._weights, self._root = ModelRunner(self._task), weights, root

    async def suggest_classes(self, session: ReviewSession) -> None:
        """Run until cancelled, because a restored album can add photos."""
        while True:
            paths = [item.path for item in session.items.values() if not item.is_used]
            if paths := [path for path in paths if path not in session.suggestions][:_BATCH_SIZE]:
                session.suggestions |= await asyncio.to_thread(self._classify_photos, paths)
            else:
                await asyncio.sleep(_IDLE_INTERVAL_S)

    def _classify_photos(self, paths: list[bytes]) -> dict[bytes, tuple[str, float]]:
        task, images, suggestions = self._task, {}, dict.fromkeys(paths, ("", 0.0))
        for path in paths:
            with suppress(TaskError):
                images[path] = task.load_input(str(self._root / os.fsdecode(path)))["images"]
        if images:
            batch = {"images": torch.cat(list(images.values()))}
            (logits,) = self._runner.map_batches(self._weights, [batch], task.compute_logits)
            for path, row in zip(images, logits.softmax(dim=1), strict=True):
                suggestions[path] = task.class_names[int(row.argmax())], float(row.max())
        return suggestions
