"""Seeded mutators. MIRELAY_FUZZ_SCALE multiplies the iterations; MIRELAY_FUZZ_SEED varies them."""

import copy
import json
import os
import random

_SCALE = int(os.environ.get("MIRELAY_FUZZ_SCALE", "1"))
_SEED = int(os.environ.get("MIRELAY_FUZZ_SEED", "0"))

FRAGMENTS = [
    *(b"", b"\0", b"\xff", b"\xed\xa0\x80", b"\xef\xbb\xbf", b"\r\n", b" ", b'"', b"\\", b"%"),
    *(b"\\ud800", b"\\u0000", b"%ff", b"%00", b"-", b"-1", b"1e999", b"nan", b"null", b"~", b"="),
    *(b"[", b"]", b"{", b"}", b":", b"//", b"[" * 3000, b'{"a":' * 3000, b"\x91" * 3000),
    *(b"9" * 20, b"9" * 5000, b"\xff" * 8, b"\xdd\xff\xff\xff\xff", "\u0663".encode()),
]
VALUES = [
    *(None, True, False, 0, 1, 2, 3, -1, 100, 2**53 - 1, 2**53, 2**63, 2**64, -(2**63), 10**400),
    *(0.5, 1e308, "", "a", "\0", "\ud800", "\x1b[2J\r\n", "x" * 2000, "0" * 64, "~nobody-0/a"),
    *([], [[]], [None], {}, {"type": "signed"}),
]


def iterate_generators(count):
    """Yield one generator per iteration, so that a failure can be reproduced alone."""
    for index in range(count * _SCALE):
        yield random.Random(f"{_SEED}:{index}")


def mutate_bytes(generator, data):
    data = bytearray(data)
    for _ in range(generator.choice((1, 1, 2, 4))):
        start = generator.randrange(len(data) + 1)
        stop = start + generator.choice((0, 0, 1, 1, 4, 32))
        source = generator.randrange(len(data) + 1)
        data[start:stop] = generator.choice(
            [
                generator.choice(FRAGMENTS),
                generator.choice(FRAGMENTS),
                generator.randbytes(stop - start),
                bytes(byte ^ (1 << generator.randrange(8)) for byte in data[start:stop]),
                data[source : source + 16],
            ]
        )
    return bytes(data)


def mutate_document(generator, document):
    """Replace or delete one value, which reaches the checks that follow the syntax."""
    document = copy.deepcopy(document)
    slots = list(_iterate_slots(document))
    container, key = generator.choice(slots)
    other_container, other_key = generator.choice(slots)
    if generator.random() < 0.1:
        del container[key]
    elif generator.random() < 0.2:
        container[key] = copy.deepcopy(other_container[other_key])
    else:
        container[key] = copy.deepcopy(generator.choice(VALUES))
    return document


def mutate_json(generator, data):
    if generator.random() < 0.4:
        return mutate_bytes(generator, data)
    return json.dumps(mutate_document(generator, json.loads(data))).encode()


def _iterate_slots(value):
    if isinstance(value, dict | list):
        for key in value if isinstance(value, dict) else range(len(value)):
            yield value, key
            yield from _iterate_slots(value[key])
