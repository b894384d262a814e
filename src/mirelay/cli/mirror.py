"""`mirelay mirror`: fill and announce mirrors, and archive old versions."""

import asyncio
import importlib.util
import logging
import re
from pathlib import Path

import click

from mirelay.cli.common import json_option, print_result, run_command
from mirelay.cli.network.options import (
    POSITIVE_INTEGER,
    Output,
    create_operator_command,
    describe_receipt,
    directory_option,
)
from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.protocol.commands import MAX_MIRROR_COUNT
from mirelay.protocol.tokens import decode_invite
from mirelay.protocol.types import MIRROR_URL_PATTERN

_POLL_INTERVAL_S = 2.0

_logger = logging.getLogger(__name__)


@click.group()
def mirror() -> None:
    """Fill mirrors, and archive old versions. A STORE is s3://BUCKET/PREFIX or a directory."""


@create_operator_command("set")
@click.argument("urls", metavar="[URL]...", nargs=-1)
async def set_mirrors(operator: Operator, urls: tuple[str, ...]) -> Output:
    """Make newcomers download from these URLs, in order. No URL removes all mirrors."""
    if len(urls) > MAX_MIRROR_COUNT:
        raise click.UsageError(f"Expected at most {MAX_MIRROR_COUNT} URLs, got {len(urls)}.")
    urls = tuple(map(_parse_url, urls))
    return describe_receipt(f"Set {len(urls)} mirrors", await operator.set_mirrors(urls))


mirror.add_command(set_mirrors)


@mirror.command("publish")
@click.argument("store")
@click.option("--invite", required=True, help="Of the network. No key is needed.")
@click.option("--follow", "is_following", is_flag=True, help="Keep publishing new versions.")
@json_option
def publish_head(store: str, invite: str, is_following: bool, as_json: bool) -> None:
    """Copy what a newcomer downloads to STORE."""
    _require_extra()
    from mirelay.operator.stores.object_store import ObjectStore
    from mirelay.operator.stores.publishing import Publisher

    async def run_publisher() -> dict[str, int]:
        async with NetworkClient(decode_invite(invite)) as client:
            publisher = Publisher(client, ObjectStore(store))
            await confirm_current_view(client, DEFAULT_TIMEOUT_S)
            version = await publisher.publish_head()
            while is_following:
                await asyncio.sleep(_POLL_INTERVAL_S)
                try:
                    await publisher.publish_head()
                except OSError as error:
                    _logger.warning("Publishing is delayed: %s", error)
            return {"version": version, "uploaded_count": publisher.uploaded_count}

    result = run_command(run_publisher())
    text = "Published version {version}; {uploaded_count} files were uploaded.".format(**result)
    print_result(result, as_json, text)


@mirror.command("archive")
@click.argument("locations", metavar="STORE STORE", nargs=-1)
@click.option(
    "--url", "urls", multiple=True, help="Where anyone can read each STORE over HTTP, in order."
)
@click.option(
    "--keep",
    "keep_count",
    type=POSITIVE_INTEGER,
    required=True,
    help="How many of the newest versions stay on the replicas, at least.",
)
@click.option(
    "--check-all", "is_full_check", is_flag=True, help="Hash every file of a large archive too."
)
@click.option(
    "--accept-data-loss",
    "is_loss_accepted",
    is_flag=True,
    help="Continue although archived files are missing or corrupt in both stores.",
)
@directory_option
@json_option
def archive_old_versions(
    locations: tuple[str, ...],
    urls: tuple[str, ...],
    keep_count: int,
    is_full_check: bool,
    is_loss_accepted: bool,
    directory: Path,
    as_json: bool,
) -> None:
    """Copy old versions to two independent stores, and repair each from the other.

    The replicas then delete their copies. If SECOND_AWS_* variables are set, they replace the
    AWS_* variables for the second STORE.
    """
    urls = tuple(map(_parse_url, urls))
    if (len(locations), len(urls), len(set(urls))) != (2, 2, 2):
        raise click.UsageError(
            "Expected STORE --url URL twice, with different URLs, because one store would have "
            f"the only copy. Got {len(locations)} stores and {len(set(urls))} different URLs."
        )
    _require_extra()
    from mirelay.operator.stores.archiving import archive_versions, describe_failed_urls
    from mirelay.operator.stores.object_store import ObjectStore

    operator = Operator.load(directory)
    stores = {urls[0]: ObjectStore(locations[0]), urls[1]: ObjectStore(locations[1], "SECOND_")}
    summary = run_command(
        archive_versions(
            operator,
            stores,
            keep_count,
            is_full_check=is_full_check,
            is_loss_accepted=is_loss_accepted,
        )
    )
    text = (
        f"{summary.version_count} versions are archived at {' and '.join(urls)}; "
        f"{summary.uploaded_count} files were uploaded."
    )
    if summary.lost_keys:
        text += f" {len(summary.lost_keys)} files of these versions are lost."
        text += describe_failed_urls(summary.failed_urls)
    print_result(summary, as_json, text)


def _parse_url(text: str) -> str:
    url = text.strip().rstrip("/")
    if not re.fullmatch(MIRROR_URL_PATTERN, url):
        raise click.UsageError(
            f"Expected an http or https URL without credentials or a query, got {text!r}."
        )
    return url


def _require_extra() -> None:
    if importlib.util.find_spec("obstore") is None:
        raise click.ClickException("This command needs `pip install obstore`.")
