"""Creates `masked-photos`, which needs no labels, and `photo-classes`."""

from typing import Any

from mirelay.tasks.photos.backbones.task import BackboneTask
from mirelay.tasks.photos.options import PhotoClassOptions, PhotoOptions
from mirelay.tasks.photos.preset_tasks import MaskedPhotoTask, PhotoClassTask
from mirelay.tasks.task import parse_options


def create_masked_task(**options: Any) -> MaskedPhotoTask:
    return MaskedPhotoTask(parse_options("masked-photos", options, PhotoOptions))


def create_class_task(**options: Any) -> PhotoClassTask:
    class_options = parse_options("photo-classes", options, PhotoClassOptions)
    if class_options.backbone is None:
        return PhotoClassTask(class_options)
    return BackboneTask(class_options, class_options.backbone)
