"""Recognizes private keys, key backups and vouchers, also without armor or with line breaks.

A ledger may commit to the hash of the files that one of these functions selects, so none changes.
"""

import base64
import re

# As in `key restore`, only letters and digits count, so wrapping, quoting and case hide nothing.
_SEPARATORS = bytes(value for value in range(256) if not bytes([value]).isalnum())
_FORMAT2_MARKERS = (
    rb"BEGINMIRELAYKEY",
    rb"MIRELAYVOUCHER\dEYJ",
    rb"SEED[0-9A-F]{64}",
    rb"BEGIN(RSA|DSA|EC|PGP|OPENSSH|ENCRYPTED)?PRIVATEKEY",
)


def _encode_marker(marker: bytes, offset: int) -> bytes:
    """Return the base64 characters that depend only on `marker`, if it starts at `offset`."""
    start, end = (4 * offset + 2) // 3, 4 * (offset + len(marker)) // 3
    return _normalize_text(base64.b64encode(bytes(offset) + marker)[start:end])


def _normalize_text(content: bytes) -> bytes:
    return content.translate(None, _SEPARATORS).upper()


_MARKERS = (
    *_FORMAT2_MARKERS,
    rb"BEGIN(SSH2(ENCRYPTED)?PRIVATEKEY|PGPSECRETKEYBLOCK|OPENVPNSTATICKEYV1)",
    rb"PUTTYUSERKEYFILE\d(SSH|ECDSA|SK)",
    rb"AGESECRETKEY(PQ)?1[02-9AC-HJ-NP-Z]{58}",
    *(_encode_marker(b" PRIVATE KEY", offset) for offset in range(3)),  # As in a kubeconfig.
)
# These need case and punctuation to differ from prose. A literal prefix keeps a search fast.
_EXACT_PATTERNS = (
    rb"--BEGIN [A-Za-z0-9 -]{0,40}(PRIVATE|SECRET) KEY",
    rb"RW(RTY0I|QAAEI|RCSwAA)[\w+/]{40}",  # minisign and signify.
    # Without armor: OpenSSH, RSA in PKCS #1 and #8, EC in SEC 1 and PKCS #8, and Curve25519.
    rb"b3BlbnNzaC1rZXktdjEA",
    rb"M(II[\w+/]{3}IBA(AK[BC]|DANBgkqhkiG9w0BAQ)|H[cQ]CAQEEI|I[GH][\w+/]AgE(BB|AMB[AM]GByqGSM49)"
    rb"|C4CAQAwBQYDK2V)[\w+/]{20}",
)
_ASSIGNMENT = rb"""[\\"'`* \t]{0,8}[:=][\\"'`*\s]{0,16}"""
# A labeled value of 32 or 64 bytes, as WireGuard has.
_LABELED_KEY = rb"[_ -]?key" + _ASSIGNMENT + rb"([\w+/-]{43}=|[\w+/-]{86}==|(0x)?[0-9a-f]{64})"
_KEY_LABELS = (rb"pr(iv|ivate|eshared)", rb"secret")
_JWK_PRIVATE_MEMBER = rb"[dk](?<!\w.)" + _ASSIGNMENT + rb"[\w-]{22}"
_JOINED_PATTERNS = (
    rb"--BEGIN[A-Za-z0-9 -]{0,41}(PRIVATE|SECRET) ?KEY",  # A line break replaces a space.
    # EC of any length, so also without the public key: in PKCS #8, and in SEC 1.
    rb"M([A-H][\w+/]CAQAw[A-Z][AQgw]YHKoZIzj0CAQ|[C-H][\w+/]CAQEE[IM])[\w+/]{20}",
)
_BLANKS = re.compile(rb"  +")  # They align the values of a configuration file.
# Line breaks in JSON, a comment mark that is also base64, and the start of a YAML block.
_LINE_SEPARATORS = (b"\\r", b"\\n", b"// ", b"|-", b">-\n", b">-\r")
_LINE_MARGIN = b" \"'`\\>|#*;"
_CHUNK_BYTES, _OVERLAP_BYTES = 1 << 20, 1 << 14  # A list of all lines would need too much memory.


def has_format2_secret(content: bytes) -> bool:
    return _has_match(_FORMAT2_MARKERS, _normalize_text(content))


def has_format3_secret(content: bytes) -> bool:
    """It misses wrapped values."""
    content = content.replace(b"\0", b"")  # ASCII characters in UTF-16 or UTF-32.
    if _has_match(_MARKERS, _normalize_text(content)) or _has_match(_EXACT_PATTERNS, content):
        return True
    patterns = tuple(label + _LABELED_KEY for label in _KEY_LABELS)
    if re.search(rb"kty" + _ASSIGNMENT, content):
        patterns += (_JWK_PRIVATE_MEMBER,)
    return _has_match(patterns, content.lower())


def has_private_key(content: bytes) -> bool:
    if has_format3_secret(content):
        return True
    for start in range(0, len(content), _CHUNK_BYTES):
        text = _join_lines(content[start : start + _CHUNK_BYTES + _OVERLAP_BYTES])
        if has_format3_secret(text) or _has_match(_JOINED_PATTERNS, text):
            return True
    return False


def _join_lines(content: bytes) -> bytes:
    """Remove line breaks, with the indentation, quotation and comment marks around them."""
    content = _BLANKS.sub(b" ", content.replace(b"\0", b"").replace(b"\t", b" "))
    for separator in _LINE_SEPARATORS:
        content = content.replace(separator, b"\n")
    return b"".join(line.strip(_LINE_MARGIN) for line in content.splitlines())


def _has_match(patterns: tuple[bytes, ...], text: bytes) -> bool:
    return any(re.search(pattern, text) for pattern in patterns)
