"""benchmarks/frozen_prefix.py runs on a tiny model."""

from tests.smoke.processes import run_python
from tests.tasks.sequence_models import create_conversation, save_chat_model, write_records


def test_frozen_prefix(tmp_path):
    records = (create_conversation("Hi", str(number)) for number in range(64))
    paths = save_chat_model(tmp_path / "model"), write_records(tmp_path / "a.jsonl", *records)
    options = "--step-count=2", "--round-count=1", "--precision=float32"
    output = run_python("-m", "benchmarks.frozen_prefix", "chat", *paths, *options)
    assert "Examples per second: plain" in output
