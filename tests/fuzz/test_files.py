"""Mutated tokens and files raise only their documented error, or decode to usable values."""

import base64
import contextlib
import json
import struct

import msgspec
import pytest

from mirelay.consensus.errors import InvalidMessageError
from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, decode_message, encode_message
from mirelay.operator.configuration.specification import ReplicaSpecification
from mirelay.operator.genesis.directories import write_network
from mirelay.protocol import tokens
from mirelay.protocol.config_files import ConfigError, load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig, ValidatorConfig
from mirelay.storage.keys import KeyFileError, load_key, save_key
from mirelay.weights.snapshot import SnapshotError, load_weights, save_weights
from tests.fuzz.mutation import (
    VALUES,
    iterate_generators,
    mutate_bytes,
    mutate_document,
    mutate_json,
)
from tests.ledger.driver import HOLDER, LedgerDriver
from tests.support.consensus.messages import MESSAGES
from tests.support.models import create_specification, create_stub_model

INVITE = tokens.Invite("0" * 64, "PEM", ("https://127.0.0.1:1",))


@pytest.mark.parametrize(
    ("value", "encode", "decode"),
    [
        (INVITE, tokens.encode_invite, tokens.decode_invite),
        (LedgerDriver().create_voucher(5), tokens.encode_voucher, tokens.decode_voucher),
    ],
    ids=["invite", "voucher"],
)
def test_mutated_token_is_refused_or_round_trips(value, encode, decode):
    token = encode(value)
    prefix = token[: token.index(":") + 1]
    for generator in iterate_generators(1000):
        content = base64.urlsafe_b64encode(mutate_json(generator, msgspec.json.encode(value)))
        altered_text = mutate_bytes(generator, token.encode()).decode(errors="surrogateescape")
        for text in (prefix + content.decode(), altered_text):
            with contextlib.suppress(tokens.TokenError):
                decoded = decode(text)
                assert decode(encode(decoded)) == decoded


def test_deeply_nested_voucher_is_refused():
    content = base64.urlsafe_b64encode(b'{"type":' + b"[" * 5000).decode()
    with pytest.raises(tokens.TokenError):
        tokens.decode_voucher(f"mirelay-voucher-1:{content}")


def test_mutated_key_file_is_refused_or_has_the_same_key(tmp_path):
    path = tmp_path / "key.json"
    save_key(HOLDER, path)
    data = path.read_bytes()
    for generator in iterate_generators(1000):
        path.write_bytes(mutate_json(generator, data))
        with contextlib.suppress(KeyFileError):
            assert load_key(path).seed == HOLDER.seed


@pytest.mark.parametrize(
    ("role", "config_type"), [(Role.REPLICA, ReplicaConfig), (Role.VALIDATOR, ValidatorConfig)]
)
def test_mutated_config_is_refused_or_usable(tmp_path, role, config_type):
    specification = create_specification(tmp_path, (ReplicaSpecification(port=1, internal_port=2),))
    layout = write_network(specification, create_stub_model(), tmp_path / "network")
    path = layout.get_config_path(role, 0)
    data = path.read_bytes()
    for generator in iterate_generators(1000):
        lines = data.splitlines()
        index = generator.randrange(len(lines))
        value = json.dumps(generator.choice(VALUES)).encode()
        lines[index] = lines[index].partition(b"=")[0] + b"= " + value
        path.write_bytes(generator.choice([mutate_bytes(generator, data), b"\n".join(lines)]))
        try:
            config = load_config(path, config_type)
        except ConfigError:
            continue
        assert "\0" not in str(config.data_directory)
        if role is Role.REPLICA:
            assert max(config.port, config.internal_port) < 2**16
            assert config.index < len(config.replicas)


def test_mutated_consensus_message_is_refused_or_round_trips():
    for generator in iterate_generators(3000):
        data = encode_message(generator.choice(MESSAGES))
        with contextlib.suppress(OverflowError, UnicodeError):  # Not every value has an encoding.
            document = mutate_document(generator, msgspec.msgpack.decode(data[1:]))
            data = generator.choice([data, data[:1] + msgspec.msgpack.encode(document)])
        with contextlib.suppress(InvalidMessageError):
            message = decode_message(generator.choice([data, mutate_bytes(generator, data)]))
            assert decode_message(encode_message(message)) == message


def test_mutated_snapshot_is_refused_or_allocates_no_more_than_its_size(tmp_path):
    path = tmp_path / "weights.safetensors"
    save_weights(create_stub_model().weights, path)
    data = path.read_bytes()
    header_end = 8 + struct.unpack_from("<Q", data)[0]
    for generator in iterate_generators(1000):
        document = json.loads(data[8:header_end])
        metadata = document["__metadata__"]
        manifest = mutate_json(generator, metadata["mirelay.manifest"].encode())
        metadata["mirelay.manifest"] = manifest.decode(errors="replace")
        header = generator.choice(
            [json.dumps(document).encode(), mutate_json(generator, data[8:header_end])]
        )
        path.write_bytes(struct.pack("<Q", len(header)) + header + data[header_end:])
        with contextlib.suppress(SnapshotError):
            weights = load_weights(path)
            assert sum(tensor.nbytes for tensor in weights.get_tensors().values()) < len(data)


def test_mutated_log_opens_as_a_prefix_and_reports_any_loss(tmp_path):
    entries = [Entry(index, 1, bytes([index]) * 300) for index in range(1, 25)]
    with contextlib.closing(SqliteLogStore(tmp_path / "original.sqlite")) as store:
        store.write(LogWrite(HardState(term=1), tuple(entries)))
    data = (tmp_path / "original.sqlite").read_bytes()
    for generator in iterate_generators(100):
        # Most damage is aimed at the start or the end of a page, where SQLite keeps its structure.
        start = 4096 * generator.randrange(len(data) // 4096) + generator.choice((0, 0, 3840, 3968))
        damage = mutate_bytes(generator, data[start : start + 128])[:128].ljust(128, b"\0")
        path = tmp_path / "log.sqlite"
        path.write_bytes(data[:start] + damage + data[start + 128 :])
        with contextlib.closing(SqliteLogStore(path)) as store:
            last_index = store.get_last_index()
            assert store.get_entries(1, last_index + 1, len(data)) == entries[:last_index]
            assert store.was_damaged or last_index == len(entries)
        for stale_path in tmp_path.glob("log.sqlite*"):
            stale_path.unlink()
