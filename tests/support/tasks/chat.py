import pytest

from tests.tasks.sequence_models import (
    create_conversation,
    import_task,
    save_chat_model,
    write_records,
)

RECORDS = [create_conversation("Hi", "Yes"), create_conversation("One", "Two", "Three", "No")]


def import_chat(directory, model_fields=(), **options):
    model_directory = save_chat_model(directory / "model", **dict(model_fields))
    path = write_records(directory / "training.jsonl", *RECORDS)
    runner, weights = import_task("chat", model_directory, path, **options)
    return runner, weights, runner.task.load_dataset(path)


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    return import_chat(tmp_path_factory.mktemp("chat"), max_length=64)[0].task
