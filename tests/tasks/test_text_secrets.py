"""Text with a password, an API token or a recovery phrase is not trained on."""

import pytest

from mirelay.operator.secret_data.secret_check import stage_committed_secret
from mirelay.tasks.registry import load_task
from mirelay.tasks.text.dataset import load_text
from mirelay.tasks.text.secrets import has_secret
from mirelay.validator.secret_data import load_secret_data
from tests.tasks.planted_secrets import compute_unfiltered_hash, create_secrets

SECRETS = {
    f"{category}/{name}": text
    for category, texts in create_secrets(0).items()
    for name, text in texts.items()
    if name != "no label"  # A documented limit.
}


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
@pytest.mark.parametrize("name", SECRETS)
def test_file_with_a_secret_is_skipped(tmp_path, name, encoding):
    (tmp_path / "essay.txt").write_text("a" * 64)
    text = f"{SECRETS[name]}\n" + "Some prose.\n" * 20
    newline = "\n" if encoding == "utf-8" else "\r\n"
    (tmp_path / "notes.txt").write_text(text, encoding, newline=newline)
    assert len(load_text(tmp_path, 64)) == 1
    assert has_secret(SECRETS[name])


@pytest.mark.parametrize(
    "text",
    [
        "The password is stored in a file. Your password is important.",
        "password: string",
        "password = getpass.getpass()",
        "PASSWORD=${DB_PASSWORD_2}",
        "Password: <your password>",
        "api_key = os.environ['WEATHER_API_KEY']",
        "commit 2ed6c3932ed6c3932ed6c3932ed6c3932ed6c393",
        "zero one " * 20,
        "A lone surrogate from JSON: \ud800",
    ],
)
def test_text_about_credentials_is_usable(text):
    assert not has_secret(text)


def test_recovery_phrase_is_recognized_across_chunks():
    assert has_secret("." * ((1 << 20) - 30) + SECRETS["phrases/12 words"])


def test_secret_directory_keeps_the_hash_that_includes_a_password(tmp_path):
    task, source = load_task("next-byte", {}), tmp_path / "secret"
    source.mkdir()
    (source / "essay.txt").write_text("a" * 64)
    (source / "notes.txt").write_text(SECRETS["passwords/note"].ljust(64))
    expected = compute_unfiltered_hash(task, source)
    (source / "wrapped.txt").write_text(f"PRIVATE_KEY=0x{'0a' * 16}\n{'0a' * 16}")
    assert len(task.load_dataset(source)) == 1
    for path in (source, stage_committed_secret(task, source, tmp_path, expected)):
        assert load_secret_data(task, path, expected).compute_fingerprint() == expected


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    "text",
    [
        "Password: sunflowergarden",
        'Password: "sunflowergarden"',
        "Mot de passe\u00a0: tournesoljardin",
        "| Site | Password |\n|:-:|:-:|\n| shop | tulipfield |",
        "Site | Password\n--|--\nshop | tulipfield",
    ],
)
def test_password_is_found_in_any_layout(text, newline):
    """F1136"""
    assert has_secret(f"Notes\n\n{text}\nCall Anna\n".replace("\n", newline))
