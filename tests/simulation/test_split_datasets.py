import msgspec
import pytest

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.baselines.runs import load_scenario_task
from mirelay.simulation.preparation import create_data_writer, import_scenario_model
from mirelay.simulation.scenario import Scenario
from tests.tasks.sequence_models import create_conversation, save_chat_model, write_records


def create_scenario(directory):
    task = {"name": "chat", "checkpoint": str(directory / "model")}
    dataset = {"path": str(directory / "data"), "is_split": True}
    return msgspec.convert({"task": task, "dataset": dataset}, Scenario)


def test_pretrained_task_reads_each_collection_of_a_split_dataset(tmp_path):
    save_chat_model(tmp_path / "model")
    (tmp_path / "data/collections").mkdir(parents=True)
    sizes = {"training": 4, "secret": 4, "cheaters": 5, "collections/a": 99, "collections/b": 100}
    for name, size in sizes.items():
        records = (create_conversation(name, str(index)) for index in range(size))
        write_records(tmp_path / f"data/{name}.jsonl", *records)

    scenario = import_scenario_model(create_scenario(tmp_path), tmp_path)
    task = load_scenario_task(scenario, {})
    data = create_data_writer(scenario, task, tmp_path).write_contributor_data(0)

    assert sorted(data.collection_sizes) == [99, 100]
    assert data.expected_turn_count == 1
    assert len(task.load_dataset(data.cheater_path)) == 5


def test_missing_set_of_a_split_dataset_is_named(tmp_path):
    (tmp_path / "data").mkdir()
    with pytest.raises(ConfigError, match="0 entries named 'training'"):
        import_scenario_model(create_scenario(tmp_path), tmp_path)


def test_pretrained_model_requires_a_split_dataset():
    with pytest.raises(msgspec.ValidationError, match="is_split"):
        msgspec.convert({"task": {"name": "chat", "pretrained_model": "a/b"}}, Scenario)
