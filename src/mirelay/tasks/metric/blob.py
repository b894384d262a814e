"""Stores a metric as one safetensors blob (docs/formats.md)."""

import safetensors.torch
import torch
from safetensors import SafetensorError
from torch import Tensor

from mirelay.tasks.metric.factor import Factor
from mirelay.tasks.metric.metric import Metric, TensorMetric, get_matrix_shape
from mirelay.tasks.task import TaskError
from mirelay.weights.manifest import Manifest, TensorRole

_FACTOR_FIELDS = "vectors", "values", "tails"


def encode_metric(metric: Metric) -> bytes:
    entries = {}
    for name, (rows, columns, scale) in metric.tensors.items():
        entries[f"{name}/scale"] = torch.tensor(scale, dtype=torch.float64)
        for side, factor in (("rows", rows), ("columns", columns)):
            for field in _FACTOR_FIELDS:
                entries[f"{name}/{side}/{field}"] = getattr(factor, field).contiguous().clone()
    return safetensors.torch.save(entries)


def decode_metric(blob: bytes, manifest: Manifest) -> Metric:
    try:
        entries, tensors = safetensors.torch.load(blob), {}
        for spec in manifest.get_specs(TensorRole.PARAMETER):
            row_count, column_count = get_matrix_shape(spec.shape)
            tensors[spec.name] = TensorMetric(
                _read_factor(entries, f"{spec.name}/rows", row_count),
                _read_factor(entries, f"{spec.name}/columns", column_count),
                float(entries[f"{spec.name}/scale"]),
            )
    except SafetensorError as error:
        raise TaskError(f"invalid metric blob: {error}") from error
    except KeyError as error:
        raise TaskError(f"invalid metric blob: it has no entry {error}") from error
    return Metric(manifest, tensors)


def _read_factor(entries: dict[str, Tensor], prefix: str, size: int) -> Factor:
    factor = Factor(*(entries[f"{prefix}/{field}"] for field in _FACTOR_FIELDS))
    if len(factor.vectors) not in (0, size) or len(factor.tails) not in (1, size):
        raise TaskError(f"invalid metric blob: {prefix!r} does not have the model's {size=}")
    return factor
