"""Keeps a contributor from training under a weaker guarantee than the one that it has shown."""

from collections.abc import Sequence

from mirelay.client.network_client import NetworkClient
from mirelay.contributor.state import StateDirectory, StateFile
from mirelay.contributor.terms import TermsError
from mirelay.protocol.network import RecipeRecord

_FILE_NAME = "privacy.json"


class _PrivacyFile(StateFile, frozen=True, kw_only=True):
    epsilon: float | None  # In the latest privacy notice.
    is_inferred: bool = False  # From a turn, so this directory has shown no notice.


async def infer_shown_guarantee(
    directory: StateDirectory, client: NetworkClient, turn_ids: Sequence[int]
) -> None:
    """Without a record, as on a new machine or after 0.4.0, the latest submission's recipe counts.

    A later turn may have been withdrawn because of its recipe.
    """
    if not turn_ids or directory.read_file(_FILE_NAME, _PrivacyFile) is not None:
        return
    for turn_id in reversed(turn_ids):
        if (turn := await client.get_turn(turn_id)).submission is not None:
            break
    record = await client.get_recipe(turn.recipe_revision)
    directory.write_file(_FILE_NAME, _PrivacyFile(epsilon=record.epsilon, is_inferred=True))


def require_shown_guarantee(directory: StateDirectory, record: RecipeRecord) -> None:
    """Raise `TermsError` if `record` has a higher epsilon than the latest notice, or none."""
    shown, epsilon = directory.read_file(_FILE_NAME, _PrivacyFile), record.epsilon
    if shown and shown.epsilon is not None and (epsilon is None or epsilon > shown.epsilon):
        change = "removed epsilon" if epsilon is None else f"raised epsilon to {epsilon:g}"
        raise TermsError(
            f"The operator has {change}, and you saw epsilon {shown.epsilon:g}. A turn now reveals "
            "more about your examples. To agree, run `mirelay contribute` or `mirelay service "
            "install` with --accept-weaker-privacy. A queue ticket keeps its position."
        )


def is_notice_current(directory: StateDirectory, record: RecipeRecord) -> bool:
    return directory.read_file(_FILE_NAME, _PrivacyFile) == _PrivacyFile(epsilon=record.epsilon)


def record_notice(directory: StateDirectory, record: RecipeRecord) -> None:
    directory.write_file(_FILE_NAME, _PrivacyFile(epsilon=record.epsilon))
