"""Divides the .txt files of a directory into the datasets of the example, under data/."""

import os
import random
import sys
from pathlib import Path

from text_task import load_tokenizer

from mirelay.tasks.text.files import scan_text_files

SEQUENCE_LENGTH = 32
# The approximate size of each dataset. An example of 32 tokens has about 100 characters.
CHARACTER_COUNTS = {
    "training/text.txt": 200_000,
    "secret/text.txt": 1_000_000,
    "test/text.txt": 50_000,
    "contributor-1/text.txt": 100_000,
    "contributor-2/text.txt": 100_000,
}

# The task skips a file that contains a private key, so no such paragraph may be copied.
directory = Path(sys.argv[1])
paths = [directory / os.fsdecode(file.path) for file in scan_text_files(directory).files]
texts = [path.read_text(encoding="utf-8-sig") for path in paths if path.suffix == ".txt"]
paragraphs = {item for text in texts for item in text.split("\n\n") if len(item) > 200}
remaining = random.Random(0).sample(sorted(paragraphs), len(paragraphs))
tokenizer, used_sequences = load_tokenizer(), set()
for name, character_count in CHARACTER_COUNTS.items():
    text = ""
    while len(text) < character_count:
        if not remaining:
            sys.exit(f"{sys.argv[1]} has too little text for {name}.")
        line = " ".join(remaining.pop().split()) + "\n"
        # `network init` refuses datasets that share a sequence, and boilerplate recurs.
        tokens = tuple(tokenizer.encode(line).ids)
        starts = range(len(tokens) - SEQUENCE_LENGTH + 1)
        sequences = {tokens[start : start + SEQUENCE_LENGTH] for start in starts}
        if used_sequences.isdisjoint(sequences):
            used_sequences |= sequences
            text += line
    output_path = Path("data", name)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text(text, encoding="utf-8")
