"""Damage to files that a test owns."""


def flip_bit(path):
    """Invert one bit in the middle of the file, in place."""
    with path.open("r+b") as file:
        offset = file.seek(path.stat().st_size // 2)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
