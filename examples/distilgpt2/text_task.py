"""Fine-tunes distilgpt2 on a directory of text files. It needs `pip install transformers`."""

import functools
import hashlib
import os
from pathlib import Path

import numpy as np
import torch
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer
from transformers import GPT2Config, GPT2LMHeadModel

from mirelay.tasks.task import TaskError, TrainingRecipe
from mirelay.tasks.text.files import scan_text_files

MODEL_NAME = "distilbert/distilgpt2"
# A commit, so that the hash of this file also pins the vocabulary.
MODEL_REVISION = "2290a62682d06624634c1f46a6ad5be0f47f38aa"


def create_task(sequence_length=32, batch_size=8, learning_rate=5e-5):
    return TextTask(sequence_length, batch_size, learning_rate)


def load_tokenizer():
    """Only the vocabulary is downloaded. The weights come from the network."""
    try:
        path = hf_hub_download(MODEL_NAME, "tokenizer.json", revision=MODEL_REVISION)
    except OSError as error:
        raise TaskError(f"cannot download the tokenizer of {MODEL_NAME}: {error}") from error
    return Tokenizer.from_file(path)


class TextTask:
    def __init__(self, sequence_length, batch_size, learning_rate):
        self._sequence_length = sequence_length
        self._tokenizer = load_tokenizer()
        create_optimizer = functools.partial(torch.optim.AdamW, lr=learning_rate, fused=True)
        self.recipe = TrainingRecipe(create_optimizer, batch_size)

    def create_model(self):
        model = GPT2LMHeadModel(GPT2Config(n_layer=6, use_cache=False))
        # Frozen tensors are never uploaded, and the embeddings are half of the model.
        model.transformer.wte.requires_grad_(False)
        model.transformer.wpe.requires_grad_(False)
        return model

    def load_dataset(self, path: Path):
        """Read one text file, or the .txt files of a tree, without trash and keys."""
        paths = [path]
        if path.is_dir():
            paths = [path / os.fsdecode(file.path) for file in scan_text_files(path).files]
            paths = [item for item in paths if item.suffix.lower() == ".txt"]
        sequences = [self._split_file(item) for item in paths]
        if not any(map(len, sequences)):
            raise TaskError(f"{path} has no .txt file of {self._sequence_length} tokens or more")
        return TextDataset(np.unique(np.concatenate(sequences), axis=0))

    def compute_losses(self, model, batch, generator):
        tokens = batch["tokens"]
        logits = model(tokens[:, :-1]).logits
        losses = torch.nn.functional.cross_entropy(
            logits.flatten(0, 1), tokens[:, 1:].flatten(), reduction="none"
        )
        return losses.view(len(tokens), -1).mean(dim=1)

    def _split_file(self, path):
        try:
            text = path.read_text(encoding="utf-8-sig")
        except (OSError, UnicodeDecodeError) as error:
            raise TaskError(f"cannot read {path} as UTF-8 text: {error}") from error
        tokens = np.array(self._tokenizer.encode(text).ids, np.int64)
        length = self._sequence_length
        return tokens[: len(tokens) // length * length].reshape(-1, length)


class TextDataset:
    def __init__(self, sequences):
        self._sequences = sequences.astype("<i8")

    def __len__(self):
        return len(self._sequences)

    def load_batch(self, indices):
        return {"tokens": torch.from_numpy(self._sequences[indices])}

    def compute_fingerprint(self):
        return hashlib.sha256(self._sequences).hexdigest()

    def get_example_ids(self):
        """Optional: used text stays marked as used when files are added."""
        digests = b"".join(hashlib.sha256(tokens).digest()[:8] for tokens in self._sequences)
        return np.frombuffer(digests, "<u8")
