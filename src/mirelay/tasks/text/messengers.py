"""Recognizes a messenger's export by the time or sender that precedes each message."""

import itertools
import re
from collections import Counter

from mirelay.tasks.data.selection import DataSelection, active_selection, is_named
from mirelay.tasks.text.formats import get_format_scope

MESSENGER_REASON = (
    "looks like a messenger's export, with other people's messages; "
    "`--include '*' --include NAME` adds one"
)

_MONTH = r"(?:de )?[^\W\d]{3,10}\.?(?: de)?"
_DATE = (
    rf"(?:[^\W\d]{{2,10}}[.,]* )?(?:\d{{1,4}}[./年년-] ?(?:\d{{1,2}}|{_MONTH})"
    r"(?:[./月월-] ?\d{1,4})?[.日일]?"
    rf"|{_MONTH} \d{{1,2}}(?:,? \d{{4}}|(?=,))|\d{{1,2}}\.? {_MONTH} \d{{4}}|Today|Yesterday)"
)
_PERIOD = r"(?:[ap]\.? ?m\.?|Uhr|[上下中]午|[凌早晚傍][晨上晚]|午[前後]|오[전후]|[صم])"
_TIME = (
    rf"(?:{_PERIOD} ?)?\d{{1,2}}(?:[:.]| ?h ?)\d\d(?:[:.]\d+){{0,2}}(?: ?{_PERIOD})?"
    r"(?:Z| ?[+-]\d\d:?\d\d| UTC)?"
)
_WORDS = r"(?:[,، ]{0,2}[^\W\d]{1,8}\.?){0,2}"  # As in `12.03.24, 9:10 nachm. - `.
_DATED = rf"(?:{_DATE}{_WORDS}[,،T ]{{0,3}}(?<!\d){_TIME}(?:{_WORDS}(?= - |\]))?|{_TIME},? {_DATE})"
_SENDER = r"(?P<sender>[^\s:<>\[\]|,][^:<>\[\]|\n]{0,47}?)"
_LAYOUTS = (
    # WhatsApp, Signal, KakaoTalk, LINE and IRC: the message follows on the same line.
    rf"[\[(]?(?P<stamp>{{}})[\])]?:?[ ,|\u2013\u2014-]+<?{_SENDER}"
    r"(?:>|[:\uff1a](?!\d)|\||(?<!\d),(?! ))",
    # Discord, iMessage, QQ and WeChat: the sender ends the line, or has the next one.
    rf"[\[(]?(?P<stamp>{{}})[\])]?(?: \(Read .*)?[ \n]{_SENDER}\n",
    # Telegram, Slack and Teams: the sender is first.
    rf"\[?{_SENDER}\]?[ \n|,\u2013\u2014-]+[\[(]?(?P<stamp>{{}})(?:[\])]|:(?!\d)|\n)",
)
_HEADERS = [
    re.compile(item.replace("{}", f"(?P<dated>{_DATED})|{_TIME}"), re.I) for item in _LAYOUTS
]
_CLOCK = re.compile(r"\d(?:[:.]| ?h ?)\d\d")
_COLON_CLOCK = re.compile(r"(?<!\d)\d\d?:[0-5]\d(?!\d)")  # `_CLOCK` also matches versions.
# LINE's and Telegram's desktop programs, sigtop and Threema. Two senders have most such lines.
_BARE_HEADER = re.compile(
    r"^(?:\d\d:\d\d ([^\W\d]+) |> ([^:\n]{1,40}):\r?$|Type: (incoming|outgoing)\r?$"
    r"|\[[^\]\n]{8,24}\] (<<<|>>>) )",
    re.MULTILINE,
)
# WhatsApp's words around the time depend on the locale.
_WHATSAPP_HEADER = re.compile(
    r"^\W{0,3}\d{1,4}[./-] ?\d{1,2}[./-] ?\d{1,4}\D{1,25}\d{1,2}[:.]\d\d[^\n\]-]{0,25}(?: - |\] )"
    r"([^:\n]{1,60}): ",
    re.MULTILINE,
)
_IGNORED = re.compile("[*\r\u200e\u200f\u202a-\u202e\ufeff]|^[> ]+", re.MULTILINE)
_LOG_LEVEL = re.compile(r"\b(?:TRACE|DEBUG|INFO|WARN|WARNING|ERROR|FATAL)\b")
_LOG_OR_PROSE = re.compile(
    rf"{_LOG_LEVEL.pattern}|\b[a-z]{{3,}}\. |\bsaid\b|^Posted\b|(?:\S+ ){{5}}|^[\d./-]+$"
    r"|^[AP]M$"
)
_STAMP = re.compile(rf"{_DATED}|{_TIME}|\d+", re.IGNORECASE)
_LABEL = re.compile(r"(.{1,48}?)(?:[:>](?!\S)|\uff1a)(.*)")
_NO_SENDER = re.compile(
    r"\W*(?:[qa]?|question|answer|user|human|assistant)\W*|(?:\S+ +){5}.*|.*[=\"].*", re.IGNORECASE
)
_MAX_HEADER_LENGTH, _SAMPLE_LENGTH = 160, 1 << 15
_MAX_SENDER_COUNT, _MIN_MESSAGE_COUNT, _MIN_MESSAGE_LINE_SHARE = 4, 6, 0.7


