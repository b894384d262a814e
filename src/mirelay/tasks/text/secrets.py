"""Recognizes credentials in text, without network access (journal/bugs/U2-secrets-in-text.md)."""

import functools
import re
import unicodedata

import platformdirs
from kingfisher_sdk import Rules, Scanner
from mnemonic import Mnemonic

from mirelay.tasks.text.escapes import decode_escapes
from mirelay.tasks.text.formats import TextFormat, get_format_scope, is_format_at_least
from mirelay.tasks.text.key_patterns import has_format2_secret, has_format3_secret, has_private_key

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

# The remaining patterns belong to `TextFormat.PROSE`.
# Words that describe a password, or stand for one, instead of being one.
_DESCRIPTION = (
    r"(?!(?:\w{0,16}(?:pass|pwd|secret)\w*|\w+(?:ed|ing|[ai]ble|ive|ly|ary|ory|ent|ant|al|ous)"
    r"|(?:in)?(?:correct|valid|secure)|(?:un)?(?:known|safe|set)|strong(?:er)?|unique|simple"
    r"|complex|private|hidden|chosen|forgotten|stolen|written|longer|shorter|enough|always|either"
    r"|public|broken|weaker|common|similar|unclear|obsolete"
    r"|random|string|boolean|default|number|falsch|richtig|ungültig|incorrecta)\b)"
)
_NO_IDENTIFIER = (
    r"(?!\d{1,3}-[a-z]|\d+-b(?:it|yte)|sha\d|md5|utf|base64|b64|argon2|pbkdf|pass\w*\d\b[,)])"
)
_FUNCTION_WORD = r"(?:the|an?|to|of|for|is|be|if|or|in|that|this|your|must|should|not|with|use)\b"
_CJK_LETTER = r"[\u3040-\u30ff\u4e00-\u9fff\uac00-\ud7a3]"
_COPULA = r"(?: ?[:\u2013\u2014]| -| (?:это|был|будет|теперь|такой|är|var|to|jest|era)(?= |:))"
# A letter and a digit, or six digits.
_MIXED_VALUE = (
    rf"{_NO_IDENTIFIER}(?:(?=[\w!@#$%&*-]{{0,64}}[a-z\u0430-\u044f])"
    r"(?=[a-z\u0430-\u044f!@#$%&*_-]{0,64}\d)[a-z\u0430-\u044f\d][a-z\u0430-\u044f\d!@#$%&*_-]{5}"
    r"|\d{6})"
)
_OPENING = r"""["'`*“«„]{0,4}"""
_PROSE_CREDENTIAL = re.compile(
    rf"{_PASSWORD_LABEL}(?:"
    # A passphrase: in quotes, or the rest of its line or sentence.
    rf"""(?:["'`* \t]{{0,8}}[:=]| is| was)[* \t]{{0,8}}["'`“„«「] ?{_DESCRIPTION}"""
    r"""\w[\w !@#$%&*-]{5,128}["'`”“»」]"""
    rf"|\** ?:[* \t]{{1,16}}(?!str\b|bool\b)"
    rf"(?:(?!{_FUNCTION_WORD})\w{{1,24}}[ -]){{2,11}}\w+[.!]?[* \t]*$"
    rf"|(?<=phrase) (?:is|was):? {_DESCRIPTION}(?:(?!{_FUNCTION_WORD})\w{{3,24}} ){{3}}"
    # One word of letters, before the end of a line or a clause.
    rf"|(?:\** ?[:=][*\s]{{0,16}}|{_VERB}){_DESCRIPTION}(?<![=:])"
    rf"[^\W\d_]{{6,64}}\**(?:[.,;!?)。、](?!\S)|[ \t]*$)"
    rf"|={_DESCRIPTION}[^\W\d_]{{6,64}}(?:&|[ \t]*$)"
    # Without `:` or `=`, the value needs both a letter and a digit, or six digits.
    rf"|(?:{_ASSIGNMENT}|{_VERB})(?=[a-z]{{0,64}}\d){_NO_IDENTIFIER}[a-z\d][a-z\d!@#$%&*]{{5}}"
    r"""|(?:\**(?: [-\u2013\u2014>]{1,2} |[ \t]{1,8}|\n| (?:is|was) (?:now|still|just) )"""
    r"""|[是为為は:])[ "'`*“「]{0,4}"""
    rf"(?:(?=[!-~]{{0,64}}[a-z])(?=[a-z!@#$%&*_-]{{0,64}}\d){_NO_IDENTIFIER}"
    r"[a-z\d][a-z\d!@#$%&*_-]{5,128}+(?![(<\[{=/]|\.\w)|\d{6}))"
    rf"|://[^\s:/@]{{0,64}}:{_DESCRIPTION}[^\s/@$<{{\[*%][^\s/@]{{5,128}}@\w"
    r"|\blogin \S{1,64}\s{1,16}password \S{4}"  # A netrc file.
    # These scripts delimit a value. Up to 6 of their characters are the verb and its particles.
    rf"|(?:密码|密碼|口令|パスワード|暗証番号|비밀번호|비번|패스워드){_CJK_LETTER}{{0,6}}"
    rf"""[:=、,"'`*“「『 ]{{0,4}}(?:(?<=[是为為は는은:= 「“])[a-z\d][!-~]{{5}}"""
    rf"|{_MIXED_VALUE})"
    rf"|(?:{_PASSWORD_LABEL}|şifrem|lösenordet)(?: (?:от|для|к|на|do)(?: [^\s:]{{1,30}}){{1,3}})?"
    rf"""(?:['\u2019]s|{_COPULA}{{1,3}})[ "'`*“«„]{{0,4}}{_MIXED_VALUE}"""
    rf"|şifrem {_MIXED_VALUE}"
    # The header of a table in CSV or TSV, with a row after it.
    rf"""|^(?=[\w "-]{{1,40}}([,;\t])(?! ))(?:[\w "-]{{1,40}}\1){{0,16}}"""
    rf'"?(?:login_)?{_PASSWORD_LABEL}s?"?'
    r"""(?:\1[\w "-]{1,40}){0,16}\n.{0,400}\1"""
    rf"|\b(?:key|bearer)(?:{_ASSIGNMENT}|{_VERB}| )"
    rf"(?=(?:[a-z]{{0,64}}\d){{2}})(?=\d*[a-z])[a-z\d]{{24}}"
    rf"|(?:api[ _-]?key|secret|token|密钥|令牌)(?:{_ASSIGNMENT}|{_VERB}|[ 是为])\W{{0,4}}"
    r"(?=(?:[a-z]{0,64}\d){2})(?=\d*[a-z])[a-z\d]{20}",
    re.MULTILINE,
)
# ASCII, Latin, Greek or Cyrillic, without the delimiters of strings and tags.
_VALUE_CHARACTER = r"[!#-&(-;=?-_a-~\u00a1-\u00aa\u00c0-\u052f€]"
# A letter and a digit among at least 6 characters, or six digits. It is no call or attribute.
_SYMBOL_VALUE = (
    r"(?:(?=[!-~\u00a1-\u052f€]{0,64}[a-z\u00df-\u052f])"
    rf"(?=[^\s<>]{{0,64}}\d){_NO_IDENTIFIER}"
    r"(?!\w*[(\[][^)\] ]*[)\]](?!\w)|\$[{(]|\{\{|[a-z_]+\.[a-z_]+[.(\[])"
    rf"{_VALUE_CHARACTER}{{6,128}}|\d{{6}})"
)
# A ticket or a run. Elsewhere in a line, its first word can be the end of a user name or an SSID.
_OTHER_PASS = re.compile(
    r"^[ *>-]{0,8}(?i:(?:(?:the|an?|my|your) )?"
    r"(?:boarding|bus|rail|train|travel|transit|ski|lift|day|season|weekend|parking|mountain|press"
    r"|first|second|third|1st|2nd|3rd|final|last|next|each|per|forward|backward|render|tests) pass)"
    r"(?=[* ]{0,3}[:=][* ]{0,3}[A-Z\d]+[.,]?(?!\S))",
    re.MULTILINE,
)
_ANY_LABEL = re.compile(f"{_PASSWORD_LABEL}|pass")
_QUOTED_LINE_BREAK = re.compile(r"\n[> \t]*")
_CONTEXT_LENGTH = 256
_DELIMITER_TAG = r"(?:</(?:t[dh]|dt|key|h[1-6])>|<br ?/?>)"
# Quotes, emphasis, closing brackets, tags, a code fence, a list item, a string's type or a field
# `value`. A tag that also matched `_DELIMITER` would double a search's time at each repetition.
_MARKUP = (
    r"""(?:(?:```|~~~)[a-z]{1,16} |~~~|[ "'`*_)\]“”«»„]|<!\[cdata\[|&nbsp;|\[/?[biu]\]|[-•] """
    rf"|(?!{_DELIMITER_TAG})</?[a-z][^<>]{{0,80}}>"
    r"""|\boptional\[|&?\b(?:str|string|value|none|null)\b|(?:\b[bru]|@)(?=["'])"""
    r"|(?<= )\d\.(?= )|\[\d{0,4}(?=\]))"
)
_DELIMITER = rf"""(?:[:=|>→]|->|<-|(?<=["']), ?(?=["'])|\((?=["'])|{_DELIMITER_TAG})"""
# In a table, `pass` before a duration or a date is the result of a test.
_SHORT_LABEL = (
    r"(?<![a-z])(?:db|sql|mysql|ftp|smtp|ssh|mail|wifi|user|admin|root)?pass"
    r"(?! ?(?:\||</td> ?<td>) ?(?:[\d.]+[mnuμ]s|\d{4}-\d\d-\d\d(?:t[\d:.z+-]+)?)[ |<])"
)
# Between a label and its value in any layout: markup with at least one delimiter.
_SEPARATOR = rf"{_MARKUP}{{0,12}}{_DELIMITER}(?:{_DELIMITER}|{_MARKUP}){{0,16}}"
# It encloses one word, which is no placeholder such as `<your-password-1>` and no argument.
_OPENING_BRACKET = (
    r"(?<=[ :=])[(<\[](?![\w-]{0,16}(?:pass|pwd|your))(?=[^\s<>(\[]{6}[^\s<>]{0,122}[)>\]])"
)
# Any whitespace separates the words, because a line can be wrapped anywhere.
_WRAPPED_CREDENTIAL = re.compile(
    rf"(?:{_PASSWORD_LABEL}(?: ?[(\[][^()\[\]]{{1,40}}[)\]]"
    r"| ?\d{1,2}(?!\d| ?== ?[\w.]{0,24}password))?"  # A comparison of two variables has no value.
    r"(?: (?:for|to|of|on|at|i use|we use|für|för|pour|para|voor)(?: [^\s:]{1,30}){0,4}?)?"
    rf"(?:{_SEPARATOR}| (?:(?:is|was|ist|lautet|est|es|é|will be|has been)"
    r"(?: (?:now|still|just|(?:set|reset|changed) to))?|as|to):? )"
    rf"|{_SHORT_LABEL}{_SEPARATOR}|# (?:[\w-]{{1,20}} ){{0,3}}{_PASSWORD_LABEL} "
    rf"|/ ?{_PASSWORD_LABEL}\**:\** [^\s/]{{1,64}} / )"  # After a user name.
    rf"(?:{_OPENING}|{_OPENING_BRACKET}){_SYMBOL_VALUE}"
    r"|<[\w:-]{0,24}(?:password|passwd|passphrase|pwd)>"
    rf" ?{_DESCRIPTION}[\w!@#][^\s<]{{5,128}} ?</"
    rf"""|(?<![^ "'`*“«„]){_SYMBOL_VALUE}["'`”»]? (?:is|was|as) (?:my|our|the|your|his|her|their)"""
    rf"(?: \w{{1,20}}){{0,2}} {_PASSWORD_LABEL}(?! ?[\w-])"
)
# After `mysql -p`, a space precedes the name of a database.
_COMMAND_CREDENTIAL = re.compile(
    r"\b(?:(?:mysql|mariadb)[\w-]{0,12}(?:\.exe)?(?: \S{1,80}){0,12}? -p"
    r"|(?:sshpass|mongo(?:sh|dump|restore)?|(?:docker|podman) login)"
    r"(?: \S{1,80}){0,12}?(?<!mkdir) -p ?)"
    rf"""["']?(?![\d.:]{{1,32}}:\d|\$){_SYMBOL_VALUE}"""
)
_LONG_TAG = re.compile(r"<([a-z]\w{0,15}) [^<>]{60,}+>")
_UNDERLINE = re.compile(r"(?<= )(?:-{3,}+|={3,}+)(?= )")
# Kingfisher's rules are for source code, and require whitespace or a quotation mark around a token.
# A token can itself contain `.`, `:` or base64's symbols, so each pattern delimits it differently.
_TOKEN_PATTERNS = tuple(
    re.compile(rf"[A-Za-z\d](?:[A-Za-z\d]|{inner}){{14,}}[A-Za-z\d]{end}", re.ASCII)
    for inner, end in (
        ("[_-](?![_-])", ""),
        ("[_-]", "[_-]*"),
        (r"[_-]|[.:](?=[\w-]{16})", ""),
        ("[_+/-]", "=*"),
    )
)
_KEY_FILTERS = {
    TextFormat.ARMORED_KEYS: has_format2_secret,
    TextFormat.UNARMORED_KEYS: has_format3_secret,
    TextFormat.WRAPPED_KEYS: has_private_key,
}


