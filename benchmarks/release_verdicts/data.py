"""Writes the split datasets and the reduced models that both releases read."""

import ast
import csv
import io
import json
import subprocess
import sysconfig
import wave
from functools import partial
from pathlib import Path

import click
import numpy as np
import torch
import transformers
from msgspec.structs import replace

from mirelay.cli.simulation import load_scenario
from mirelay.simulation.data.class_directories import split_class_directories
from tests.tasks.sequence_models import save_chat_model, save_speech_model

_SET_SIZES = {"training": 1024, "secret": 1024, "test": 1024, "cheaters": 512}
_CHAT_SECRET_SIZE = 1040  # The reader skips a few conversations, and the gate needs 1,024.
_PACKAGE_NAMES = "torch", "numpy", "sympy", "networkx"
_SAMPLE_RATE = 16_000
_WORDS = "zero", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine"
_ACCENTS = "en-us", "en-gb", "en-gb-scotland", "en-029", "de", "es", "fr", "it"
_VOICE_VARIANTS = "m1", "m2", "m3", "m4", "m5", "m6", "m7", "f1", "f2", "f3", "f4", "f5"


def write_photos(source, collection_count, seed, directory):
    scenario = load_scenario(
        Path(__file__).with_name("photos.toml"), source, None, seed, None, None
    )
    settings = replace(scenario.dataset, collection_count=collection_count)
    split_class_directories(settings, seed, directory / "data")


def write_chat(collection_count, seed, directory):
    """A reply is the first line of a docstring. A collection is from neighboring source files."""
    sizes = {"hidden_size": 64, "intermediate_size": 128, "num_hidden_layers": 2}
    save_chat_model(directory / "model", initializer_range=0.15, **sizes)
    generator, records = np.random.default_rng(seed), _read_docstrings()
    order, start, subsets = generator.permutation(len(records)), 0, {}
    for name, size in (_SET_SIZES | {"secret": _CHAT_SECRET_SIZE}).items():
        subsets[name], start = order[start : start + size], start + size
    ends = _draw_sizes(collection_count, generator).cumsum()
    if start + ends[-1] > len(records):
        raise ValueError(f"found {len(records)} docstrings, expected {start + ends[-1]}")
    collections = np.split(np.sort(order[start : start + ends[-1]]), ends[:-1])
    subsets |= {f"collections/{index}": item for index, item in enumerate(collections)}
    (directory / "data/collections").mkdir(parents=True)
    for name, indices in subsets.items():
        lines = (json.dumps(records[index]) + "\n" for index in indices)
        (directory / f"data/{name}.jsonl").write_text("".join(lines))


def write_speech(collection_count, seed, directory):
    """Digits by espeak-ng, with noise. A collection has one voice."""
    _save_whisper(directory / "model")
    generator = np.random.default_rng(seed)
    voices = [f"{accent}+{variant}" for accent in _ACCENTS for variant in _VOICE_VARIANTS]
    subsets = {name: generator.choice(voices, size) for name, size in _SET_SIZES.items()}
    for index, size in enumerate(_draw_sizes(collection_count, generator)):
        subsets[f"collections/{index}"] = [generator.choice(voices)] * size
    for name, subset_voices in subsets.items():
        (subset_directory := directory / "data" / name).mkdir(parents=True)
        rows = [(f"{index}.wav", generator.choice(_WORDS)) for index in range(len(subset_voices))]
        for (file_name, word), voice in zip(rows, subset_voices, strict=True):
            _write_recording(subset_directory / file_name, word, voice, generator)
        with (subset_directory / "metadata.csv").open("w", newline="") as file:
            csv.writer(file).writerows([("file_name", "transcription"), *rows])


def _draw_sizes(count, generator):
    return np.geomspace(104, 400, 1000)[generator.integers(1000, size=count)].astype(int)


def _read_docstrings():
    names, root = {}, Path(sysconfig.get_path("purelib"))
    for path in sorted(path for name in _PACKAGE_NAMES for path in (root / name).rglob("*.py")):
        try:
            nodes = ast.walk(ast.parse(path.read_bytes()))
        except SyntaxError:  # The file is for a later version of Python.
            continue
        for node in nodes:
            if isinstance(node, ast.FunctionDef | ast.ClassDef):
                line = (ast.get_docstring(node) or "").partition("\n")[0]
                if len(line) >= 20 and line.isascii() and line.isprintable():
                    names.setdefault(" ".join(line[:48].split()), node.name[:24])
    return [
        {"messages": [{"role": "user", "content": name}, {"role": "assistant", "content": line}]}
        for line, name in names.items()
    ]


def _save_whisper(directory):
    """The weights are random, and the window has 1 s."""
    save_speech_model(directory)
    config = transformers.WhisperConfig.from_pretrained(directory)
    config.update({"d_model": 64, "decoder_ffn_dim": 128, "decoder_attention_heads": 4})
    config.update({"max_source_positions": 50, "init_std": 0.1})
    torch.manual_seed(0)
    model = transformers.WhisperForConditionalGeneration(config)
    model.proj_out.weight.data[config.pad_token_id].normal_(0, 0.1)  # It also ends a transcript.
    model.generation_config = transformers.GenerationConfig.from_pretrained(directory)
    model.save_pretrained(directory)
    extractor = transformers.WhisperFeatureExtractor(chunk_length=1)
    tokenizer = transformers.WhisperTokenizer.from_pretrained(directory)
    transformers.WhisperProcessor(extractor, tokenizer).save_pretrained(directory)


def _write_recording(path, word, voice, generator):
    speed, pitch = generator.integers(140, 220), generator.integers(20, 80)
    command = ["espeak-ng", "--stdout", "-v", voice, "-s", str(speed), "-p", str(pitch), word]
    output = subprocess.run(command, check=True, capture_output=True).stdout
    with wave.open(io.BytesIO(output)) as file:
        samples, rate = np.frombuffer(file.readframes(len(output)), "<i2"), file.getframerate()
    times = np.arange(int(0.9 * _SAMPLE_RATE)) * rate / _SAMPLE_RATE
    samples = np.interp(times, np.arange(len(samples)), samples, right=0)
    samples += generator.normal(0, generator.uniform(0.05, 0.5) * samples.std(), len(samples))
    with wave.open(str(path), "wb") as file:
        file.setparams((1, 2, _SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes((samples / 2).astype("<i2").tobytes())


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(["photos", "chat", "speech"]))
@click.argument("collection_count", type=int)
@click.argument("seed", type=int)
@click.argument("photo_directory", type=Path)
@click.argument("output_directory", type=Path)
def write_data(kind, collection_count, seed, photo_directory, output_directory):
    writers = {"chat": write_chat, "speech": write_speech}
    writers["photos"] = partial(write_photos, photo_directory)
    writers[kind](collection_count, seed, output_directory)


if __name__ == "__main__":
    write_data()
