"""Results that one worker of a test run computes, and the others load."""

import functools
import os
import pickle
from pathlib import Path

from filelock import FileLock

DIRECTORY_VARIABLE = "MIRELAY_TEST_SHARED_DIRECTORY"


def get_shared_path(name):
    return Path(os.environ[DIRECTORY_VARIABLE], name)


def cache_across_workers(function):
    """Decorate a function without arguments. Outside pytest, it is cached in one process."""

    @functools.cache
    def load_result():
        if DIRECTORY_VARIABLE not in os.environ:
            return function()
        path = get_shared_path(f"{function.__name__}.pickle")
        with FileLock(path.with_suffix(".lock")):
            if not path.exists():
                path.write_bytes(pickle.dumps(function()))
            return pickle.loads(path.read_bytes())

    return load_result
