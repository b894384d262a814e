import json

import numpy as np

from mirelay.tasks.models.checkpoint import load_checkpoint
from mirelay.tasks.photos.backbones.conversion import import_model
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.registry import load_task
from mirelay.tasks.training.runner import ModelRunner
from tests.tasks.backbone_models import (
    CLASS_NAMES,
)
from tests.tasks.photo_files import create_image

LIBRARIES = ["timm", "transformers"]


def import_options(directory, **options):
    """Return the task's options as other machines receive them."""
    options = {"class_names": CLASS_NAMES, **options}
    checkpoint = directory.with_name("checkpoint")
    (photo_directory := directory.with_name("photos") / "red").mkdir(parents=True, exist_ok=True)
    create_image(0).save(photo_directory / "photo.png")
    options = import_model(
        ModelSource(directory, "tiny"), options, checkpoint, 0, photo_directory.parent
    )
    return json.loads(json.dumps(options))


def load_inputs(directory, **options):
    runner = ModelRunner(load_task("photo-classes", import_options(directory, **options)))
    weights = load_checkpoint(runner, directory.with_name("checkpoint"), seed=1)
    return runner, weights, runner.task.load_dataset(directory.with_name("photos"))


def compute_task_logits(runner, weights, dataset):
    batches = [dataset.load_batch(np.arange(1))]
    return runner.map_batches(weights, batches, runner.task.compute_logits)[0]
