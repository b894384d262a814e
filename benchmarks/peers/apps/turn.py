"""Connects a peer's application to the benchmark's trainers and files. It needs only NumPy."""

import os
import pickle
import time
from multiprocessing.connection import Client
from pathlib import Path

DIRECTORY = Path(os.environ["BENCHMARK_DIRECTORY"])
SITE_COUNT = int(os.environ["SITE_COUNT"])


def load_initial_tensors():
    return pickle.loads((DIRECTORY / "initial.pickle").read_bytes())


def train_collection(tensors, collection_index, trainer_index):
    """Return the trained tensors and the number of examples."""
    with Client(str(DIRECTORY / f"trainer-{trainer_index}")) as connection:
        connection.send((tensors, collection_index))
        return connection.recv()


def count_versions():
    return len(list(DIRECTORY.glob("version-*")))


def save_version(tensors):
    path = DIRECTORY / "partial.pickle"
    path.write_bytes(pickle.dumps((time.monotonic(), tensors)))
    path.rename(DIRECTORY / f"version-{count_versions()}")
