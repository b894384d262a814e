"""Recognizes credentials in text, without network access (journal/bugs/U2-secrets-in-text.md)."""

import functools
import re
import unicodedata

import platformdirs
from kingfisher_sdk import Rules, Scanner
from mnemonic import Mnemonic

from mirelay.tasks.text.key_patterns import has_private_key

_CHUNK_LENGTH, _OVERLAP_LENGTH = 1 << 20, 1 << 14  # They bound the memory of the word list.
_PHRASE_WORD_COUNT = 12
_MIN_DISTINCT_WORD_COUNT = 10

# Kingfisher has rules for providers' token formats, but none for a value that only has a label.
_PASSWORD_LABEL = (
    r"(?:pass(?:wor[dt]|wd|phrase|code)|pwd|pw(?<![a-z]pw)|kennwort|mot de passe|contraseña|senha"
    r"|wachtwoord|lösenord|hasło|şifre|пароль|密码|密碼|パスワード|비밀번호)"
    r"(?: (?:for|to|of)(?: [^\s:]{1,30}){1,3})?"
)
_ASSIGNMENT = r"""["'`* \t]{0,8}(?::|=>?)["'`* \t]{0,16}"""
_VERB = r""" (?:is|was|ist|lautet|est|es|é):? ["'`*]{0,4}"""
# Brackets, a leading `$` or `/`, and `.` before a letter indicate code, a placeholder or a path.
_VALUE = r"""(?![$%/=:])(?:[^\s"'`,;.()<>\[\]{}]|\.(?![a-z_])){6,128}+(?![(<\[{])"""
_LABELLED_CREDENTIAL = re.compile(
    rf"{_PASSWORD_LABEL}(?:"
    rf"(?:{_ASSIGNMENT}|{_VERB})(?=\S{{0,64}}[\d!@#$%&]){_VALUE}"
    # A generated password can contain any symbol.
    r"|\**:[*\s]{1,16}(?=\S{0,64}\d)(?!\$\{|\{\{)\S{8,128}[ \t]*$"
    # Without a digit or a symbol, the value must end its line and not be a type or a placeholder.
    r"""|\** ?:[* \t]{1,16}["'`]?(?!\w{0,16}pass|str|bool|secret|optional|required)"""
    r"""\w{6,64}["'`]?[ \t]*$"""
    r"|s? {0,40}(?:\|.{0,200})?\n[ |:]{0,8}-[-: ]{0,200}\|)"  # The header of a Markdown table.
    rf"|(?:api[ _-]?key|access[ _-]?key|secret[ _-]?key|secret|token)(?:{_ASSIGNMENT}|{_VERB})"
    r"(?=(?:[a-z_+/-]{0,64}\d){2})[a-z\d][a-z\d_+/-]{19}",
    re.MULTILINE,
)
_WORD = re.compile(r"[^\W\d_]+")


def has_secret(text: str) -> bool:
    """Return whether `text` has a password, API token, private key, recovery phrase or voucher."""
    content = text.encode(errors="replace").replace(b"\0", b"")  # ASCII in UTF-16 or UTF-32.
    if any(finding.visible for finding in _load_scanner().scan(content)):
        return True
    for start in range(0, len(text), _CHUNK_LENGTH):
        chunk = text[start : start + _CHUNK_LENGTH + _OVERLAP_LENGTH]
        chunk = _normalize_text(chunk.replace("\0", ""))
        if _LABELLED_CREDENTIAL.search(chunk) or _has_recovery_phrase(chunk):
            return True
    return has_private_key(content)


def _has_recovery_phrase(text: str) -> bool:
    """The checksum is ignored, because a phrase with one wrong word still reveals the wallet."""
    words, (all_words, word_sets) = _WORD.findall(text), _load_recovery_words()
    is_listed = bytes(map(all_words.__contains__, words))
    start = -1
    while (start := is_listed.find(b"\1" * _PHRASE_WORD_COUNT, start + 1)) >= 0:
        phrase = set(words[start : start + _PHRASE_WORD_COUNT])
        if len(phrase) >= _MIN_DISTINCT_WORD_COUNT and any(phrase <= item for item in word_sets):
            return True
    return False


def _normalize_text(text: str) -> str:
    return "\n".join(unicodedata.normalize("NFKC", text).lower().splitlines())


@functools.cache
def _load_recovery_words() -> tuple[set[str], list[set[str]]]:
    """Return all BIP 39 words, and those of each language."""
    word_sets = [
        set(map(_normalize_text, Mnemonic(language).wordlist))
        for language in Mnemonic.list_languages()
    ]
    return set[str]().union(*word_sets), word_sets


@functools.cache
def _load_scanner() -> Scanner:
    """`Scanner` is offline. Kingfisher's `Validator` would send each finding to its provider."""
    return Scanner(Rules(cache_dir=platformdirs.user_cache_path("mirelay") / "secret-rules"))
