"""What an accepted turn reveals. docs/privacy.md has the measurements."""

import json

from mirelay.tasks.registry import TEXT_TASK_NAME

_CLASS_DISCLOSURE = "reveals your mix of classes, such as which one you have most of."
_TEXT_DISCLOSURE = (
    "A model can repeat text that it was trained on, and anyone can test a guess at a name or a "
    "number in it."
)
# The share of a turn that the strongest attack recognized, and the further notices.
_DISCLOSURES = {
    "photo-classes": ("all photos", [f"A turn {_CLASS_DISCLOSURE}"]),
    "masked-photos": ("about 1 of 14 photos", []),
    "chat": ("all conversations", [_TEXT_DISCLOSURE]),
    "speech": ("about 1 of 3 recordings", [_TEXT_DISCLOSURE]),
    TEXT_TASK_NAME: ("over 8 of 10 passages", [_TEXT_DISCLOSURE]),
}
_CUSTOM_DISCLOSURES = (
    "all examples",
    [f"With labelled data, a turn {_CLASS_DISCLOSURE}", _TEXT_DISCLOSURE],
)


def list_privacy_notices(task_name: str, recipe_json: str | None = None) -> list[str]:
    """A custom task gets the notices of every kind of data."""
    share, other_notices = _DISCLOSURES.get(task_name, _CUSTOM_DISCLOSURES)
    notices = [
        "An accepted turn's change to the model is public for ever, under your account id.",
        "Anyone who has a copy of one of your examples can often tell whether you trained on it. "
        f"Our strongest attack recognized {share} of a turn, and wrongly flagged only 1 in 100 "
        "others.",
        *other_notices,
        "That test used other data, and perhaps another model. This network can reveal more, so "
        "use no data that must stay secret.",
    ]
    if epsilon := json.loads(recipe_json or "{}").get("epsilon"):
        notices.append(
            f"Unlike that test, this network now adds noise (epsilon {epsilon:g}), which limits "
            "what a turn reveals about any one example. If the operator weakens that, this "
            "machine stops until you agree."
        )
    return notices
