"""The spellings of personal data that `TextFormat.PROSE` added."""

import itertools
import re

from mirelay.tasks.text.escapes import decode_escapes

_DASHES = re.compile("[\u2010-\u2015\u2212\u30fc\u2500~\u301c]")
_EMAIL = re.compile(r"[\w*`'\"](?:@| @ | ?[\[(]at[\])] ?)[\w-]{1,63}(?:\.[\w-]+)*\.[^\W\d_]{2}")
_IBAN = re.compile(r"(?<![a-z\d])[a-z]{2}[0-9]{2}(?:[ -]{0,2}[a-z0-9]){11,30}")
_MIN_IBAN_LENGTH = 15
_PHONE_LABEL = (
    r"(?:\b(?:(?:tele|cell)?phone|tel|t[eé]l[eé]fono?|téléphone|telefone|mobile?|handy|cell|fax"
    r"|whatsapp|sms|dial|(?:call|ring|text|reach) (?:me|us|him|her|them)"
    r"|(?:my|your|his|her|our|their) number)\b|电话|電話|手机|手機|전화|телефон)"
)
_OTHER_PATTERNS = re.compile(
    # Some regions have numbers of 4 digits, so only a label or a country code identifies one.
    rf"{_PHONE_LABEL}[^\d.!?;]{{0,16}}\.? ?(?!(?:19|20)\d\d\b(?![ .-]\d))"
    rf"\d(?:[ ./()-]{{0,3}}\d){{3}}"
    r"|\b(?:call|ring) \d(?:[ .-]?\d){4}"
    r"|(?<![\w)\]])\+[1-9](?!\d{0,2}(?:\.\d+(?![\d ./-])(?<!\d{8})|,))(?:[ ./()+-]{0,3}\d){6}"
    r"|\+[1-9]\d{0,2}(?:[ ,+]{1,2}\d{2,}){1,4}(?<=\d{4})"
    r"|\b(?![a-f]+\d)[a-z]{1,16}\d{9,19}\b"  # After a word, but not in a hexadecimal hash.
    r"|[零〇一二三四五六七八九幺](?:[ -]?[零〇一二三四五六七八九幺]){7}"
)
_YEAR, _DAY = r"(?:1\d|20)\d\d", r"[0-3]?\d"
_OCTET = r"(?:25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)"
_OTHER_NUMBER = re.compile(
    rf"(?<!\d[./-])(?<!\d)(?:{_YEAR}( ?[./-] ?){_DAY}\1{_DAY}|{_DAY}( ?[./-] ?){_DAY}\2{_YEAR}"
    rf"|(?<!\d [/-] )(?<!\d[/-] ){_YEAR} ?[-/] ?{_YEAR}(?![ /-]{{1,3}}\d)"
    rf"|(?!0\d)(?:\d+|\d\d?\.\d\d?)\.\d+|{_OCTET}(?:\.{_OCTET}){{3}}"
    r"|[1-9]\d{0,2}(?:,\d{3})+|\d\d?(?::\d\d){1,2})(?![.,/-]?\d)"
)
_DIGIT_GROUPS = re.compile(r"(?<![\da-z])\d+(?:[ .,/()_·•・、|+-]{1,4}\d+)*+")
_GROUP = re.compile(r"\d+")
_LIST_SEPARATOR = re.compile(r"[,、|+]")
# The lengths of the groups of North American and Chinese numbers, and of cards.
_LIST_SHAPES = {(3, 3, 4), (1, 3, 3, 4), (3, 4, 4), (4, 4, 4, 4), (4, 6, 5)}
_SHORT_SHAPES = {(3, 4), (2, 2, 2), (3, 2, 2), (2, 5)}
_MIN_DIGIT_COUNT, _MIN_SPELLED_DIGIT_COUNT = 8, 10


def has_spelled_personal_data(text: str) -> bool:
    text = _DASHES.sub("-", " ".join(decode_escapes(text).lower().split()))
    text = re.sub(r"(?<=\d)(?:\*\*|`)|(?:\*\*|`)(?=\d)", " ", text)  # Markdown's emphasis.
    if _EMAIL.search(text) or _OTHER_PATTERNS.search(text):
        return True
    if any(_starts_with_iban(match[0]) for match in _IBAN.finditer(text)):
        return True
    return any(map(_is_personal_number, _DIGIT_GROUPS.finditer(_OTHER_NUMBER.sub(";", text))))


def _starts_with_iban(text: str) -> bool:
    """Words can follow it, so the checksum of ISO 13616 is tested at the end of each group."""
    for prefix in itertools.accumulate(re.split("[ -]+", text)):
        digits = "".join(str(int(character, 36)) for character in prefix[4:] + prefix[:4])
        is_numeric = 2 * sum(map(str.isdigit, prefix)) > len(prefix)
        if len(prefix) >= _MIN_IBAN_LENGTH and is_numeric and int(digits) % 97 == 1:
            return True
    return False


def _is_personal_number(match: re.Match[str]) -> bool:
    groups, following = _GROUP.findall(match[0]), match.string[match.end() : match.end() + 2]
    shape, digits = tuple(map(len, groups)), "".join(groups)
    if following == " =" or (following[:1].isascii() and following[:1].isalpha()):
        return False  # A calculation, a unit or a hash.
    is_ascending = all(
        (len(first), first) < (len(second), second) for first, second in itertools.pairwise(groups)
    )
    if 2 * shape.count(1) > len(shape):  # Spelled digit by digit.
        brackets = match.string[match.start() - 1 : match.start()] + following[:1]
        is_array = brackets in ("[]", "{}") and "," in match[0]
        is_counting = is_ascending or set(digits) <= {"0", "1"}
        return len(digits) >= _MIN_SPELLED_DIGIT_COUNT and not (is_array or is_counting)
    has_trunk_prefix = groups[0].startswith("0") and shape[0] > 1
    if _LIST_SEPARATOR.search(match[0]):
        if {shape[:3], shape[:4]} & _LIST_SHAPES or (
            has_trunk_prefix and len(digits) >= _MIN_DIGIT_COUNT
        ):
            return True
        parts = _LIST_SEPARATOR.split(match[0])
        return any(any(map(_is_personal_number, _DIGIT_GROUPS.finditer(item))) for item in parts)
    if len(digits) >= _MIN_DIGIT_COUNT:
        return True
    is_range = all(group.endswith("0") for group in groups)
    is_date = shape == (2, 2, 2) and " " not in match[0]
    return shape in _SHORT_SHAPES and not (is_range or is_date)
