import random
import re
import string
import textwrap
from types import SimpleNamespace

import numpy as np
import torch

from mirelay.contributor import trainer as trainer_module
from mirelay.contributor.trainer import Trainer
from mirelay.tasks.data.example_ids import list_example_ids
from mirelay.tasks.text.formats import use_text_format


def create_text(seed, paragraph_count=60, word_count=40):
    generator = random.Random(seed)

    def draw_word():
        return "".join(generator.choices(string.ascii_lowercase, k=7))

    paragraphs = (" ".join(draw_word() for _ in range(word_count)) for _ in range(paragraph_count))
    return "\n\n".join(paragraphs)


TEXT = create_text(0)
EDITS = {
    "line at the top": lambda text: f"Updated today.\n\n{text}",
    "word in the middle": lambda text: f"{text[:5000]} 1 {text[5000:]}",
    "deleted start": lambda text: text[37:],
    "wrapped": lambda text: "\n\n".join(textwrap.fill(item, 30) for item in text.split("\n\n")),
    "indented": lambda text: textwrap.indent(text, "> "),
    "reordered": lambda text: "\n\n".join(reversed(text.split("\n\n"))),
}


class Contribution:
    """The part of a contributor that selects unused examples."""

    def __init__(self, name, task, directory, monkeypatch):
        monkeypatch.setattr(trainer_module, "load_pinned_task", lambda *_: task)
        monkeypatch.setattr(trainer_module, "ModelRunner", lambda task: SimpleNamespace(task=task))
        monkeypatch.setattr(trainer_module, "get_min_example_count", lambda task: 0)
        self.task, self.specification = task, SimpleNamespace(name=name, options_json="{}")
        self.data, self.signatures_path = directory / "data", directory / "signatures"
        self.data.mkdir()
        self.used_ids = np.zeros(0, np.uint64)

    def select_examples(self):
        trainer = Trainer(self.specification, None, self.data)
        copied_ids = trainer.pack_copied_ids(self.used_ids, self.used_ids[:0], self.signatures_path)
        trainer.select_examples(self.used_ids, np.frombuffer(copied_ids, "<u8"))
        return trainer.dataset, trainer.indices

    def use_examples(self, count=None):
        dataset, indices = self.select_examples()
        self.used_ids = np.append(self.used_ids, list_example_ids(dataset)[indices[:count]])
        return self.read_words(dataset, indices[:count])

    def use_examples_as_release(self, text_format):
        """Releases stored no signatures of text."""
        with use_text_format(text_format):
            self.used_ids = list_example_ids(self.task.load_dataset(self.data))

    def count_unused(self):
        return len(self.select_examples()[1])

    def read_words(self, dataset, indices):
        batches = (dataset.load_batch(np.array([index])) for index in indices)
        if self.specification.name == "chat":
            texts = [self.task._tokenizer.decode(item["tokens"][0].tolist()) for item in batches]
        else:
            texts = [
                item.get("sequences", torch.zeros(0)).numpy().tobytes().decode() for item in batches
            ]
        return set(re.findall(r"\b[a-z]{7}\b", " ".join(texts)))
