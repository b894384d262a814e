"""Selects what turns train: all of a backbone, some of its modules, or LoRA adapters."""

from fnmatch import fnmatchcase

import torch
from torch import nn

from mirelay.tasks.photos.backbones.extras import import_extra
from mirelay.tasks.photos.options import PhotoClassOptions
from mirelay.tasks.task import TaskError


def configure_tuning(model: nn.Module, options: PhotoClassOptions) -> nn.Module:
    """Return `model` with the other parameters frozen, or its `PeftModel`. The head is trained."""
    for module in model.modules():
        if isinstance(module, nn.modules.batchnorm._BatchNorm):
            module.register_forward_pre_hook(_use_running_statistics)
    selected = _select_modules(model, options.trainable_modules)
    layers = {name: item for name, item in model.named_modules() if _is_dense_layer(item)}
    head_name, head = layers.popitem()
    if options.lora_rank is None:
        model.requires_grad_(False)
        for module in (*selected, head):
            module.requires_grad_(True)
        return model
    if not (target_names := [name for name, layer in layers.items() if layer in selected]):
        raise TaskError(
            f"lora_rank={options.lora_rank} requires a linear or convolutional layer in "
            f"trainable_modules={list(options.trainable_modules)}, besides the output layer; "
            "nn.Conv2d's subclasses and grouped convolutions cannot have adapters"
        )
    peft = import_extra("peft")
    config = peft.LoraConfig(
        r=options.lora_rank,
        lora_alpha=options.lora_rank,
        target_modules=target_names,
        modules_to_save=[head_name],
    )
    adapted_model: nn.Module = peft.get_peft_model(model, config)
    return adapted_model


@torch.no_grad()
def clear_unused_adapters(model: nn.Module, image_size: int) -> None:
    """Zero each adapter that evaluation bypasses. No validator has seen what merging it does."""
    unused = {item for name, item in model.named_modules() if name.endswith(".lora_B.default")}
    handles = [
        item.register_forward_hook(lambda layer, *_: unused.discard(layer)) for item in unused
    ]
    model.eval()(torch.zeros(1, 3, image_size, image_size))
    for handle in handles:
        handle.remove()
    for layer in unused:
        layer.get_parameter("weight").zero_()


def _use_running_statistics(module: nn.Module, inputs: object) -> None:
    """A skewed batch's statistics would lower the accuracy (journal/pretrained-models.md)."""
    module.eval()


def _is_dense_layer(module: nn.Module) -> bool:
    return isinstance(module, nn.Linear) or (type(module) is nn.Conv2d and module.groups == 1)


def _select_modules(model: nn.Module, patterns: tuple[str, ...]) -> set[nn.Module]:
    """Return the modules whose names match a pattern, and their descendants."""
    modules, selected = dict(model.named_modules()), set[nn.Module]()
    for pattern in patterns:
        if not (names := [name for name in modules if fnmatchcase(name, pattern)]):
            blocks = [name for name in modules if _is_top_level_block(name)]
            raise TaskError(
                f"trainable_modules has {pattern!r}, which matches no module; the model's blocks "
                f"are {', '.join(blocks)}"
            )
        selected.update(module for name in names for module in modules[name].modules())
    return selected


def _is_top_level_block(name: str) -> bool:
    *parents, last = name.split(".")
    return last.isdecimal() and not any(part.isdecimal() for part in parents)
