"""`chat`, from a model's directory and users' files to an export."""

import json

import numpy as np
import pytest
import safetensors.torch
import torch

from mirelay.tasks.chat import packing
from mirelay.tasks.registry import load_task
from mirelay.tasks.task import TaskError
from mirelay.tasks.training.quality import measure_quality
from tests.support.tasks.chat import RECORDS, import_chat
from tests.support.tasks.chat import task as task
from tests.tasks.backbone_models import import_library
from tests.tasks.sequence_models import (
    TEMPLATE,
    check_gradients,
    create_conversation,
    export_weights,
    import_task,
    predict_text,
    read_examples,
    save_chat_model,
    train_weights,
    write_records,
)

MESSAGES = RECORDS[0]["messages"]
EXPECTED = ("<s>[user]Hi<end>\n[assistant]Yes<end>", "Yes<end>")


@pytest.mark.parametrize(
    "record",
    [
        RECORDS[0],
        {"conversations": [{"from": "human", "value": "Hi"}, {"from": "GPT", "value": "Yes"}]},
        {"Prompt": "Hi", "completion": " Yes\r\n", "messages": None},
        {"prompt": MESSAGES[:1], "completion": MESSAGES[1:]},
        {
            "instruction": "Hi",
            "input": "",
            "output": "Yes",
            "text": "### Input: Hi ### Response: Yes",
        },
        create_conversation([{"type": "text", "text": "Hi"}], "Yes", "An unanswered question"),
    ],
)
def test_schemas_give_one_start_token_and_a_trained_end_token(task, tmp_path, record):
    assert read_examples(task, write_records(tmp_path / "a.jsonl", record)) == ([EXPECTED], {})


def test_only_replies_are_targets(task, tmp_path):
    greeting = {"role": "assistant", "content": "Héllo"}
    records = [{"messages": [greeting | {"weight": weight}, *MESSAGES]} for weight in (1, 0)]
    texts, _ = read_examples(task, write_records(tmp_path / "a.jsonl", RECORDS[1], *records))
    assert [target for _, target in texts] == ["Two<end>No<end>", "Héllo<end>Yes<end>", "Yes<end>"]


@pytest.mark.parametrize(
    ("record", "reason"),
    [
        ('{"messages": [', "not a valid JSON object"),
        pytest.param("[" * 100_000, "not a valid JSON object", id="nested"),
        ({"title": "Hi"}, "has neither messages"),
        ({"messages": "Hi"}, "not a list"),
        ({"messages": [{"role": "assistant", "content": None, "tool_calls": [{}]}]}, "uses tools"),
        ({"messages": [{"role": "narrator", "content": "Hi"}]}, "has a role other than"),
        (
            {"messages": [*MESSAGES, {"role": "system", "content": "A"}, *MESSAGES]},
            "order of roles",
        ),
        (create_conversation([{"type": "image"}], "Yes"), "not text"),
        (create_conversation("Hi"), "has no reply"),
        (create_conversation("Hi", " "), "empty message"),
        (create_conversation("Hi", "\ud800"), "not valid UTF-8"),
        (create_conversation("Hi", "\x1b[1mYes"), "terminal escape"),
        (create_conversation("Hi<end>", "Yes"), "special tokens"),
        (create_conversation("My password is hunter2024!", "Yes"), "may contain a password"),
        (create_conversation("Hi " * 40, "Yes"), "no reply in its first 64 tokens"),
        (RECORDS[0], "a copy"),
    ],
)
def test_bad_line_is_listed_with_its_reason(task, tmp_path, record, reason):
    line = record if isinstance(record, str) else json.dumps(record)
    (tmp_path / "a.jsonl").write_text(f"{json.dumps(RECORDS[0])}\n\n{line}\n")
    texts, reasons = read_examples(task, tmp_path)
    assert (texts, list(reasons)) == ([EXPECTED], ["a.jsonl:3"])
    assert reason in reasons["a.jsonl:3"]


def test_damaged_document_is_listed_once_and_gives_no_nested_record(task, tmp_path):
    (tmp_path / "a.json").write_text('[\n {"prompt": [\n  {"text": "Hi there"}\n ]},\n]')
    texts, reasons = read_examples(task, tmp_path)
    assert (texts, list(reasons)) == ([], ["a.json"])
    assert reasons["a.json"].startswith("not valid JSON: ")


def test_decomposed_letters_give_the_same_example(task, tmp_path):
    records = (create_conversation("Hi", text) for text in ("Caf\xe9", "Cafe\u0301"))
    _, reasons = read_examples(task, write_records(tmp_path / "a.jsonl", *records))
    assert reasons == {"a.jsonl:2": "a copy of another conversation"}


