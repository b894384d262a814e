"""`network link`: what newcomers need in order to join."""

import re
from decimal import Decimal

import click
from msgspec.structs import replace

from mirelay.cli.network.options import POSITIVE_INTEGER, Output, create_operator_command
from mirelay.operator.administration import Operator
from mirelay.protocol.enrollment import INSTALL_SOURCE_PATTERN, CreditValue
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.types import MAX_INTEGER, MICROS_PER_UNIT


def _parse_credit_value(text: str) -> CreditValue:
    match = re.fullmatch(r"(\d{1,9}(?:\.\d{1,6})?) *([A-Z]{3})", text.strip().upper())
    if match is None or not Decimal(match[1]):
        raise ValueError(f"{text!r} is not a positive amount and a currency, such as '0.01 EUR'.")
    return CreditValue(int(Decimal(match[1]) * MICROS_PER_UNIT), match[2])


def _parse_install_source(text: str) -> str:
    if not re.fullmatch(INSTALL_SOURCE_PATTERN, text := text.strip()):
        raise ValueError(f"{text!r} is not an https:// URL that ends with .whl.")
    return text


@create_operator_command("link")
@click.option(
    "--sponsor",
    "max_count",
    type=click.IntRange(0, MAX_INTEGER),
    metavar="COUNT",
    help="Give a deposit that cannot be withdrawn to the next COUNT newcomers. 0 revokes that.",
)
@click.option(
    "--per-hour",
    "max_hourly_count",
    type=POSITIVE_INTEGER,
    help="With --sponsor: the most newcomers in any hour. Default: 60.",
)
@click.option("--install-source", type=_parse_install_source, metavar="URL", help="Of the wheel.")
@click.option("--credit-value", type=_parse_credit_value, metavar="TEXT", help="As in '0.01 EUR'.")
async def publish_link(
    operator: Operator,
    max_count: int | None,
    max_hourly_count: int | None,
    install_source: str | None,
    credit_value: CreditValue | None,
) -> Output:
    """Print the link for `mirelay join`. It and all options are public, also on the dashboard."""
    if max_hourly_count and not max_count:
        raise click.UsageError("--per-hour requires a positive --sponsor.")
    while True:  # Repeated if a concurrent command has changed the enrollment.
        async with operator.connect() as client:
            page, deposit = await client.get_network_page(), (await client.get_parameters()).deposit
        enrollment = replace(
            page.enrollment,
            install_source=install_source or page.enrollment.install_source,
            credit_value=credit_value or page.enrollment.credit_value,
        )
        if max_count is not None:
            sponsorship = operator.create_sponsorship(deposit, max_count, max_hourly_count or 60)
            enrollment = replace(enrollment, sponsorship=sponsorship if max_count else None)
        try:
            if max_count is not None or enrollment != page.enrollment:
                await operator.set_enrollment(enrollment, page.enrollment_revision)
                await operator.renew_sponsorship()  # A concurrent `set` may have missed it.
            break
        except RequestError as error:
            if error.code is not ErrorCode.STATE_CONFLICT:
                raise
    count = page.sponsored_deposit_count if max_count is None else max_count
    click.echo(f"Sponsored deposits that remain: {count:,}.", err=True)
    return {"link": page.link, "sponsored_deposit_count": count}, [page.link]
