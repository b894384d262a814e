"""Selects what turns train: all of a backbone, some of its modules, or LoRA adapters."""

import math
from collections.abc import Sequence
from fnmatch import fnmatchcase

from torch import nn

from mirelay.tasks.pretrained.backbone import ALL_MODULES
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.task import TaskError

_TRAINED_BLOCK_SHARE = 0.25
_MAX_DEFAULT_PARAMETER_COUNT = 25_000_000  # Its delta has about 7 MB.


def list_blocks(model: nn.Module) -> dict[str, nn.Module]:
    """Return the outermost numbered modules that have several layers, such as `layers.3`."""
    return {
        name: module
        for name, module in model.named_modules()
        if _is_top_level_block(name) and sum(item.ndim > 1 for item in module.parameters()) > 1
    }


def select_default_modules(model: nn.Module, lora_rank: int | None) -> tuple[str, ...]:
    """Return the top blocks or, for adapters, all modules."""
    if lora_rank or not (blocks := list_blocks(model)):
        return ALL_MODULES
    names = list(blocks)[-math.ceil(_TRAINED_BLOCK_SHARE * len(blocks)) :]
    sizes = [sum(item.numel() for item in blocks[name].parameters()) for name in names]
    while len(names) > 1 and sum(sizes[-len(names) :]) > _MAX_DEFAULT_PARAMETER_COUNT:
        del names[0]
    return tuple(names)


def configure_tuning(
    model: nn.Module,
    trainable_modules: Sequence[str] | None = None,
    lora_rank: int | None = None,
    *,
    trains_head: bool = False,
) -> nn.Module:
    """Return `model` with the other parameters frozen, or its `PeftModel`.

    `trainable_modules` has shell patterns. The head is the last linear or convolutional layer.
    """
    if trainable_modules is None:
        trainable_modules = select_default_modules(model, lora_rank)
    for module in model.modules():
        if isinstance(module, nn.modules.batchnorm._BatchNorm):
            module.register_forward_pre_hook(_use_running_statistics)
    selected = _select_modules(model, trainable_modules)
    layers = {name: item for name, item in model.named_modules() if _is_dense_layer(item)}
    head_name, head = layers.popitem()
    if lora_rank is None:
        model.requires_grad_(False)
        for module in (*selected, head) if trains_head else selected:
            module.requires_grad_(True)
        return model
    if not (target_names := [name for name, layer in layers.items() if layer in selected]):
        raise TaskError(
            f"lora_rank={lora_rank} requires a linear or convolutional layer in "
            f"trainable_modules={list(trainable_modules)}, besides the output layer; "
            "nn.Conv2d's subclasses and grouped convolutions cannot have adapters"
        )
    peft = import_extra("peft")
    config = peft.LoraConfig(
        r=lora_rank,
        lora_alpha=lora_rank,
        target_modules=target_names,
        modules_to_save=[head_name] if trains_head else None,
    )
    adapted_model: nn.Module = peft.get_peft_model(model, config)
    return adapted_model


def _use_running_statistics(module: nn.Module, inputs: object) -> None:
    """A skewed batch's statistics would lower the accuracy (journal/pretrained-models.md)."""
    module.eval()


def _is_dense_layer(module: nn.Module) -> bool:
    is_linear = isinstance(module, nn.Linear) or type(module).__name__ == "Conv1D"  # As in GPT-2.
    return is_linear or (type(module) is nn.Conv2d and module.groups == 1)


def _select_modules(model: nn.Module, patterns: Sequence[str]) -> set[nn.Module]:
    """Return the modules whose names match a pattern, and their descendants."""
    modules, selected = dict(model.named_modules()), set[nn.Module]()
    for pattern in patterns:
        if not (names := [name for name in modules if fnmatchcase(name, pattern)]):
            raise TaskError(
                f"trainable_modules has {pattern!r}, which matches no module; the model's blocks "
                f"are {', '.join(list_blocks(model))}"
            )
        selected.update(module for name in names for module in modules[name].modules())
    return selected


def _is_top_level_block(name: str) -> bool:
    *parents, last = name.split(".")
    return last.isdecimal() and not any(part.isdecimal() for part in parents)
