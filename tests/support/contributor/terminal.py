import os
from contextlib import suppress


def create_full_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, b"x")
    os.set_blocking(write_descriptor, True)
    return read_descriptor, write_descriptor
