"""What an accepted turn reveals. journal/bug-U33-understated-leakage.md has the measurements."""

from mirelay.tasks.registry import TEXT_TASK_NAME

_PHOTO_RESULT = "over half of the photos that a classifier was trained on"
_TEXT_RESULT = "3 of 4 passages that a text model was trained on"
_MEMBERSHIP_RESULTS = {
    "photo-classes": _PHOTO_RESULT,
    "masked-photos": _PHOTO_RESULT,
    TEXT_TASK_NAME: _TEXT_RESULT,
}
_CLASS_DISCLOSURE = "reveals your mix of classes, such as which one you have most of."
_TEXT_DISCLOSURE = (
    "A model can repeat text that it was trained on, and anyone can test a guess at a name or a "
    "number in it. A phrase that occurred once was picked out of 100 guesses in 8 of 8 tests."
)
_OTHER_DISCLOSURES = {
    "photo-classes": [f"A turn {_CLASS_DISCLOSURE}"],
    "masked-photos": [],
    TEXT_TASK_NAME: [_TEXT_DISCLOSURE],
}


def list_privacy_notices(task_name: str) -> list[str]:
    """A task without its own entries gets the notices of every kind of data."""
    result = _MEMBERSHIP_RESULTS.get(task_name, f"{_PHOTO_RESULT}, and {_TEXT_RESULT}")
    return [
        "An accepted turn's change to the model is public for ever, under your account id.",
        "Anyone who has a copy of one of your examples can often tell whether you trained on it. "
        f"The strongest attack that we know recognized {result}. It wrongly flagged only 1 in 100 "
        "others.",
        *_OTHER_DISCLOSURES.get(
            task_name, [f"With labelled data, a turn {_CLASS_DISCLOSURE}", _TEXT_DISCLOSURE]
        ),
        "These figures come from offline prototypes with other models. This network can reveal "
        "more, so use no data that must stay secret.",
    ]
