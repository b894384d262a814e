"""`mirelay mirror`: fill and announce mirrors, and archive old versions."""

import importlib.util
import re
import tempfile
from collections.abc import Callable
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
from mirelay.cli.service_logging import log_format_option, use_log_format
from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.protocol.commands import MAX_MIRROR_COUNT
from mirelay.protocol.tokens import decode_invite
from mirelay.protocol.types import MIRROR_URL_PATTERN, T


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
            with tempfile.TemporaryDirectory() as directory:
                publisher = Publisher(client, ObjectStore(store), Path(directory))
                await confirm_current_view(client, DEFAULT_TIMEOUT_S)
                version = await publisher.publish_head()
                if is_following:
                    await publisher.follow_head()
            return {"version": version, "uploaded_count": publisher.uploaded_count}

    result = run_command(run_publisher())
    text = "Published version {version}; {uploaded_count} files were uploaded.".format(**result)
    print_result(result, as_json, text)


def _add_archive_options(command: Callable[..., T]) -> Callable[..., T]:
    for add_option in (
        click.option(
            "--keep",
            "keep_count",
            type=POSITIVE_INTEGER,
            required=True,
            help="How many of the newest versions stay on the replicas, at least.",
        ),
        click.option(
            "--url",
            "urls",
            multiple=True,
            help="Where anyone can read each STORE over HTTP, in order.",
        ),
        click.argument("locations", metavar="STORE STORE", nargs=-1),
    ):
        command = add_option(command)
    return command


_loss_option = click.option(
    "--accept-data-loss",
    "is_loss_accepted",
    is_flag=True,
    help="Continue although archived files are missing or corrupt in both stores.",
)


@create_operator_command("set-policy")
@_add_archive_options
@click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    required=True,
    help="The new directory for `mirror run`.",
)
async def set_policy(
    operator: Operator,
    locations: tuple[str, ...],
    urls: tuple[str, ...],
    keep_count: int,
    output_directory: Path,
) -> Output:
    """Let a service move old versions to two independent stores. It replaces an earlier one."""
    stores = _pair_stores(urls, locations)
    _require_extra()
    from mirelay.operator.stores.archiver import create_archiver

    receipt = await create_archiver(operator, stores, keep_count, output_directory)
    next_step = f"Keep `mirelay mirror run {output_directory}` running where it reaches the stores."
    return describe_receipt("Set the archive policy", receipt, next_step)


@create_operator_command("clear-policy")
async def clear_policy(operator: Operator) -> Output:
    """Revoke the archiver's key. Archived versions stay in their stores."""
    return describe_receipt("Cleared the archive policy", await operator.set_archive_policy(None))


for _command in (set_mirrors, set_policy, clear_policy):
    mirror.add_command(_command)


@mirror.command("run")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@_loss_option
@log_format_option
def run_service(directory: Path, is_loss_accepted: bool, log_format: str) -> None:
    """Publish, archive and repair by the policy of DIRECTORY, until SIGINT or SIGTERM."""
    click.get_current_context().with_resource(use_log_format(log_format))
    _require_extra()
    from mirelay.operator.stores.archiver import PolicyError, run_archiver

    try:
        run_command(run_archiver(directory, is_loss_accepted=is_loss_accepted))
    except PolicyError as error:
        raise click.ClickException(str(error)) from error


@mirror.command("archive")
@_add_archive_options
@click.option(
    "--check-all", "is_full_check", is_flag=True, help="Hash every file of a large archive too."
)
@_loss_option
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
    urls = tuple(_pair_stores(urls, locations))
    _require_extra()
    from mirelay.operator.stores.archive_copier import describe_failed_urls
    from mirelay.operator.stores.archiving import archive_versions
    from mirelay.operator.stores.object_store import open_stores

    operator = Operator.load(directory)
    stores = dict(zip(urls, open_stores(*locations), strict=True))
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


def _pair_stores(urls: tuple[str, ...], locations: tuple[str, ...]) -> dict[str, str]:
    urls = tuple(map(_parse_url, urls))
    if (len(locations), len(urls), len(set(urls))) != (2, 2, 2):
        raise click.UsageError(
            "Expected STORE --url URL twice, with different URLs, because one store would have "
            f"the only copy. Got {len(locations)} stores and {len(set(urls))} different URLs."
        )
    return dict(zip(urls, locations, strict=True))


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
