"""The payloads that change the configuration in a simulated log."""

from mirelay.consensus.configuration import Configuration

CHANGE_PREFIX = b"change"


def encode_change(action, replica_id, nonce=0):
    return b"%s %s %d %d" % (CHANGE_PREFIX, action.encode(), replica_id, nonce)


def read_configuration(previous, entry):
    if not isinstance(entry.payload, bytes) or not entry.payload.startswith(CHANGE_PREFIX):
        return previous
    _, action, text, _ = entry.payload.split()
    replica_id, voter_ids = int(text), previous.voter_ids
    if action == b"add":
        return Configuration(entry.index, voter_ids, replica_id)
    if action == b"promote":
        return Configuration(entry.index, (*voter_ids, replica_id))
    return Configuration(entry.index, tuple(item for item in voter_ids if item != replica_id))