def has_encoded_secret(content: bytes) -> bool:
    """Like `has_secret`, for the content of a file in any encoding."""
    if is_format_at_least(TextFormat.CREDENTIALS):
        return has_secret(content.decode(errors="replace"))
    key_filter = _KEY_FILTERS.get(get_format_scope().text_format)
    return key_filter is not None and key_filter(content)


def has_secret(text: str) -> bool:
    """Return whether `text` has a password, API token, private key, recovery phrase or voucher."""
    checks_prose = is_format_at_least(TextFormat.PROSE)
    is_found = _has_format5_secret(text) or (checks_prose and _has_prose_secret(text))
    get_format_scope().has_skipped_text |= is_found
    return is_found


def _has_prose_secret(text: str) -> bool:
    for start in range(0, len(text), _CHUNK_LENGTH):
        chunk = decode_escapes(text[start : start + _CHUNK_LENGTH + _OVERLAP_LENGTH])
        normalized = _normalize_text(chunk)
        if _PROSE_CREDENTIAL.search(normalized) or _LABELLED_CREDENTIAL.search(normalized):
            return True
        if _has_wrapped_credential(_normalize_text(_OTHER_PASS.sub("", chunk))):
            return True
        if any(map(_has_token, {item.sub(r" \g<0> ", chunk) for item in _TOKEN_PATTERNS} - {text})):
            return True
    return False


