"""Private names, patterns and confirmations decide which of a contributor's paths are read."""

import os
import unicodedata

import pytest

from mirelay.tasks.data.selection import DataSelection
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.photos.scanning import scan_directory

PRIVATE_PATHS = [
    f"{name}/1.jpg"
    for name in (
        *("Documents/passport", "WhatsApp", "Screenshots", "phone/Media/WhatsApp Images"),
        *("Telegram Desktop", "Signal", "SCANS", "My Documents", "Taxes_2024", "MedicalRecords"),
        *("Bank 2023", "Bildschirmfotos", "Captures d\u2019écran", "Скриншоты", "微信图片"),
        *("스크린샷", "パスポート写真", unicodedata.normalize("NFD", "Führerschein"), "IDs"),
        *("Private stuff", "My private pics", "personal_files", "mydocuments"),
    )
] + [
    *("Screen Shot 2020-01-01.png", "IMG-20240101-WA0001.jpg", "signal-2024-01-01-120000.jpg"),
    *("trip/maria_passport2.jpg", "scan0001.jpg", "drivers-license.jpg", "passwords.txt"),
    *("mypassport.jpg", "mariapassport.jpg", "myreceipt1.jpg"),
]
ORDINARY_PATHS = [
    *("Scandinavia/1.jpg", "Taxi/1.jpg", "Bank Holiday/1.jpg", "Signal Hill/1.jpg"),
    *("Private beach/1.jpg", "Mystery/1.jpg"),
    *("DCIM/Camera/IMG_1.jpg", "essays/tax-policy.md", "document1.txt", "id_7.jpg", "chat.jsonl"),
]


def create_files(root, paths):
    for path in paths:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).touch()


def list_selected_paths(root, include=(), exclude=(), class_names=()):
    with DataSelection(
        include_patterns=frozenset(map(os.fsencode, include)),
        exclude_patterns=frozenset(map(os.fsencode, exclude)),
    ).activate():
        return {os.fsdecode(file.path) for file in scan_directory(root, class_names).files}


def test_private_names_are_skipped_for_contributors_only(tmp_path):
    create_files(tmp_path, PRIVATE_PATHS + ORDINARY_PATHS)
    scan = scan_directory(tmp_path, (), is_contributed=True)
    assert {os.fsdecode(file.path) for file in scan.files} == set(ORDINARY_PATHS)
    assert {item.reason for item in scan.skipped_paths} == {SkipReason.PRIVATE_NAME}
    assert not scan_directory(tmp_path, ()).skipped_paths


def test_explicit_name_selects_only_its_own_term(tmp_path):
    expected = "Screenshots/Screenshot_1.png"
    create_files(tmp_path, [expected, "Screenshots/passport.png", "Scans/1.png", "1.png"])
    assert list_selected_paths(tmp_path, ["screenshots"]) == {expected}
    assert list_selected_paths(tmp_path, ["*", "Screenshots"]) == {expected, "1.png"}
    assert list_selected_paths(tmp_path, ["S*"]) == set()
    assert list_selected_paths(tmp_path, ["Screenshots"], ["*.png"]) == set()
    assert list_selected_paths(tmp_path / "Screenshots") == {"Screenshot_1.png"}


def test_operator_cannot_select_a_private_directory_with_a_class_name(tmp_path):
    create_files(tmp_path, ["receipts/1.jpg", "class-receipts/receipt_2.jpg"])
    paths = list_selected_paths(tmp_path, class_names=["receipts"])
    assert paths == {"class-receipts/receipt_2.jpg"}


@pytest.mark.parametrize(
    "pattern", ["Kids [1]", "KIDS*", "2020/kids [1]", "./2020/Kids [1]", "**/kids*", "2020/*/*.jpg"]
)
def test_exclusion_covers_subdirectories_and_links(tmp_path, pattern):
    create_files(tmp_path, ["data/2020/Kids [1]/a/1.jpg", "data/2020/2.jpg", "Scans/3.jpg"])
    (tmp_path / "data/link.jpg").symlink_to("2020/Kids [1]/a/1.jpg")
    (tmp_path / "data/outside.jpg").symlink_to("../Scans/3.jpg")
    assert list_selected_paths(tmp_path / "data", exclude=[pattern, ".*"]) == {"2020/2.jpg"}
