"""After `key restore` in a new directory, nothing runs until the old machine's records are there.

The key backup has none of them, because it would be outdated after the next turn or exclusion.
A directory that has returned from a backup is refused too.
"""

from collections.abc import Sequence

import msgspec

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.selections import list_missing_decision_files
from mirelay.contributor.state import Device, StateDirectory, StateError
from mirelay.protocol.entries import GENESIS_INDEX, LedgerEntry
from mirelay.protocol.records import Turn
from mirelay.protocol.signing import SignedMessage

_MAX_FOREIGN_SUBMISSION_COUNT = 32  # Each costs a search of the ledger at each start.


def describe_required_records(directory: StateDirectory) -> str:
    return (
        f"Copy the old machine's current {directory.used_examples_path.name}, "
        f"{directory.signatures_path.name}, selection-*.json and review-*.json to "
        f"{directory.path}. If a file is lost or never existed, remove from DATA what it may have "
        "listed, and run `mirelay key restore FILE --new-data`."
    )


def require_moved_decisions(directory: StateDirectory) -> None:
    """Call this before any decision is stored, so that each file of decisions is a copied one."""
    if directory.restore_marker_path.exists() and (names := list_missing_decision_files(directory)):
        raise StateError(
            "This account was restored from a key backup, which has no exclusions, and "
            f"{', '.join(names)} is missing. {describe_required_records(directory)}"
        )


async def require_current_record(
    device: Device,
    client: NetworkClient,
    turn_ids: Sequence[int],
    *,
    allows_other_machines: bool = False,
) -> None:
    """The record is current if it has the latest submission among the account's `turn_ids`.

    It may lack that of another machine, which has other data, except after `key restore` and under
    `epsilon`, where an example would spend its budget again. `allows_other_machines` drops both
    exceptions. The comparison then continues with the submission before it.
    """
    directory = device.directory
    is_restored = directory.restore_marker_path.exists()
    has_new_data = directory.new_data_marker_path.exists()
    foreign_hashes: list[str] = []
    for turn_id in reversed(turn_ids):
        if (submission := (turn := await client.get_turn(turn_id)).submission) is None:
            continue
        if UsedExamples(directory).has_submission(submission.weights_hash):
            device.recorded_weights_hash = submission.weights_hash
            break
        if not allows_other_machines and (
            is_restored
            or (not has_new_data and (await client.get_recipe(None)).epsilon is not None)
        ):
            origin = "on another machine or from a later state of this directory"
        elif (
            submission.weights_hash in device.foreign_weights_hashes
            or len(foreign_hashes) == _MAX_FOREIGN_SUBMISSION_COUNT
        ):
            break
        elif device.is_own_nonce(await _fetch_nonce(client, turn, submission.time_ms)):
            origin = "from a later state or a copy of this directory"
        else:
            foreign_hashes.append(submission.weights_hash)
            continue
        raise StateError(
            f"This account has submitted turn {turn_id} {origin}, and its examples are not "
            f"recorded here. {_describe_remedy(directory)}"
        )
    device.foreign_weights_hashes.update(foreign_hashes)  # Later calls stop at the first of them.


def require_retained_submission(device: Device) -> None:
    """Detect, without a request, a record that was replaced since `require_current_record`."""
    directory, weights_hash = device.directory, device.recorded_weights_hash
    if weights_hash is not None and not UsedExamples(directory).has_submission(weights_hash):
        raise StateError(
            f"{directory.used_examples_path} was replaced or deleted during this run, and the "
            f"examples of an earlier turn are not recorded here. {_describe_remedy(directory)}"
        )


async def _fetch_nonce(client: NetworkClient, turn: Turn, time_ms: int) -> str:
    """Bisect the ledger for the submission of `turn` at `time_ms`. No route names its entry."""
    first_index, last_index = GENESIS_INDEX, client.index
    upper_index = last_index
    while first_index < upper_index:
        middle_index = (first_index + upper_index) // 2
        if (await _fetch_entry(client, middle_index)).time_ms < time_ms:
            first_index = middle_index + 1
        else:
            upper_index = middle_index
    for index in range(first_index, last_index + 1):
        if (entry := await _fetch_entry(client, index)).time_ms > time_ms:
            break
        for command in entry.commands:
            if isinstance(command, SignedMessage) and command.signer == turn.account_id:
                fields = msgspec.json.decode(command.payload)  # It may be of retired rules.
                if (fields.get("type"), fields.get("turn_id")) == ("submit_turn", turn.turn_id):
                    return str(fields.get("nonce"))
    return ""


async def _fetch_entry(client: NetworkClient, index: int) -> LedgerEntry:
    while not (entries := await client.get_ledger(index, 1)):
        await client.get_network(min_index=index)  # Waits if the replica lags.
    return entries[0]


def _describe_remedy(directory: StateDirectory) -> str:
    """Another machine's files would overwrite the only record of this one's turns."""
    if not directory.used_examples_path.exists():
        return describe_required_records(directory)
    return (
        f"If {directory.path} is an outdated copy, update it from the current one. If both have "
        "taken turns of their own, copy nothing: remove from DATA what the other may have used, "
        "and run `mirelay key restore FILE --new-data`."
    )
