"""The genesis record, keys and blobs of a simulated network."""

from functools import cache

from blake3 import blake3

from mirelay.protocol.network import (
    Genesis,
    Member,
    Parameters,
    Role,
    TaskSpecification,
)
from mirelay.protocol.signing import PROTOCOL_VERSION, SignedMessage
from mirelay.protocol.types import BlobReference, encode_canonical_json

VALIDATOR_COUNT = 2
PARAMETERS = Parameters(
    turn_duration_ms=300,
    turn_timeout_ms=5000,
    slot_ms=1000,
    lease_ms=1600,
    gate_timeout_ms=2000,
    window_ms=2000,
    max_upload_bytes=1000,
    pipeline_depth=1,
)


def compute_hash(name):
    return blake3(name.encode()).hexdigest()


OPERATOR_KEY = compute_hash("operator")


def create_blob(name, size_bytes=100):
    """A simulated blob has no content: a disk holds its reference."""
    return BlobReference(compute_hash(name), size_bytes)


def create_member(role, index, generation=0):
    url = f"{role}-{index}-{generation}"
    return Member(role, index, generation, compute_hash(url), url, url)


@cache
def create_genesis(replica_count, parameters=PARAMETERS):
    members = [create_member(Role.REPLICA, index) for index in range(replica_count)]
    members += [create_member(Role.VALIDATOR, index) for index in range(VALIDATOR_COUNT)]
    task = TaskSpecification("task", "{}", "{}", compute_hash("secret"), create_blob("public"))
    weights_hash, weights = compute_hash("version 0"), create_blob("weights")
    return Genesis("test", OPERATOR_KEY, tuple(members), parameters, task, weights_hash, weights)


def create_message(signer, content):
    """The signature is a constant, because the HTTP handlers verify it and the core does not."""
    payload = encode_canonical_json(content).decode()
    return SignedMessage(signer, payload, "0" * 128, PROTOCOL_VERSION)
