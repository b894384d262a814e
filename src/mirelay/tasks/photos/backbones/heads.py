"""Adapts the output layers of a pretrained classifier to a network's classes."""

import logging
from collections.abc import Mapping, Sequence

from torch import Tensor, nn

from mirelay.tasks.photos.options import PhotoClassOptions, normalize_class_name
from mirelay.tasks.pretrained.backbone import ALL_MODULES

_logger = logging.getLogger(__name__)


def match_heads(
    model: nn.Module,
    head_names: Sequence[str],
    saved_tensors: Mapping[str, Tensor],
    saved_class_names: Sequence[str] | None,
    options: PhotoClassOptions,
) -> tuple[dict[str, Tensor], bool]:
    """Return the tensors for the output layers of `model`, and whether their order is known.

    A class keeps the saved row with its name, or else the new row of `model`. Without
    `saved_class_names`, a layer of the expected size is kept by index.
    """
    saved_rows = {
        normalize_class_name(name): row for row, name in enumerate(saved_class_names or ())
    }
    rows = [saved_rows.get(normalize_class_name(name)) for name in options.class_names]
    is_partly_frozen = options.lora_rank or options.trainable_modules != ALL_MODULES
    tensors, is_order_known = {}, True
    for name, initial in model.state_dict().items():
        if (head_name := name.rpartition(".")[0]) not in head_names:
            continue
        tensor = tensors[name] = initial.clone()
        # A distilled model averages two heads. Only the last one is always trained.
        if is_partly_frozen and head_name != head_names[-1]:
            tensor.zero_()
        if (saved := saved_tensors.get(name)) is None:
            continue
        if not saved_rows and saved.shape == tensor.shape:
            tensors[name], is_order_known = saved, False
        for label, row in enumerate(rows):
            if row is not None:
                tensor[label] = saved[row]
    if saved_rows and None in rows:
        _logger.warning(
            "The checkpoint lacks %d of the %d class_names, such as %r, so their outputs are new.",
            rows.count(None),
            len(rows),
            options.class_names[rows.index(None)],
        )
    return tensors, is_order_known
