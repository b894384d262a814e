"""examples/distilgpt2 divides ordinary text into datasets that `network init` accepts."""

import random
import runpy
import sys
import zlib
from pathlib import Path
from types import SimpleNamespace

import pytest

from mirelay.tasks.data.example_ids import count_shared_examples
from tests.tasks.backbone_models import import_library

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "distilgpt2"


def encode_words(text):
    return SimpleNamespace(ids=[zlib.crc32(word.encode()) for word in text.split()])


@pytest.mark.slow
@pytest.mark.parametrize("boilerplate", ["licence " * 70, "-----BEGIN RSA PRIVATE KEY-----"])
def test_split_has_no_shared_sequence_and_no_key(tmp_path, monkeypatch, boilerplate):
    tokenizer, generator = SimpleNamespace(encode=encode_words), random.Random(0)
    import_library("transformers")
    monkeypatch.setattr("huggingface_hub.hf_hub_download", lambda *_, **__: "tokenizer.json")
    monkeypatch.setattr("tokenizers.Tokenizer.from_file", lambda _: tokenizer)
    (directory := tmp_path / "text").mkdir()
    for name, count, prefix in (("prose", 4000, ""), ("boilerplate", 400, boilerplate)):
        paragraphs = (f"{prefix} {generator.randbytes(200).hex(' ', 4)}" for _ in range(count))
        (directory / f"{name}.txt").write_text("\n\n".join(paragraphs))
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    monkeypatch.setattr(sys, "argv", ["split_text.py", str(directory)])
    try:
        runpy.run_path(str(EXAMPLE_DIRECTORY / "split_text.py"))
    finally:
        sys.modules.pop("text_task", None)
    task = runpy.run_path(str(EXAMPLE_DIRECTORY / "text_task.py"))["create_task"]()
    datasets = [task.load_dataset(tmp_path / "data" / name) for name in ("training", "secret")]
    assert count_shared_examples(*datasets) == 0


def test_missing_tokenizer_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    with pytest.raises(ValueError, match="cannot download the tokenizer"):
        runpy.run_path(str(EXAMPLE_DIRECTORY / "text_task.py"))["create_task"]()
