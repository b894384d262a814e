"""Recognizes trash, private albums and programs' own directories (journal/photo-exclusions.md)."""

import fnmatch
import os
import re
from pathlib import Path

from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.options import normalize_class_name

# Comma-separated shell patterns for a whole directory name. The first matching reason applies.
_DIRECTORY_PATTERNS = {
    SkipReason.DELETED: (
        # Operating systems, network storage and synchronization tools.
        "$RECYCLE.BIN, RECYCLER, Recycled, Recycle Bin, RecycleBin, .Trash*, .dtrash, .recycle,"
        "Network Trash Folder, lost+found, FOUND.[0-9][0-9][0-9], LOST.DIR, #recycle, @Recycle,"
        "@sharebin, trashbox, files_trashbin, Deleted, Deleted Items, Deleted Photos,"
        # Exports name the trash in the language of the account.
        "Trash, Bin, Papierkorb, Corbeille, Papelera, Paperera, Cestino, Lixeira, Lixo, Prullenbak,"
        "Prullenmand, Papperskorg, Papperskorgen, Papirkurv, Roskakori, Kosz, Koš, Kôš, Kuka,"
        "Coș de gunoi, Çöp Kutusu, Κάδος, Корзина, Кошик, Sampah, Thùng rác, ゴミ箱, ごみ箱,"
        "휴지통, 回收站, 垃圾桶, ถังขยะ, ट्रैश, المهملات, אשפה,"
        "Recently Deleted, Zuletzt gelöscht, Supprimés récemment, Eliminado, Eliminati di recente,"
        "Apagados, Recent verwijderd, Недавно удаленные, 最近削除した項目, 最近删除, 最近刪除"
    ),
    SkipReason.LIBRARY: (
        "*.photoslibrary, *.photolibrary, *.migratedphotolibrary, *.aplibrary, *.migratedaplibrary,"
        "iPhoto Library, Photo Booth Library, PhotoData, *.lrlibrary, *.cocatalog,"
        "*.imovielibrary, *.fcpbundle"
    ),
    SkipReason.VERSION_HISTORY: (
        "#snapshot, @Recently-Snapshot, ~snapshot, .snapshot, .snapshots, .zfs, .stversions, .sync,"
        "files_versions, FileHistory, System Volume Information, Backups.backupdb,"
        "????-??-??-??????.backup, timeshift, .picasaoriginals"
    ),
    SkipReason.PROGRAM_DATA: (
        "@eaDir, @__thumb, .@__thumb, __MACOSX, .thumbnails, Thumbnails, Thumbs, Previews, Cache,"
        "Caches, iPod Photo Cache, *.lrdata, *.lrcat-data, CaptureOne, *.noindex, *.app, AppData,"
        "appdata_*, Application Support"
    ),
    SkipReason.HIDDEN: (
        ".*, Hidden, Ausgeblendet, Locked Folder, Gesperrter Ordner, Dossier verrouillé,"
        "Carpeta bloqueada, Carpeta privada, Cartella bloccata, Pasta trancada, Secure Folder,"
        "Personal Vault"
    ),
}
_DIRECTORY_EXPRESSIONS = {
    reason: re.compile(
        "|".join(fnmatch.translate(normalize_class_name(item)) for item in patterns.split(","))
    )
    for reason, patterns in _DIRECTORY_PATTERNS.items()
}
# By the names of the parent and of the directory, where the latter alone is too common.
_PROGRAM_DATA_PATHS = {
    ("android", "data"),
    ("library", "containers"),
    ("library", "group containers"),
    ("library", "mail"),
    ("library", "messages"),
}
_MARKER_FILES = {"CACHEDIR.TAG": SkipReason.PROGRAM_DATA, ".nomedia": SkipReason.HIDDEN}


def find_exclusion(directory: Path) -> SkipReason | None:
    """Return why `directory` must not be entered."""
    name = normalize_class_name(directory.name)
    for reason, expression in _DIRECTORY_EXPRESSIONS.items():
        if expression.match(name):
            return reason
    if (normalize_class_name(directory.parent.name), name) in _PROGRAM_DATA_PATHS:
        return SkipReason.PROGRAM_DATA
    for marker_name, reason in _MARKER_FILES.items():
        if os.path.lexists(directory / marker_name):
            return reason
    return None
