"""docs/messages.md must list every field, because clients in other languages have nothing else."""

import re
from pathlib import Path

from msgspec import inspect

from mirelay.protocol import (
    api,
    averages,
    commands,
    entries,
    errors,
    overview,
    pages,
    receipts,
    records,
    tokens,
)

PAGE_PATH = Path(__file__).parents[2] / "docs" / "messages.md"
# The bodies of the public routes. Every type that they contain is documented too.
PUBLIC_TYPES = (
    tokens.Invite,
    tokens.VoucherToken,
    commands.Voucher,
    commands.Request,
    api.Presence,
    api.PresenceReply,
    api.UploadDeclaration,
    api.UploadStatus,
    api.ReplicaStatus,
    api.SchedulerStatus,
    api.NetworkStatus,
    api.Head,
    api.Account,
    records.Version,
    records.Withdrawal,
    records.Receipt,
    receipts.TurnReceipt,
    receipts.Statement,
    overview.Overview,
    errors.ErrorBody,
    api.NetworkDescription,
    entries.EntryBody,
    pages.NetworkPage,
    pages.VersionPage,
    pages.AccountPage,
    averages.StoredAverage,
)
_SCALAR_NAMES = {
    inspect.IntType: "integer",
    inspect.FloatType: "number",
    inspect.BoolType: "boolean",
    inspect.StrType: "string",
    inspect.NoneType: "null",
    inspect.DictType: "object",
}


def format_type(info, rows):
    """Return the name of a type, and add the table row of each named type in it to `rows`."""
    if isinstance(info, inspect.UnionType):
        names = [format_type(item, rows) for item in info.types]
        return " or ".join(names) if len(names) <= 2 else "tagged"
    if isinstance(info, inspect.VarTupleType):
        return f"[{format_type(info.item_type, rows)}]"
    if isinstance(info, inspect.TupleType):
        return f"[{', '.join(format_type(item, rows) for item in info.item_types)}]"
    if isinstance(info, inspect.LiteralType):
        return " or ".join(f'`"{value}"`' for value in info.values)
    if isinstance(info, inspect.EnumType):
        values = ", ".join(f'`"{item.value}"`' for item in info.cls)
        content = "See [protocol.md](protocol.md)" if info.cls is errors.ErrorCode else values
    elif isinstance(info, inspect.StructType):
        rows.setdefault(info.cls.__name__, "")
        tags = [f'`"type": "{info.tag}"`'] if info.tag else []
        content = ", ".join(tags + [format_field(field, rows) for field in info.fields])
    else:
        return _SCALAR_NAMES[type(info)]
    rows[info.cls.__name__] = f"| `{info.cls.__name__}` | {content} |"
    return info.cls.__name__


def format_field(field, rows):
    return f"`{field.encode_name}`{'' if field.required else '?'} {format_type(field.type, rows)}"


def test_page_has_the_fields_of_every_public_message():
    rows = {}
    for message_type in PUBLIC_TYPES:
        format_type(inspect.type_info(message_type), rows)
    documented_rows = re.findall(r"^\| `.*", PAGE_PATH.read_text(), re.MULTILINE)
    assert documented_rows == list(rows.values())
