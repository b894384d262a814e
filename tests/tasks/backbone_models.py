"""Tiny models with random weights, saved as their libraries publish them."""

import numpy as np
import pytest
import torch
from PIL import Image, ImageOps

from mirelay.tasks.compute.imports import freeze_imports
from mirelay.tasks.models.random_state import GlobalRandomState

NATIVE_IMAGE_SIZE = 32
MEAN, STD = (0.4, 0.5, 0.6), (0.2, 0.3, 0.25)
CLASS_NAMES = ["red", "green", "blue"]


def import_library(name):
    """The `dev` extra omits timm, whose torchvision must come from the same index as torch."""
    with freeze_imports():
        return pytest.importorskip(name) if name == "timm" else __import__(name)


def save_model(directory, library, architecture, class_count=5):
    with GlobalRandomState(0).activate():
        save = _save_timm_model if library == "timm" else _save_transformers_model
        save(import_library(library), directory, architecture, class_count)
    return directory


def _save_timm_model(timm, directory, architecture, class_count):
    name, arguments = {
        "vit": ("test_vit", {"img_size": NATIVE_IMAGE_SIZE, "patch_size": 4, "depth": 2}),
        "resnet": ("test_resnet", {}),
        "swin": (
            "swin_tiny_patch4_window7_224",
            {"img_size": NATIVE_IMAGE_SIZE, "embed_dim": 8, "window_size": 2}
            | {"depths": [2, 2], "num_heads": [1, 2]},
        ),
        "eva": (
            "eva02_tiny_patch14_224",
            {"img_size": NATIVE_IMAGE_SIZE, "patch_size": 4, "depth": 1, "embed_dim": 48},
        ),
    }[architecture]
    timm.models.save_for_hf(
        timm.create_model(name, num_classes=class_count, **arguments),
        directory,
        safe_serialization=True,
        data_config={"img_size": NATIVE_IMAGE_SIZE, "mean": MEAN, "std": STD, "crop_pct": 1.0},
    )


def _save_transformers_model(transformers, directory, architecture, class_count):
    fields = {
        "vit": {
            "image_size": NATIVE_IMAGE_SIZE,
            "patch_size": 4,
            "hidden_size": 16,
            "intermediate_size": 32,
            "num_hidden_layers": 2,
            "num_attention_heads": 2,
            "initializer_range": 0.2,
        },
        "resnet": {"embedding_size": 8, "hidden_sizes": [8], "depths": [1], "layer_type": "basic"},
    }[architecture]
    config = transformers.AutoConfig.for_model(architecture, num_labels=class_count, **fields)
    model = transformers.AutoModelForImageClassification.from_config(config)
    # As in a pretrained model, the statistics of BatchNorm match its inputs.
    colors = torch.randn(64, 3, 1, 1)
    torch.optim.swa_utils.update_bn([colors + 0.3 * torch.randn(64, 3, 8, 8)], model)
    model.save_pretrained(directory)
    transformers.CLIPImageProcessorPil(
        size=NATIVE_IMAGE_SIZE, crop_size=NATIVE_IMAGE_SIZE, image_mean=MEAN, image_std=STD
    ).save_pretrained(directory)


def load_model(directory, library):
    """Return the model, its preprocessing and its class names, using only the library."""
    module = import_library(library)
    if library == "timm":
        model = module.create_model(f"local-dir:{directory}", pretrained=True).eval()
        transform = module.data.create_transform(**module.data.resolve_model_data_config(model))
        return model, transform, model.pretrained_cfg.get("label_names")
    model = module.AutoModelForImageClassification.from_pretrained(directory)
    processor = module.AutoImageProcessor.from_pretrained(directory)
    return (
        model,
        lambda image: processor(image, return_tensors="pt")["pixel_values"][0],
        [model.config.id2label[label] for label in range(model.config.num_labels)],
    )


@torch.no_grad()
def compute_library_logits(model, transform, dataset):
    """Add margins to the dataset's first thumbnail, which `transform` must crop."""
    image = ImageOps.expand(Image.fromarray(dataset.read_images(np.arange(1))[0]), (6, 0))
    output = model(transform(image)[None])
    return getattr(output, "logits", output)
