"""Scores an exported model with transformers alone. It imports nothing of Mirelay."""

import csv
import json
import wave
from pathlib import Path

import click
import numpy as np
import torch
import transformers
from PIL import Image
from rapidfuzz.distance import Levenshtein
from transformers.models.whisper.english_normalizer import BasicTextNormalizer


def score_photos(model_directory, test_path):
    classify = transformers.pipeline("image-classification", model_directory)
    paths = sorted(test_path.glob("*/*"))
    results = classify([Image.open(path).convert("RGB") for path in paths], top_k=1, batch_size=50)
    pairs = zip(results, paths, strict=True)
    return {"accuracy": 100 * np.mean([top["label"] == path.parent.name for (top,), path in pairs])}


def score_chat(model_directory, test_path):
    """Score the last reply of each conversation, with its end token."""
    model = transformers.AutoModelForCausalLM.from_pretrained(model_directory)
    tokenizer, losses, hits = transformers.AutoTokenizer.from_pretrained(model_directory), [], []
    for line in test_path.read_text("utf-8").splitlines():
        messages = json.loads(line)["messages"]
        prompt = tokenizer.apply_chat_template(messages[:-1], add_generation_prompt=True)
        start, tokens = (
            len(prompt["input_ids"]),
            tokenizer.apply_chat_template(messages)["input_ids"],
        )
        length = np.isin(tokens[start:], model.generation_config.eos_token_id).argmax() + 1
        tokens = torch.tensor(tokens[: start + length])
        logits = model(tokens[None, :-1], logits_to_keep=len(tokens) - start).logits[0].float()
        losses.append(float(torch.nn.functional.cross_entropy(logits, tokens[start:])))
        hits.append(float((logits.argmax(1) == tokens[start:]).float().mean()))
    return {"loss": np.mean(losses), "accuracy": 100 * np.mean(hits)}


def score_speech(model_directory, test_path):
    """The recordings are 16-bit mono WAV files at 16 kHz."""
    model = transformers.AutoModelForSpeechSeq2Seq.from_pretrained(model_directory)
    processor, rates = transformers.AutoProcessor.from_pretrained(model_directory), []
    for row in csv.DictReader((test_path / "metadata.csv").read_text("utf-8").splitlines()):
        with wave.open(str(test_path / row["file_name"])) as file:
            samples = np.frombuffer(file.readframes(file.getnframes()), "<i2") / (1 << 15)
        inputs = processor(samples, sampling_rate=16_000, return_tensors="pt")
        text = processor.decode(
            model.generate(**inputs, max_new_tokens=12)[0], skip_special_tokens=True
        )
        expected, actual = (
            BasicTextNormalizer()(item).split() for item in (row["transcription"], text)
        )
        rates.append(Levenshtein.distance(expected, actual) / len(expected))
    return {"word_error_rate": 100 * np.mean(rates)}


_SCORERS = {"photos": score_photos, "chat": score_chat, "speech": score_speech}


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(_SCORERS))
@click.argument("model_directory", type=click.Path(exists=True))
@click.argument("test_path", type=click.Path(exists=True, path_type=Path))
def print_score(kind, model_directory, test_path):
    with torch.no_grad():
        click.echo(json.dumps(_SCORERS[kind](model_directory, test_path)))


if __name__ == "__main__":
    print_score()