def is_messenger_export(text: str, path: bytes, prompts: str | None = None) -> bool:
    """A file whose `path` in DATA the user has included by name counts as none.

    If `text` is a conversation, labels count only in its `prompts`, since replies often list them.
    """
    if is_named(path, active_selection.get(DataSelection()).include_patterns):
        return False
    bare_senders = Counter(_BARE_HEADER.findall(text))
    bare_count = sum(count for _, count in bare_senders.most_common(2))
    is_timetable = len(bare_senders) == 1 and bool(next(iter(bare_senders))[0])
    is_bare = not is_timetable and bare_count >= max(4, bare_senders.total() * 0.6)
    senders = [item for item in _WHATSAPP_HEADER.findall(text) if not _LOG_LEVEL.search(item)]
    is_found = is_bare or len(senders) > 1 or _has_timed_headers(text)
    is_found = is_found or _has_alternating_senders(text if prompts is None else prompts)
    get_format_scope().has_skipped_text |= is_found
    return is_found


def _has_alternating_senders(text: str) -> bool:
    """Return whether labels alternate that have a time, or are few and have most lines."""
    timed_senders = []
    sample, senders, line_counts, line_count = text[:_SAMPLE_LENGTH], [], Counter[str](), 0
    if sum(map(sample.count, ":>\uff1a")) < _MIN_MESSAGE_COUNT:
        return False
    for line in map(_normalize_line, sample.split("\n")):
        has_clock, is_timed = bool(_CLOCK.search(line)), bool(_COLON_CLOCK.search(line))
        line = _STAMP.sub("", line) if has_clock else line
        line_count += any(map(str.isalpha, line))
        match = _LABEL.match(line)
        sender, message = match.groups() if match else (line * has_clock, "")
        if not (_NO_SENDER.fullmatch(sender) or _LOG_LEVEL.search(sender)):
            senders.append(sender)
            timed_senders += [sender] * (is_timed and not _LOG_OR_PROSE.search(sender))
            line_counts[sender] += 1 if message else 2  # Otherwise the next line has the message.
    turn_counts = Counter(sender for sender, _ in itertools.groupby(timed_senders))
    if sum(count for count in turn_counts.values() if count > 1) >= _MIN_MESSAGE_COUNT:
        return True
    counts = dict(line_counts.most_common(_MAX_SENDER_COUNT))
    turns = [sender for sender, _ in itertools.groupby(senders) if sender in counts]
    return len(turns) >= max(_MIN_MESSAGE_COUNT, 2 * len(counts)) and (
        sum(counts.values()) >= _MIN_MESSAGE_LINE_SHARE * line_count
    )


def _has_timed_headers(text: str) -> bool:
    lines = ["", *text.strip().split("\n")]
    counts, dated_count = [Counter[str]() for _ in _HEADERS], 0
    clock_indices = [
        i for i, line in enumerate(lines) if _CLOCK.search(line, 0, _MAX_HEADER_LENGTH)
    ]
    for index in clock_indices:
        previous, current, following = map(_normalize_line, [*lines[index - 1 : index + 2], ""][:3])
        for header, senders in zip(_HEADERS, counts, strict=True):
            match = header.match(f"{current}\n{following}\n") or header.match(
                f"{previous}\n{current}\n" if header is _HEADERS[-1] else ""
            )
            if match and (match["dated"] or ":" in match["stamp"]):
                is_whatsapp = match["dated"] and match.string.startswith(
                    ("] ", " - "), match.end("stamp")
                )
                is_message = not (_LOG_LEVEL if is_whatsapp else _LOG_OR_PROSE).search(
                    match["sender"]
                )
                senders[match["sender"]] += is_message
                dated_count += is_message and bool(match["dated"]) and header is _HEADERS[0]
    # A schedule or a changelog has similar lines, but its labels do not recur.
    return dated_count >= (1 if len(lines) <= 2 else 2) or any(
        sum(count for count in senders.values() if count > 1) >= 3 for senders in counts
    )


def _normalize_line(line: str) -> str:
    return " ".join(_IGNORED.sub("", line[:_MAX_HEADER_LENGTH]).replace("\t", "|").split())
