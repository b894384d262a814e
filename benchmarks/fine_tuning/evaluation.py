"""Scores a model directory with plain transformers. It imports nothing of Mirelay."""

import csv
import json
import unicodedata
import wave

import numpy as np
import torch
import transformers
from PIL import Image
from rapidfuzz.distance import Levenshtein
from torch.nn import functional
from torch.nn.utils.rnn import pad_sequence

BATCH_SIZE = 16
IGNORED_LABEL = -100


@torch.inference_mode()
def evaluate_directory(directory, test_path):
    if test_path.is_file():
        return evaluate_chat(directory, test_path)
    is_speech = (test_path / "metadata.csv").exists()
    return (evaluate_speech if is_speech else evaluate_photos)(directory, test_path)


def split_batches(items):
    return (items[start : start + BATCH_SIZE] for start in range(0, len(items), BATCH_SIZE))


def evaluate_photos(directory, test_path):
    model = transformers.AutoModelForImageClassification.from_pretrained(directory)
    processor = transformers.AutoImageProcessor.from_pretrained(directory)
    paths = sorted(test_path.glob("*/*"))
    labels = torch.tensor([model.config.label2id[path.parent.name] for path in paths])
    logits = torch.cat(
        [
            model(**processor([Image.open(path) for path in batch], return_tensors="pt")).logits
            for batch in split_batches(paths)
        ]
    )
    return summarize_scores([score_tokens(logits[:, None], labels[:, None])])


def evaluate_chat(directory, test_path):
    """The loss and the accuracy are those of the last reply's tokens, with its end token."""
    model = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    tokenizer, examples, scores = transformers.AutoTokenizer.from_pretrained(directory), [], []
    for line in test_path.read_text().splitlines():
        *prompt, reply = json.loads(line)["messages"]
        start = tokenizer.apply_chat_template(prompt, add_generation_prompt=True)["input_ids"]
        targets = tokenizer.encode(reply["content"] + tokenizer.eos_token, add_special_tokens=False)
        examples.append((start, targets))
    for batch in split_batches(examples):
        tokens, labels = pad_examples(batch)
        scores.append(score_tokens(model(tokens).logits, labels))
    return summarize_scores(scores)


def evaluate_speech(directory, test_path):
    """The word error rate is over all words, without letter case and punctuation."""
    model = transformers.AutoModelForSpeechSeq2Seq.from_pretrained(directory, dtype=torch.float32)
    processor = transformers.AutoProcessor.from_pretrained(directory)
    tokenizer, scores, edit_count, word_count = processor.tokenizer, [], 0, 0
    if language := getattr(model.generation_config, "language", None):
        tokenizer.set_prefix_tokens(language, "transcribe", predict_timestamps=False)
    rows = list(csv.DictReader((test_path / "metadata.csv").read_text().splitlines()))
    for batch in split_batches(rows):
        recordings = [read_recording(test_path / row["file_name"]) for row in batch]
        features = processor(recordings, sampling_rate=16_000, return_tensors="pt").input_features
        encoded, texts = model.get_encoder()(features), [row["transcription"] for row in batch]
        targets = tokenizer(
            [f" {text}{tokenizer.eos_token}" for text in texts], add_special_tokens=False
        )
        tokens, labels = pad_examples([(tokenizer.prefix_tokens, ids) for ids in targets.input_ids])
        logits = model(encoder_outputs=encoded, decoder_input_ids=tokens).logits
        scores.append(score_tokens(logits, labels))
        generated = model.generate(encoder_outputs=encoded, max_new_tokens=2 * tokens.shape[1])
        outputs = tokenizer.batch_decode(generated, skip_special_tokens=True)
        for expected, actual in zip(
            map(split_words, texts), map(split_words, outputs), strict=True
        ):
            edit_count += Levenshtein.distance(expected, actual)
            word_count += len(expected)
    return summarize_scores(scores) | {"word_error_rate": edit_count / word_count}


def read_recording(path):
    """It must have one channel of 16 bits at 16 kHz."""
    with wave.open(str(path)) as file:
        return np.frombuffer(file.readframes(file.getnframes()), "<i2") / 32_768


def split_words(text):
    text = unicodedata.normalize("NFKC", text).casefold()
    return "".join(item for item in text if unicodedata.category(item)[0] != "P").split()


def pad_examples(examples):
    """Return the inputs and the labels of pairs of prompt tokens and target tokens."""
    tokens = [torch.tensor(start + targets[:-1]) for start, targets in examples]
    labels = [torch.tensor([IGNORED_LABEL] * len(start[1:]) + ids) for start, ids in examples]
    return pad_sequence(tokens, True), pad_sequence(labels, True, IGNORED_LABEL)


def score_tokens(logits, labels):
    """Return each example's mean loss, correct tokens and target tokens."""
    losses = functional.cross_entropy(logits.flatten(0, 1), labels.flatten(), reduction="none")
    counts, hit_counts = (labels != IGNORED_LABEL).sum(1), (logits.argmax(2) == labels).sum(1)
    return torch.stack([losses.view(labels.shape).sum(1) / counts, hit_counts, counts])


def summarize_scores(scores):
    losses, hit_counts, counts = torch.cat(scores, dim=1)
    return {"loss": float(losses.mean()), "accuracy": float(hit_counts.sum() / counts.sum())}
