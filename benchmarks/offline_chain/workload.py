"""The task and the datasets of a scenario."""

import numpy as np
import torch
from torch.nn.utils.rnn import pad_sequence

from mirelay.contributor.work import get_min_example_count
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.simulation.baselines.runs import load_scenario_task
from mirelay.simulation.preparation import create_data_writer, create_specification
from mirelay.tasks.compute.backend import Backend
from mirelay.tasks.pretrained.task import PretrainedTask
from mirelay.tasks.task import GroupedDataset

_NARROW_SHARE = 0.85


class Workload:
    def __init__(self, name, scenario, directory, precision, cache_path):
        writer = create_data_writer(scenario, load_scenario_task(scenario, {}), directory)
        self.name, self.specification = name, create_specification(scenario, writer)
        self.inputs = load_training_inputs(self.specification)
        self.runner = runner = self.inputs.runner
        runner.training_backend = runner.evaluation_backend = Backend(precision=precision)
        if isinstance(task := runner.task, PretrainedTask):
            task.prefix_cache.shared_path = cache_path
        data = writer.write_contributor_data(0)
        self.test_data = task.load_dataset(writer.write_unskewed_dataset("test"))
        self.cheater_data = task.load_dataset(data.cheater_path)
        datasets = map(task.load_dataset, data.collection_paths)
        self.collections = [item for item in datasets if len(item) >= get_min_example_count(task)]


class JoinedDataset:
    """Pads the examples of a batch with zeros, as the datasets of `chat` and `speech` do."""

    def __init__(self, parts):
        self._locations = [(part, index) for part in parts for index in np.arange(len(part))]

    def __len__(self):
        return len(self._locations)

    def load_batch(self, indices):
        locations = (self._locations[index] for index in indices)
        rows = [part.load_batch(index[None]) for part, index in locations]
        return {name: _stack_examples([row[name][0] for row in rows]) for name in rows[0]}


def select_collections(workload, job):
    """Return the collections of `job`, in the order of their turns."""
    order = np.random.default_rng(job.seed).permutation(len(workload.collections))
    return [workload.collections[index] for index in order[: job.turn_count]]


def is_narrow(dataset):
    """Return whether nearly all examples have one class."""
    if not isinstance(dataset, GroupedDataset):
        return False
    groups = dataset.get_groups(np.arange(len(dataset)))
    return np.bincount(groups).max() >= _NARROW_SHARE * len(dataset)


def _stack_examples(tensors):
    return pad_sequence(tensors, batch_first=True) if tensors[0].ndim else torch.stack(tensors)
