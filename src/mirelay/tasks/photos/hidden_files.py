"""Recognizes the paths that a file manager hides although their names start with no dot."""

import os
import stat
from pathlib import Path

# macOS hides these itself, and the path of any external or temporary file can contain one.
_SYSTEM_DIRECTORIES = (Path("/Volumes"), Path("/private"))


def is_marked_hidden(path: Path) -> bool:
    """Read the attribute of macOS and Windows, and the `.hidden` list of GNOME and KDE."""
    status, list_path = path.lstat(), path.parent / ".hidden"
    is_marked = (
        getattr(status, "st_flags", 0) & stat.UF_HIDDEN
        or getattr(status, "st_file_attributes", 0) & stat.FILE_ATTRIBUTE_HIDDEN
        or (list_path.is_file() and os.fsencode(path.name) in list_path.read_bytes().splitlines())
    )
    # Windows sets the attribute on the root of a drive.
    return bool(is_marked) and path not in _SYSTEM_DIRECTORIES and not os.path.ismount(path)
