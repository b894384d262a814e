"""After `key restore` in a new directory, nothing runs until the old machine's records are there.

The key backup has none of them, because it would be outdated after the next turn or exclusion.
"""

from collections.abc import Sequence

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.selections import list_missing_decision_files
from mirelay.contributor.state import StateDirectory, StateError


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


async def needs_complete_record(directory: StateDirectory, client: NetworkClient) -> bool:
    """Under `epsilon`, an example that the record lacks would spend its budget again."""
    if directory.new_data_marker_path.exists():
        return False
    return (await client.get_recipe(None)).epsilon is not None


async def require_moved_examples(
    directory: StateDirectory, client: NetworkClient, turn_ids: Sequence[int]
) -> None:
    """The record is current if it has the latest submission among the account's `turn_ids`."""
    for turn_id in reversed(turn_ids):
        if (submission := (await client.get_turn(turn_id)).submission) is None:
            continue
        if UsedExamples(directory).has_submission(submission.weights_hash):
            return
        raise StateError(
            f"This account has submitted turn {turn_id} on another machine or from a later state "
            "of this directory, and its examples are not recorded here. "
            + _describe_remedy(directory)
        )


def _describe_remedy(directory: StateDirectory) -> str:
    """Another machine's files would overwrite the only record of this one's turns."""
    if not directory.used_examples_path.exists():
        return describe_required_records(directory)
    return (
        f"If {directory.path} is an outdated copy, update it from the current one. If both have "
        "taken turns of their own, copy nothing: remove from DATA what the other may have used, "
        "and run `mirelay key restore FILE --new-data`."
    )
