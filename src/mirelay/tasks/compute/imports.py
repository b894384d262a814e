"""Keeps the garbage collector from scanning the objects of large imports (journal/test-time.md)."""

import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def freeze_imports() -> Iterator[None]:
    """Disable collection in the block and, if it imports a module, call `gc.freeze` after it.

    A frozen reference cycle is never freed, so use this only while a process starts.
    """
    module_count = len(sys.modules)
    gc.disable()
    try:
        yield
    finally:
        if len(sys.modules) > module_count:
            gc.freeze()
        gc.enable()
