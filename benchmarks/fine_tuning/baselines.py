"""Trains the network's layers on one machine: alone, and pooled with the same collections."""

from types import SimpleNamespace

from benchmarks.offline_chain.__main__ import export_weights
from benchmarks.offline_chain.pooled import train_pooled
from mirelay.operator.configuration.specification import NetworkSpecification
from mirelay.operator.genesis.inputs import load_training_inputs
from mirelay.operator.genesis.staging import stage_inputs
from mirelay.protocol.config_files import load_config
from mirelay.tasks.compute.backend_selection import select_training_backend
from mirelay.tasks.compute.heap import retain_freed_memory


def export_baselines(specification_path, collection_paths, jobs):
    """Write the model of each job beside the specification, under the job's key."""
    retain_freed_memory()
    with stage_inputs(load_config(specification_path, NetworkSpecification)) as specification:
        runner = (inputs := load_training_inputs(specification)).runner
        select_training_backend(runner, inputs.weights, inputs.training_data)
        runner.evaluation_backend = runner.training_backend
        collections = list(map(runner.task.load_dataset, collection_paths))
        workload = SimpleNamespace(runner=runner, inputs=inputs, collections=collections)
        for name, job in jobs.items():
            export_weights(
                runner.task, train_pooled(workload, job), specification_path.parent / name
            )
