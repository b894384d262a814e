import pytest

from tests.tasks.sequence_models import (
    import_task,
    save_speech_model,
    write_tone,
)


def import_speech(directory, decoder_layer_count=1, **options):
    write_tone(directory / "training/a.wav").with_suffix(".txt").write_text("Ab c.")
    model_directory = save_speech_model(directory / "model", decoder_layer_count)
    runner, weights = import_task("speech", model_directory, directory / "training", **options)
    return runner, weights, runner.task.load_dataset(directory / "training")


@pytest.fixture(scope="module")
def task(tmp_path_factory):
    return import_speech(tmp_path_factory.mktemp("speech"), language="German")[0].task
