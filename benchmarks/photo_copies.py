"""Lists the photos of a directory that match each other, and counts recognized copies.

python benchmarks/photo_copies.py DIRECTORY
"""

import argparse
import tempfile
import time
from pathlib import Path

from PIL import Image

from mirelay.tasks.photos.decoding import create_thumbnail, decode_thumbnail
from mirelay.tasks.photos.similarity import compute_signature, find_originals

ENCODINGS = [
    (256, "JPEG", 30),
    (128, "WEBP", 75),
    (32, "JPEG", 85),
    (24, "JPEG", 85),
    (32, "JPEG", 50),
]


def load_signature(path):
    return compute_signature(decode_thumbnail(create_thumbnail(path, 32)))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
paths = sorted(parser.parse_args().directory.rglob("*.jpg"))
signatures = list(map(load_signature, paths))
start_time = time.process_time()
originals = find_originals(signatures)
print(f"{len(paths)} photos searched in {time.process_time() - start_time:.1f} CPU s")
for index, original in enumerate(originals):
    if index != original:
        print("match", paths[original], paths[index])
with tempfile.TemporaryDirectory() as directory:
    copy_path, indices = Path(directory) / "copy", range(0, len(paths), 100)
    for side, image_format, quality in ENCODINGS:
        match_count = 0
        for index in indices:
            with Image.open(paths[index]) as image:
                copy = image.resize((side, side), Image.Resampling.LANCZOS)
            copy.save(copy_path, image_format, quality=quality)
            match_count += find_originals([signatures[index], load_signature(copy_path)]) == [0, 0]
        print(f"{side} pixels, {image_format} {quality}: {match_count} of {len(indices)}")
