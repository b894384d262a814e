"""Keeps a contributor from training under a weaker guarantee than the one that it has shown."""

from mirelay.contributor.state import StateDirectory, StateFile
from mirelay.contributor.terms import TermsError
from mirelay.protocol.network import RecipeRecord

_FILE_NAME = "privacy.json"


class _PrivacyFile(StateFile, frozen=True, kw_only=True):
    epsilon: float | None  # In the latest privacy notice.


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