def _has_wrapped_credential(text: str) -> bool:
    """Only the text around a label is searched, because a value can precede its label."""
    text = " ".join(_QUOTED_LINE_BREAK.sub(" ", text).split())
    # A tag's attributes or a heading's underline can be longer than `_CONTEXT_LENGTH`.
    shortened = _UNDERLINE.sub(":", _LONG_TAG.sub(r"<\1>", text))
    return bool(_COMMAND_CREDENTIAL.search(text)) or any(
        _WRAPPED_CREDENTIAL.search(
            item, max(match.start() - _CONTEXT_LENGTH, 0), match.end() + _CONTEXT_LENGTH
        )
        for item in {text, shortened}
        for match in _ANY_LABEL.finditer(item)
    )


def _has_token(text: str) -> bool:
    return any(finding.visible for finding in _load_scanner().scan(_encode_text(text)))


def _encode_text(text: str) -> bytes:
    return text.encode(errors="replace").replace(b"\0", b"")  # ASCII in UTF-16 or UTF-32.


def _has_format5_secret(text: str) -> bool:
    if _has_token(text):
        return True
    for start in range(0, len(text), _CHUNK_LENGTH):
        chunk = text[start : start + _CHUNK_LENGTH + _OVERLAP_LENGTH]
        chunk = _normalize_text(chunk.replace("\0", ""))
        if _LABELLED_CREDENTIAL.search(chunk) or _has_recovery_phrase(chunk):
            return True
    return has_private_key(_encode_text(text))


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
