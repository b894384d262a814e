"""Loads a directory with `network.toml`, a test set and `collections`."""

import numpy as np
import torch
from torch.nn.utils.rnn import pad_sequence

from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.tasks.backend import Backend
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import GroupedDataset

CHEATER_INTERVAL = 10
_NARROW_SHARE = 0.85


class Workload:
    def __init__(self, specification, directory, precision, cache_path):
        """`specification` is staged. Every tenth collection belongs to the cheaters."""
        self.specification, self.inputs = specification, load_training_inputs(specification)
        self.runner = runner = self.inputs.runner
        runner.training_backend = runner.evaluation_backend = Backend(precision=precision)
        if isinstance(runner.task, PretrainedTask):
            runner.task.prefix_cache.shared_path = cache_path
        (test_path,) = directory.glob("test*")
        self.test_data = runner.task.load_dataset(test_path)
        self.collections = [*map(runner.task.load_dataset, sorted(directory.glob("collections/*")))]
        cheater_slice = slice(CHEATER_INTERVAL // 2, None, CHEATER_INTERVAL)
        self.cheater_data = JoinedDataset(self.collections[cheater_slice])
        del self.collections[cheater_slice]


class JoinedDataset:
    """Pads the examples of a batch with zeros, as the datasets of `chat` and `speech` do."""

    def __init__(self, parts):
        self.parts = parts
        self._locations = [(part, index) for part in parts for index in np.arange(len(part))]
        if parts and isinstance(parts[0], GroupedDataset):
            self.get_groups = np.concatenate([list_groups(part) for part in parts]).__getitem__

    def __len__(self):
        return len(self._locations)

    def load_batch(self, indices):
        locations = (self._locations[index] for index in indices)
        rows = [part.load_batch(index[None]) for part, index in locations]
        return {name: _stack_examples([row[name][0] for row in rows]) for name in rows[0]}

    def get_part_indices(self, part_index):
        start = sum(map(len, self.parts[:part_index]))
        return start + np.arange(len(self.parts[part_index]))


def list_groups(dataset):
    return dataset.get_groups(np.arange(len(dataset)))


def is_narrow(dataset):
    """Return whether nearly all examples have one class."""
    if not isinstance(dataset, GroupedDataset):
        return False
    return np.bincount(list_groups(dataset)).max() >= _NARROW_SHARE * len(dataset)


def _stack_examples(tensors):
    return pad_sequence(tensors, batch_first=True) if tensors[0].ndim else torch.stack(tensors)
