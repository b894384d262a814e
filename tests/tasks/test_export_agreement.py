"""Validators, `model run` and the export, loaded as the manual says, read the same files alike."""

import json
import runpy

import numpy as np
import pytest
import torch
from PIL import ExifTags, Image, ImageOps

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.model_code import generate_model_code
from mirelay.tasks.registry import load_task
from mirelay.tasks.speech.audio import decode_audio
from mirelay.tasks.task import TaskError
from tests.support.known_bugs import expect_failure
from tests.support.tasks.backbones import import_options, load_inputs
from tests.tasks.backbone_models import import_library, load_model, save_model
from tests.tasks.photo_files import create_image
from tests.tasks.sequence_models import (
    BYTE_VOCABULARY,
    TEMPLATE,
    create_conversation,
    export_weights,
    import_task,
    predict_text,
    save_chat_model,
    save_speech_model,
    train_weights,
    write_records,
    write_tone,
)

MISREAD_NAMES = {"wide.png", "erased.png", "drawing.png"}


def write_photo_variants(directory):
    (directory / "red").mkdir(parents=True)
    noise = np.random.default_rng(0).integers(256, size=(211, 301, 3), dtype=np.uint8)
    (exif := Image.Exif())[ExifTags.Base.Orientation] = 6
    mask = ImageOps.expand(Image.new("L", (28, 20), 255), (10, 6))
    (cutout := Image.new("RGBA", mask.size)).paste(create_image(1), mask=mask)
    (erased := create_image(2)).putalpha(mask)
    (drawing := Image.new("RGB", mask.size)).putalpha(mask)
    images = {
        "large.jpg": Image.blend(create_image(3, (301, 211)), Image.fromarray(noise), 0.3),
        "odd_margin.png": create_image(4, (40, 54)),
        "cutout.png": cutout,
        "erased.png": erased,
        "drawing.png": drawing,
        "wide.png": Image.fromarray(np.asarray(create_image(5).convert("L"), np.uint16) * 257),
        "cmyk.jpg": create_image(6).convert("CMYK"),
        "palette.gif": create_image(7),
    }
    for name, image in images.items():
        image.save(directory / "red" / name)
    create_image(8, (91, 60)).save(directory / "red/rotated.jpg", exif=exif)
    return directory


def iterate_examples(task, directory):
    """Yield each file's path and the validators' batch, which `model run` must equal."""
    dataset = task.load_dataset(directory)
    for index, name in enumerate(dataset.file_paths):
        path, batch = directory / name.decode(), dataset.load_batch(np.array([index]))
        assert task.load_input(str(path))["images"].equal(batch["images"])
        yield path, batch


@pytest.mark.parametrize("library", ["transformers", "timm"])
@pytest.mark.parametrize("options", [{}, {"pixel_format": "jpeg"}])
def test_export_has_the_logits_of_the_network_for_each_file(tmp_path, library, options):
    directory = save_model(tmp_path / "model", library, "vit", class_count=3)
    runner, weights, _ = load_inputs(directory, image_size=20, **options)
    model, transform, _ = load_model(export_weights(runner, weights, tmp_path / "out"), library)
    load_photo = import_library("transformers").image_utils.load_image
    if options:
        load_photo = runpy.run_path(str(tmp_path / "out/photo_loader.py"))["load_photo"]
    examples = list(iterate_examples(runner.task, write_photo_variants(tmp_path / "files")))
    assert len(examples) == (9 if options else 9 - len(MISREAD_NAMES))
    for path, batch in examples:
        (expected,) = runner.map_batches(weights, [batch], runner.task.compute_logits)
        output = model(transform(load_photo(str(path)))[None])
        torch.testing.assert_close(getattr(output, "logits", output), expected, atol=1e-5, rtol=0)


@expect_failure("F1832: the library clips 16-bit gray before any processor of the export runs")
def test_export_of_a_jpeg_network_agrees_without_its_loader(tmp_path):
    directory = save_model(tmp_path / "model", "transformers", "vit", class_count=3)
    runner, weights, _ = load_inputs(directory, image_size=20, pixel_format="jpeg")
    _, transform, _ = load_model(export_weights(runner, weights, tmp_path / "out"), "transformers")
    path = str(write_photo_variants(tmp_path / "files") / "red/wide.png")
    expected = runpy.run_path(str(tmp_path / "out/photo_loader.py"))["load_photo"](path)
    actual = import_library("transformers").image_utils.load_image(path)
    torch.testing.assert_close(transform(actual), transform(expected), atol=0.1, rtol=0)


def test_photos_that_the_processor_misreads_are_listed(tmp_path):
    task = load_task(
        "photo-classes", import_options(save_model(tmp_path / "model", "transformers", "vit"))
    )
    index = update_index(write_photo_variants(tmp_path / "files"), task.options)
    assert {item.path.decode(): item.reason for item in index.skipped_paths} == {
        f"red/{name}": SkipReason.PROCESSOR_MISMATCH for name in MISREAD_NAMES
    }
    with pytest.raises(TaskError, match="16-bit gray"):
        task.load_input(str(tmp_path / "files/red/wide.png"))


def test_existing_network_keeps_the_thumbnails_of_a_preset(tmp_path):
    options = import_options(save_model(tmp_path / "model", "transformers", "vit"))
    directory = write_photo_variants(tmp_path / "files")
    new_task = load_task("photo-classes", options)
    del options["pixel_format"]
    preset_options = {"class_names": options["class_names"], "preset": "micro"}
    tasks = [new_task, *(load_task("photo-classes", item) for item in (options, preset_options))]
    new, existing, preset = (task.load_dataset(directory).compute_fingerprint() for task in tasks)
    assert new != existing == preset


