"""The number of threads with which a process trains or evaluates."""

import os

import torch

# Batches are too small for more, and idle threads spin: on a busy 32-core machine, a practice turn
# of the tiny task took 410 CPU seconds with 32 threads, and 8 with one.
MAX_DEFAULT_THREAD_COUNT = 8


def limit_default_threads() -> None:
    """Cap the default of torch, which is one thread per available core."""
    if "OMP_NUM_THREADS" not in os.environ:
        torch.set_num_threads(min(torch.get_num_threads(), MAX_DEFAULT_THREAD_COUNT))
