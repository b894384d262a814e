"""The benchmarks of `network init` run to their end on a tiny chat model."""

import json

import pytest

from tests.smoke.processes import run_python
from tests.tasks.sequence_models import create_conversation, save_chat_model, write_records

FIRST_PORT = 20910  # The six ports are below the ephemeral range.


@pytest.fixture
def directory(tmp_path):
    path = save_chat_model(tmp_path / "model") / "tokenizer_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"eos_token": "<end>"}))
    (tmp_path / "collections").mkdir()
    counts = {"training": 256, "secret": 1024, "test": 32}
    counts |= {f"collections/{index}": 128 for index in range(5)}
    for offset, (name, count) in enumerate(counts.items()):
        numbers = range(offset, 8192, 8192 // count)
        records = (create_conversation(str(item), f"{item:o}") for item in numbers)
        write_records(tmp_path / f"{name}.jsonl", *records)
    return tmp_path


def test_fine_tuning(directory):
    (directory / "network.toml").write_text(
        'checkpoint = "model"\ntraining_data = "training.jsonl"\nsecret_data = "secret.jsonl"\n'
        "turn_seconds = 2\nparameters = {turn_timeout_ms = 60_000, lease_ms = 30_000}\n"
        + "".join(
            f"[[replicas]]\nport = {port}\ninternal_port = {port + 3}\n"
            for port in range(FIRST_PORT, FIRST_PORT + 3)
        )
    )
    run_python("-m", "benchmarks.fine_tuning", "chat", directory, directory, "--turn-count=1")
    relay, scores = (
        json.loads((directory / name).read_text()) for name in ("relay.json", "scores.json")
    )
    assert len(relay["rewards"]) == 1
    assert relay["contributors"][0]["peak_gb"] > 0
    assert len({item["loss"] for item in scores.values()}) == 4


def test_trained_layers(directory):
    arguments = directory, directory / "model", "chat", "--block-count=1", "--turn-count=5"
    output = run_python("benchmarks/trained_layers.py", *arguments, "--version-0=pretrained")
    result = json.loads(output.splitlines()[-1])
    assert result["export_quality"][0] < result["initial_quality"][0]
