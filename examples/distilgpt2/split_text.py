"""Divides the .txt files of a directory into the datasets of the example, under data/."""

import random
import sys
from pathlib import Path

# The approximate size of each dataset. An example of 32 tokens has about 100 characters.
CHARACTER_COUNTS = {
    "training/text.txt": 200_000,
    "secret/text.txt": 1_000_000,
    "test/text.txt": 50_000,
    "contributor-1/text.txt": 100_000,
    "contributor-2/text.txt": 100_000,
}

paths = sorted(Path(sys.argv[1]).rglob("*.txt"))
texts = [path.read_text(encoding="utf-8-sig") for path in paths]
paragraphs = {item for text in texts for item in text.split("\n\n") if len(item) > 200}
remaining = random.Random(0).sample(sorted(paragraphs), len(paragraphs))
for name, character_count in CHARACTER_COUNTS.items():
    text = ""
    while len(text) < character_count:
        if not remaining:
            sys.exit(f"{sys.argv[1]} has too little text for {name}.")
        text += " ".join(remaining.pop().split()) + "\n"
    output_path = Path("data", name)
    output_path.parent.mkdir(parents=True, exist_ok=True)
    output_path.write_text(text, encoding="utf-8")
