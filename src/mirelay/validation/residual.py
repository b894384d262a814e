"""The part of a delta that recent versions do not explain, and the anchor at which it is tested."""

import dataclasses
import math
from dataclasses import dataclass

import numpy as np
import torch

from mirelay.validation.history import ANCHOR_LENGTH, History, split_slice
from mirelay.weights.model_weights import FloatArray, Weights


@dataclass(frozen=True)
class Residual:
    values: FloatArray
    norm: float
    span_share: float
    """The share of the delta's squared norm that the history explains."""
    anchor: Weights
    """Has the anchor's parameters and the head's buffers."""


def compute_residual(history: History, child: Weights) -> Residual:
    """Subtract the nearest mixture of versions from `child`.

    The anchor is summed in the same pass, because reading the versions is most of the cost.
    """
    values, anchor = child.parameters.copy(), np.zeros_like(child.parameters)
    # NumPy has no multiply-add without a temporary array.
    value_tensor, anchor_tensor = torch.from_numpy(values), torch.from_numpy(anchor)
    versions = [torch.from_numpy(version.parameters) for version in history.versions]
    anchor_length = min(ANCHOR_LENGTH, len(versions))
    squared_norm = squared_delta_norm = 0.0
    for tensor_slice, coefficients in zip(
        child.manifest.parameter_slices.values(), history.fit_versions(child), strict=True
    ):
        for chunk in split_slice(tensor_slice):
            delta = values[chunk] - history.head.parameters[chunk]
            value_chunk, anchor_chunk = value_tensor[chunk], anchor_tensor[chunk]
            for age, coefficient in enumerate(reversed(coefficients)):
                version_chunk = versions[-1 - age][chunk]
                value_chunk.sub_(version_chunk, alpha=coefficient)
                if age < anchor_length:
                    anchor_chunk.add_(version_chunk, alpha=1 / anchor_length)
            squared_norm += float(values[chunk] @ values[chunk])
            squared_delta_norm += float(delta @ delta)
    return Residual(
        values,
        norm=math.sqrt(squared_norm),
        span_share=1 - squared_norm / squared_delta_norm if squared_delta_norm else 1.0,
        anchor=dataclasses.replace(history.head, parameters=anchor),
    )
