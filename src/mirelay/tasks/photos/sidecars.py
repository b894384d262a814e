"""Reads which photos the JSON sidecars of a Google Takeout mark as deleted or locked."""

import re
from pathlib import Path, PurePath

import msgspec

from mirelay.tasks.photos.decoding import SkipReason

_MAX_SIDECAR_BYTES = 1 << 20
_MAX_STEM_LENGTH = 46  # Takeout truncates a name to 51 characters, including its extension.

# Equal names are numbered: "a(1).jpg" has the sidecar "a.jpg.supplemental-metadata(1).json".
_NUMBERED_STEM = re.compile(r"(.*?)(\(\d+\))?\Z", re.DOTALL)
_EDIT_SUFFIX = re.compile(r"-[^-\d]+\Z")  # "a-edited.jpg", in any language, has no own sidecar.


class _Sidecar(msgspec.Struct, rename="camel"):
    title: str = ""  # The original file name.
    trashed: bool = False
    in_locked_folder: bool = False


class SidecarExclusions:
    """The sidecars of one directory. Raises `OSError` if it cannot be listed."""

    def __init__(self, directory: Path) -> None:
        self._reasons: dict[tuple[str, str], SkipReason] = {}
        for path in directory.iterdir():
            if path.suffix.lower() != ".json":
                continue
            sidecar = _read_sidecar(path)
            if sidecar.trashed or sidecar.in_locked_folder:
                reason = SkipReason.DELETED if sidecar.trashed else SkipReason.HIDDEN
                name, number = _split_number(path.stem)
                # Takeout replaces some characters of the title in file names.
                for photo_name in (sidecar.title, _remove_metadata_suffix(name)):
                    stem, photo_number = _split_number(PurePath(photo_name).stem + number)
                    self._reasons[stem[:_MAX_STEM_LENGTH], photo_number] = reason

    @property
    def has_marks(self) -> bool:
        return bool(self._reasons)

    def find_exclusion(self, path: Path, uses_earlier_rules: bool = False) -> SkipReason | None:
        stem, number = _split_number(path.stem)
        unedited = _EDIT_SUFFIX.sub("", stem), number
        if not uses_earlier_rules:  # The suffix can also follow the number.
            unedited = _split_number("".join(unedited))
        for candidate, candidate_number in ((stem, number), unedited):
            if reason := self._reasons.get((candidate[:_MAX_STEM_LENGTH], candidate_number)):
                return reason
        return None


def _split_number(stem: str) -> tuple[str, str]:
    name, number = _NUMBERED_STEM.findall(stem)[0]
    return name, number


def _remove_metadata_suffix(name: str) -> str:
    path = PurePath(name)
    return path.stem if ".supplemental-metadata".startswith(path.suffix) else name


def _read_sidecar(path: Path) -> _Sidecar:
    """Another program's JSON file marks nothing."""
    try:
        if not path.is_file() or path.stat().st_size > _MAX_SIDECAR_BYTES:
            return _Sidecar()
        return msgspec.json.decode(path.read_text("utf-8-sig"), type=_Sidecar)
    except (OSError, ValueError, RecursionError):
        return _Sidecar()
