import msgspec
import pytest

from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis.creation import create_initial_model
from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.saved_model import load_initial_model, save_initial_model
from mirelay.tasks.registry import load_task
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from tests.support.models import DATA_KEYS, create_specification


@pytest.mark.slow
def test_saved_model_is_loaded_only_for_its_task_and_step_count(tmp_path):
    task = load_task("synthetic-images", TINY_TASK_OPTIONS)
    paths = {key: tmp_path / key for key in DATA_KEYS}
    for seed, path in enumerate(paths.values()):
        task.write_synthetic_dataset(path, seed=seed, example_count=20_000)
    specification = create_specification(
        tmp_path,
        (ReplicaSpecification(port=1, internal_port=2),),
        task="synthetic-images",
        task_options=dict(TINY_TASK_OPTIONS),
        step_count=10,
        recipe={"epoch_limit": 2},
        **paths,
    )
    model, directory = create_initial_model(specification), tmp_path / "model"
    with pytest.raises(ConfigError, match="Cannot read the initial model"):
        load_initial_model(specification, directory)
    save_initial_model(model, directory)
    task.write_synthetic_dataset(paths["secret_data"], seed=9, example_count=20_000)

    loaded = load_initial_model(specification, directory)
    assert loaded.weights.compute_hash() == model.weights.compute_hash()
    assert (loaded.recipe, loaded.limits) == (model.recipe, model.limits)
    assert loaded.metric_blob == model.metric_blob
    assert loaded.secret_data_hash == task.load_dataset(paths["secret_data"]).compute_fingerprint()
    for fields, message in (
        ({"task_options": {**TINY_TASK_OPTIONS, "hidden_size": 64}}, "has other tensors"),
        ({"recipe": {"epoch_limit": 3}}, "calibrated for recipe.epoch_limit=2"),
        ({"step_count": 11}, "calibrated for step_count=10"),
    ):
        with pytest.raises(ConfigError, match=message):
            load_initial_model(msgspec.structs.replace(specification, **fields), directory)
