import os

from mirelay.tasks.photos.scanning import scan_directory


def create_files(root, *names):
    for name in names:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).touch()


def scan_paths(root, class_names=()):
    scan = scan_directory(root, class_names)
    paths = {os.fsdecode(file.path) for file in scan.files if not file.path.endswith(b".json")}
    skipped_paths = (item for item in scan.skipped_paths if not item.path.endswith(b".json"))
    return paths, {os.fsdecode(path): reason for path, reason in skipped_paths}