def test_generated_code_reads_files_as_a_preset_does(tmp_path):
    options = {"preset": "micro", "class_names": ["red", "blue"]}
    (tmp_path / "photo_model.py").write_text(generate_model_code("photo-classes", options))
    load_photo = runpy.run_path(str(tmp_path / "photo_model.py"))["load_photo"]
    task = load_task("photo-classes", options)
    examples = list(iterate_examples(task, write_photo_variants(tmp_path / "files")))
    assert len(examples) == 9
    for path, batch in examples:
        np.testing.assert_array_equal(load_photo(path), batch["images"][0])


def update_generation_settings(directory, **settings):
    path = directory / "generation_config.json"
    stored = json.loads(path.read_text()) | {"_from_model_config": False}
    path.write_text(json.dumps(stored | settings))


def merge_spaces(directory):
    """Give " Y" and " T" one token each, as real tokenizers do for the start of a word."""
    content = json.loads((path := directory / "tokenizer.json").read_text())
    vocabulary = content["model"]["vocab"]
    for unused, letter in zip("~^", "YT", strict=True):
        vocabulary[f"Ġ{letter}"] = vocabulary.pop(unused)
        content["model"]["merges"].append(["Ġ", letter])
    path.write_text(json.dumps(content))


@pytest.mark.parametrize(
    ("reply_start", "generation_prompt", "has_merges"),
    [
        ("]", "]", False),
        ("] ", "]", True),
        ("] ", "] ", True),
        ("] ", "]", False),
        ("]<think></think>", "]", False),
        ("]", "]<think>", False),
    ],
)
def test_pipeline_and_model_run_give_the_trained_reply(
    tmp_path, reply_start, generation_prompt, has_merges
):
    template = TEMPLATE.replace(
        "]{{ item.content",
        f"{{{{ '{reply_start}' if loop.index is even else ']' }}}}{{{{ item.content",
    ).replace("[assistant]", f"[assistant{generation_prompt}")
    directory = save_chat_model(tmp_path / "model", template=template)
    update_generation_settings(directory, do_sample=True, temperature=9.0, no_repeat_ngram_size=1)
    if has_merges:
        merge_spaces(directory)
    record = create_conversation("Hi", "Yes Yes")
    path = write_records(tmp_path / "training.jsonl", record)
    runner, weights = import_task("chat", directory, path, trainable_modules=["*"])
    weights = train_weights(runner, weights, dataset := runner.task.load_dataset(path), 50)
    batch = dataset.load_batch(np.arange(1))
    trained_prompt = batch["tokens"][~batch["is_target"]].tolist()
    assert runner.task.load_input("Hi")["tokens"].tolist() == [trained_prompt]
    assert predict_text(runner, weights, "Hi") == "Yes Yes"

    export_path = export_weights(runner, weights, tmp_path / "export")
    generate = import_library("transformers").pipeline("text-generation", str(export_path))
    messages, apply_template = record["messages"], generate.tokenizer.apply_chat_template
    assert apply_template(messages[:1], add_generation_prompt=True)["input_ids"] == trained_prompt
    assert generate(messages[:1])[0]["generated_text"][-1]["content"].strip() == "Yes Yes"
    for arguments in ({}, {"add_generation_prompt": True, "enable_thinking": True}):
        assert apply_template(messages[:1], **arguments) == apply_template(
            messages[:1], chat_template=template, **arguments
        )


def test_exported_prompt_has_the_trained_indentation_of_earlier_replies(tmp_path):
    replies = ["    a", "\n\tb\n", "  c\n  d", "  e", " f\ng"]
    replies += [
        "\u3000\u3000h\n\u3000i",
        "\xa0\xa0\xa0\xa0j",
        "\r\n    k",
        "\t\u3000l",
        "\u3000\tm",
    ]
    records = [create_conversation(" Hi", reply, "More", "No") for reply in replies]
    path = write_records(tmp_path / "training.jsonl", *records)
    runner, weights = import_task("chat", save_chat_model(tmp_path / "model"), path)
    export_path = export_weights(runner, weights, tmp_path / "export")
    tokenizer = import_library("transformers").AutoTokenizer.from_pretrained(export_path)
    (reader := runner.task.create_reader()).read_path(path)
    for record, example in zip(records, reader.examples.values(), strict=True):
        prompt = tokenizer.apply_chat_template(record["messages"][:3], add_generation_prompt=True)
        assert example.tokens.tolist()[: len(prompt["input_ids"])] == prompt["input_ids"]


def test_exported_whisper_writes_tokens_that_the_original_suppresses(tmp_path):
    (path := write_tone(tmp_path / "training/a.wav")).with_suffix(".txt").write_text("7:0")
    directory = save_speech_model(tmp_path / "model")
    update_generation_settings(
        directory,
        suppress_tokens=[BYTE_VOCABULARY[":"]],
        begin_suppress_tokens=[BYTE_VOCABULARY["Ġ"], BYTE_VOCABULARY["7"]],
    )
    runner, weights = import_task(
        "speech", directory, path.parent, language="de", trainable_modules=["*.decoder"]
    )
    weights = train_weights(runner, weights, runner.task.load_dataset(path.parent), 80, 0.01)
    transcribe = import_library("transformers").pipeline(
        "automatic-speech-recognition", str(export_weights(runner, weights, tmp_path / "export"))
    )
    assert predict_text(runner, weights, path) == "7:0"
    assert transcribe(decode_audio(path) / np.float32(32768))["text"].strip() == "7:0"
    assert transcribe.model.generation_config.num_beams == 1
