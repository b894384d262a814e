import dataclasses
from contextlib import asynccontextmanager

from msgspec.structs import replace

from mirelay.operator.genesis.creation import create_initial_model
from mirelay.operator.recipes import change_recipe
from mirelay.simulation.cluster.local import reserve_replicas
from tests.operator.regression_network import write_regression_specification
from tests.support.networks import connect_network, run_cluster


@asynccontextmanager
async def run_regression_network(directory, tensor_count=0, worker_count=None, **fields):
    """`tensor_count` adds the limits of further buffers."""
    specification = write_regression_specification(directory, **fields)
    model = create_initial_model(specification)
    limits = {f"encoder.layers.{index}.weight": 0.125 for index in range(tensor_count)}
    limits |= model.limits.max_buffer_changes
    model = dataclasses.replace(model, limits=replace(model.limits, max_buffer_changes=limits))
    with reserve_replicas(1) as replicas:
        specification = replace(specification, replicas=replicas)
        with run_cluster(specification, model, directory, worker_count) as cluster:
            async with connect_network(cluster, directory, is_validator_scripted=False) as network:
                yield network


async def measure_recipe(network, **values):
    path = network.directory / "secret.npy"
    return await change_recipe(network.operator, values, "", secret_data=path, step_count=12)
