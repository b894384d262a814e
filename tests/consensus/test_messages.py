import random

import msgspec
import pytest

from mirelay.consensus.errors import InvalidMessageError
from mirelay.consensus.messages import (
    MAX_BATCH_BYTES,
    MAX_BATCH_ENTRIES,
    MAX_MESSAGE_BYTES,
    AppendRequest,
    Entry,
    Rejoin,
    decode_message,
    encode_message,
)
from tests.support.consensus.messages import HEADER, LARGE, MESSAGES, NONCE_VECTOR


def encode_append(entries):
    return b"\x01" + msgspec.msgpack.encode(
        ["AppendRequest", *HEADER, NONCE_VECTOR, 0, 4, 6, 3, entries]
    )


@pytest.mark.parametrize("message", MESSAGES)
def test_message_round_trip(message):
    assert decode_message(encode_message(message)) == message


@pytest.mark.parametrize("payload_count", [1, MAX_BATCH_ENTRIES])
def test_largest_batch_fits_in_a_message(payload_count):
    payloads = [bytes(MAX_BATCH_BYTES // payload_count)] * payload_count
    payloads += [Rejoin(4, LARGE)] * (MAX_BATCH_ENTRIES - payload_count)
    entries = tuple(Entry(index, LARGE, data) for index, data in enumerate(payloads, 2**63 + 1))
    message = AppendRequest(0, 1, LARGE, LARGE, (LARGE,) * 5, LARGE, 2**63, LARGE, LARGE, entries)
    assert decode_message(encode_message(message)) == message


@pytest.mark.parametrize(
    ("data", "expected_text"),
    [
        (b"", "0 bytes"),
        (bytes(MAX_MESSAGE_BYTES + 1), "bytes, expected"),
        (b"\x02\x90", "version 2"),
        (b"\x01" + msgspec.msgpack.encode(["TermNotice", 0, 1, -1, 5]), ">= 0"),
        (b"\x01\x96" + encode_message(MESSAGES[4])[2:] + b"\x91" * 100_000, "malformed"),
        (encode_append([[6, 6, b""]]), "expected index 5"),
        (encode_append([[5, 8, b""]]), "term 8"),
    ],
    ids=["empty", "oversized", "version", "negative", "nested", "gap", "future_term"],
)
def test_invalid_message_names_the_cause(data, expected_text):
    with pytest.raises(InvalidMessageError, match=expected_text):
        decode_message(data)


def test_mutated_message_is_valid_or_refused():
    generator = random.Random(0)
    refusal_count = 0
    for _ in range(10_000):
        data = bytearray(encode_message(generator.choice(MESSAGES)))
        data[generator.randrange(len(data))] = generator.randrange(256)
        try:
            message = decode_message(bytes(data))
        except InvalidMessageError:
            refusal_count += 1
        else:
            assert decode_message(encode_message(message)) == message
    assert 0 < refusal_count < 10_000