def test_truncated_reply_is_reported_and_has_no_end_token(task, tmp_path):
    path = write_records(tmp_path / "a.jsonl", create_conversation("Hi", "x" * 100))
    ((_, target),), reasons = read_examples(task, path)
    assert set(target) == {"x"}
    assert reasons == {"a.jsonl:1": "only the part after the first 64 tokens"}


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("A.JSONL", "".join(f"\ufeff{json.dumps(item)} \r\n\r\n" for item in RECORDS[::-1])),
        ("a.json", json.dumps(RECORDS, indent=2)),
        ("a.jsonl", ",\n".join(map(json.dumps, RECORDS))),
        ("a.jsonl.txt", "\n".join(map(json.dumps, RECORDS))),
    ],
)
def test_saved_variant_and_its_pack_equal_the_clean_file(task, tmp_path, name, text):
    (tmp_path / name).write_bytes(text.encode())
    task.pack_dataset(tmp_path, tmp_path / "pack")
    paths = tmp_path / name, tmp_path / "pack", write_records(tmp_path / "clean.jsonl", *RECORDS)
    assert len({task.load_dataset(path).compute_fingerprint() for path in paths}) == 1


def test_plain_text_is_trained_whole_without_private_files(task, tmp_path):
    text = ", ".join(map(str, range(100)))
    (tmp_path / "a.md").write_text(text)
    write_records(tmp_path / "b.jsonl", {"text": "More"})
    (tmp_path / ".hidden.txt").write_text("Hidden")
    (tmp_path / "notes.txt").write_text("password: hunter2024!")
    (tmp_path / "wide.txt").write_text("Wide", "utf-16-le")
    (tmp_path / "c.pdf").write_text("Other")
    texts, reasons = read_examples(task, tmp_path)
    assert "".join(target for _, target in texts) == text + "More"
    assert reasons.keys() == {".hidden.txt", "notes.txt", "wide.txt", "c.pdf"}
    with pytest.raises(TaskError, match="no usable example: not valid UTF-8"):
        task.load_dataset(tmp_path / "wide.txt")


@pytest.mark.parametrize(
    ("model_fields", "options"),
    [
        ({}, {}),
        ({"dtype": "bfloat16", "tie_word_embeddings": True}, {}),
        ({"dtype": "bfloat16"}, {"lora_rank": 8}),
        ({"model_type": "gpt2", "template": None}, {"trainable_modules": ["*"]}),
    ],
)
def test_export_generates_the_trained_reply_and_stops(tmp_path, model_fields, options):
    runner, weights, dataset = import_chat(tmp_path, model_fields, **options)
    trained = train_weights(runner, weights, dataset, 50)
    path = export_weights(runner, trained, tmp_path / "export")
    transformers = import_library("transformers")
    tokenizer = transformers.AutoTokenizer.from_pretrained(path)
    inputs = tokenizer.apply_chat_template(
        MESSAGES[:1], add_generation_prompt=True, return_tensors="pt"
    )
    model = transformers.AutoModelForCausalLM.from_pretrained(path)
    assert model.dtype is torch.float32
    example = runner.task.load_dataset(write_records(tmp_path / "a.jsonl", RECORDS[0]))
    expected = example.load_batch(np.arange(1))["tokens"]
    assert model.generate(**inputs, max_new_tokens=20).tolist() == expected.tolist()
    assert predict_text(runner, trained, "Hi") == "Yes"
    assert measure_quality(runner, trained, example, np.arange(1))[1] == {"accuracy": 1}
    loss, metrics = measure_quality(runner, weights, example, np.arange(1))
    assert loss == pytest.approx(runner.compute_mean_loss(weights, example))
    assert metrics["accuracy"] < 1


@pytest.mark.parametrize("prompt", [" ", "x" * 64, "\udc80"])
def test_unusable_prompt_is_refused(task, prompt):
    with pytest.raises(TaskError, match="prompt"):
        task.load_input(prompt)


