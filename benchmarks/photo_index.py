"""Times the first and the second indexing of a photo directory, with an empty cache.

python benchmarks/photo_index.py DIRECTORY [PRESET]
"""

import argparse
import os
import resource
import tempfile
import time
from pathlib import Path

from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PhotoOptions

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
parser.add_argument("preset", nargs="?", default=PhotoOptions().preset)
arguments = parser.parse_args()
with tempfile.TemporaryDirectory() as cache_directory:
    os.environ["XDG_CACHE_HOME"] = cache_directory
    options = PhotoOptions(preset=arguments.preset)
    for name in ("first", "second"):
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        index = update_index(arguments.directory, options)
        print(
            f"{name}: {time.monotonic() - start_time:.1f} s, "
            f"{time.process_time() - start_cpu_time:.1f} CPU s, {len(index.photo_hashes)} photos, "
            f"{len(index.skipped_paths)} skipped, cache {index.cache.get_size_bytes() >> 20} MiB, "
            f"peak memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10} MiB"
        )
