"""Finds a seed that detects each mutant: `python -m tests.deterministic.first_seeds`.

A change of the rules or of the simulator changes every schedule. With outdated seeds, the tests
search for new ones on each run, which takes minutes.
"""

import json
import multiprocessing

from tests.deterministic.mutants import MUTANTS
from tests.support.deterministic.simulator import FIRST_SEEDS_PATH, find_detecting_seed

if __name__ == "__main__":
    with multiprocessing.Pool(4) as pool:
        seeds = dict(zip(MUTANTS, pool.map(find_detecting_seed, MUTANTS, 1), strict=True))
    FIRST_SEEDS_PATH.write_text(json.dumps(seeds, indent=2) + "\n")