@pytest.mark.parametrize("model_type", [*packing._PACKABLE_MODEL_TYPES, "gemma2"])
def test_packed_gradients_equal_those_of_transformers(tmp_path, monkeypatch, model_type):
    monkeypatch.setattr(packing, "_MAX_PACKED_TOKEN_COUNT", 200)
    fields = {"model_type": model_type, "sliding_window": 4 if model_type == "gemma2" else None}
    runner, weights, _ = import_chat(tmp_path, fields)
    records = [*RECORDS, *(create_conversation("Hi", "Yes" * count) for count in (2, 9, 30))]
    dataset = runner.task.load_dataset(write_records(tmp_path / "a.jsonl", *records))
    original = import_library("transformers").AutoModelForCausalLM.from_pretrained(
        tmp_path / "model"
    )
    check_gradients(
        runner, weights, dataset, original, lambda batch: {"input_ids": batch["tokens"].long()}
    )


@pytest.mark.parametrize(
    ("model_fields", "options", "is_cached"),
    [
        ({}, {}, True),
        ({"model_type": "gpt2"}, {"lora_rank": 2, "trainable_modules": ["*.2"]}, True),
        ({"model_type": "gemma2", "sliding_window": 4, "final_logit_softcapping": 1.0}, {}, True),
        ({"model_type": "qwen3"}, {}, True),
        ({"model_type": "bloom"}, {}, False),
        ({"tie_word_embeddings": True}, {"trainable_modules": ["lm_head"]}, False),
    ],
)
def test_cached_frozen_layers_give_equal_results(tmp_path, model_fields, options, is_cached):
    runner, weights, dataset = import_chat(tmp_path, model_fields, **options)
    cache, results = runner.task.prefix_cache, []
    for cache.max_bytes in (0, 1 << 20):
        runner.compute_mean_loss(weights, dataset)
        trained = train_weights(runner, weights, dataset, 2)
        results.append(runner.compute_losses(trained, dataset, np.arange(2)))
    assert (cache.byte_count > 0) is is_cached
    np.testing.assert_allclose(*results, rtol=1e-5)


def test_cache_is_bounded_erased_and_specific_to_the_frozen_weights(tmp_path, monkeypatch):
    runner, weights, dataset = import_chat(tmp_path)
    cache, placeholder = runner.task.prefix_cache, runner.create_initial_weights(5)
    expected = runner.compute_mean_loss(placeholder, dataset)
    with monkeypatch.context() as patch:
        patch.delattr("mirelay.tasks.pretrained.prefix_cache.compute_output")
        assert runner.compute_mean_loss(placeholder, dataset) == expected
    cache.max_bytes = cache.byte_count
    cache.clear_entries()
    assert cache.byte_count == 0
    runner.compute_mean_loss(weights, dataset)
    assert runner.compute_mean_loss(placeholder, dataset) == expected
    assert cache.byte_count == cache.max_bytes


def test_template_that_rewrites_messages_is_refused(tmp_path):
    template = TEMPLATE.replace("item.content", "item.content | upper")
    with pytest.raises(TaskError, match="chat template rewrites"):
        import_chat(tmp_path, {"template": template})


def test_incomplete_model_is_refused(tmp_path):
    with pytest.raises(TaskError, match="requires pretrained_model"):
        load_task("chat", {})
    directory = save_chat_model(tmp_path / "model", "gpt2")
    for path in directory.glob("tokenizer*"):
        path.unlink()
    with pytest.raises(TaskError, match="has no tokenizer"):
        import_task("chat", directory, tmp_path)
    tensors = safetensors.torch.load((path := directory / "model.safetensors").read_bytes())
    del tensors["transformer.ln_f.bias"]
    safetensors.torch.save_file(tensors, path)
    with pytest.raises(TaskError, match=r"ln_f\.bias is missing"):
        import_task("chat", directory, tmp_path)


def test_nested_config_cannot_select_a_timm_model():
    config = {"model_type": "gemma3n", "vision_config": {"model_type": "timm_wrapper"}}
    backbone = {"name": "tiny", "library": "transformers", "config": config}
    with pytest.raises(TaskError, match="'timm_wrapper' is unsupported"):
        load_task("chat", {"backbone": backbone}).create_model()


def test_network_cannot_choose_the_names_of_exported_files(tmp_path):
    runner, weights, _ = import_chat(tmp_path)
    files = json.loads((path := tmp_path / "processor.json").read_bytes())
    path.write_text(json.dumps(files | {"../outside.py": "", "inside.py": ""}))
    export_weights(runner, weights, tmp_path / "export")
    assert not list(tmp_path.rglob("*.py"))


def test_packed_rows_have_few_shapes():
    batches = [[torch.arange(5), torch.arange(length)] for length in range(1, 90)]
    rows = [packing.PackedRow(batch).join_sequences(batch) for batch in batches]
    assert {row.shape[1] for row in rows} == {32, 64, 96}
