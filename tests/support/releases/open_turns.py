from pathlib import Path

ARCHIVE_PATH = Path(__file__).parents[2] / "releases/archives/open-turns/1.tar.xz"
