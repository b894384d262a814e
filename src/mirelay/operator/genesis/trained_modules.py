"""Selects what turns train, from a contributor's resources (journal/trained-layers.md)."""

from contextlib import ExitStack
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.utils.flop_counter import FlopCounterMode

from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.tasks.pretrained.tuning import list_blocks
from mirelay.tasks.pretrained.verification import sample_indices
from mirelay.tasks.task import Dataset, Task

# A laptop without bfloat16 instructions trains a typical collection in half of a turn.
_FLOPS_PER_SECOND, _TURN_EXAMPLE_COUNT, _TRAINING_TURN_SHARE = 100e9, 256, 0.5
_FORWARD_PASSES_PER_STEP = 3
_MAX_TRAINING_BYTES = 1.25e9  # Besides the libraries and the frozen weights.
_BYTES_PER_PARAMETER = 20
_UPLOAD_INTERVAL_SHARE = 0.2
_LORA_RANK = 16
_SAMPLE_SIZE = 4


class BlockCost(NamedTuple):
    """Of training this block and all above it. The last two are means over examples."""

    name: str
    parameter_count: int
    forward_flops: float
    activation_bytes: float


class Selection(NamedTuple):
    task_options: dict[str, Any]
    explanation: str


def measure_block_costs(task: Task, dataset: Dataset) -> list[BlockCost]:
    """Return the top block first. Unlike a timing, the result does not depend on this machine."""
    model = task.create_model().eval().requires_grad_()
    blocks, activation_bytes = list_blocks(model), 0
    parameter_addresses = {item.data_ptr() for item in model.parameters()}
    starts: dict[nn.Module, tuple[int, int]] = {}
    costs = {block: torch.zeros(2, dtype=torch.float64) for block in blocks.values()}

    def count_activation(tensor: Tensor) -> None:
        nonlocal activation_bytes
        activation_bytes += 0 if tensor.data_ptr() in parameter_addresses else tensor.nbytes

    def record_start(block: nn.Module, arguments: object) -> None:
        starts.setdefault(block, (counter.get_total_flops(), activation_bytes))

    with ExitStack() as stack:
        counter = stack.enter_context(FlopCounterMode(display=False))
        stack.enter_context(torch.autograd.graph.saved_tensors_hooks(count_activation, Tensor))
        for block in blocks.values():
            stack.enter_context(block.register_forward_pre_hook(record_start))
        for indices in (sample := sample_indices(dataset, _SAMPLE_SIZE))[:, None]:
            task.compute_losses(model, dataset.load_batch(indices), torch.Generator())
            end = torch.tensor([counter.get_total_flops(), activation_bytes])
            for block, start in starts.items():
                costs[block] += (end - torch.tensor(start)) / len(sample)
            starts.clear()
    results, parameter_count = [], 0
    for name, block in reversed(blocks.items()):
        parameter_count += sum(item.numel() for item in block.parameters())
        results.append(BlockCost(name, parameter_count, *costs[block].tolist()))
    return results


def select_trained_modules(
    specification: NetworkSpecification, costs: list[BlockCost], batch_size: int
) -> Selection:
    """More blocks learn more, so take as many as fit, and at least one.

    Adapters save bytes, but no time. They replace a block whose upload exceeds an interval.
    """
    parameters = specification.create_uncalibrated_parameters()
    interval_bits = specification.uplink_mbit_s * 1000 * parameters.interval_ms
    interval_parameter_count = interval_bits / parameters.bits_per_parameter
    uses_adapters = costs[0].parameter_count > interval_parameter_count
    max_flops = _TRAINING_TURN_SHARE * _FLOPS_PER_SECOND * parameters.turn_duration_ms / 1000

    def find_exceeded_limit(cost: BlockCost) -> str | None:
        count = 0 if uses_adapters else cost.parameter_count
        if _BYTES_PER_PARAMETER * count + batch_size * cost.activation_bytes > _MAX_TRAINING_BYTES:
            return "a laptop's memory"
        if _FORWARD_PASSES_PER_STEP * _TURN_EXAMPLE_COUNT * cost.forward_flops > max_flops:
            return f"a laptop's time, at turn_seconds={parameters.turn_duration_ms / 1000:g}"
        if count > _UPLOAD_INTERVAL_SHARE * interval_parameter_count:
            return f"the time for an upload, at uplink_mbit_s={specification.uplink_mbit_s:g}"
        return None

    limits = list(map(find_exceeded_limit, costs))
    block_count = max(limits.count(None), 1)
    options: dict[str, Any] = {
        "trainable_modules": [item.name for item in costs[:block_count]][::-1]
    }
    subject = f"the top {block_count} of {len(costs)} blocks"
    if uses_adapters:
        options["lora_rank"] = _LORA_RANK
        subject = f"adapters in {subject}, because one whole block is too large to upload"
    explanation = f"Turns train {subject}."
    if block_count < len(costs):
        explanation += (
            f" Another block would exceed {limits[block_count]}. On CIFAR-100, each doubling "
            "of the blocks gained up to 4 points of accuracy, and halved the speed. "
            "task_options.trainable_modules overrides the selection."
        )
    return Selection(options, explanation)
