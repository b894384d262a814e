"""`mirelay review`: see, exclude and label the examples that turns use."""

import asyncio
import logging
import tempfile
import webbrowser
from pathlib import Path
from typing import TYPE_CHECKING

import click

from mirelay.cli.client_options import create_reading_client, directory_option
from mirelay.cli.common import run_command
from mirelay.cli.model_comparison import lock_model_cache
from mirelay.client.synchronizer import WeightsSynchronizer
from mirelay.client.task_files import fetch_task
from mirelay.contributor.moved_records import require_moved_decisions
from mirelay.contributor.review.server import serve_review
from mirelay.contributor.review.session import ReviewSession
from mirelay.contributor.selections import lock_review
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.network import TaskSpecification

if TYPE_CHECKING:
    from mirelay.contributor.review.suggestions import ClassSuggester

_logger = logging.getLogger(__name__)


@click.command()
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@click.option("--no-browser", is_flag=True, help="Only print the page's address.")
@directory_option
def review(data: Path, no_browser: bool, directory: StateDirectory) -> None:
    """See, exclude and label the examples that turns use.

    It serves a page to this machine until Ctrl-C, and may run beside `contribute` or the service.
    """
    with tempfile.TemporaryDirectory() as name:
        run_command(_run_review(directory, data, Path(name), no_browser))


async def _run_review(
    directory: StateDirectory, data_path: Path, temporary_directory: Path, no_browser: bool
) -> None:
    require_moved_decisions(directory)
    async with create_reading_client(directory, None) as client:
        task = await fetch_task(client, temporary_directory)
    with lock_review(directory, data_path):
        click.echo("Reading the files. The first time, this can take minutes.", err=True)
        await (session := ReviewSession(directory, task, data_path)).load_items()
        async with serve_review(session) as url:
            click.echo(f"Open {url} on this machine. Ctrl-C stops.")
            if not no_browser:
                await asyncio.to_thread(_open_browser, url, temporary_directory / "review.html")
            await asyncio.gather(
                session.reload_after_decisions(),
                _suggest_classes(session, directory, task, data_path),
            )


def _open_browser(url: str, redirect_path: Path) -> None:
    """Other users can read a browser's arguments, so those name only a private file."""
    redirect_path.write_text(f'<meta http-equiv="refresh" content="0; url={url}">', "utf-8")
    webbrowser.open(redirect_path.as_uri())


async def _suggest_classes(
    session: ReviewSession, directory: StateDirectory, task: TaskSpecification, data_path: Path
) -> None:
    await session.has_unlabelled_items.wait()

    def create_suggester() -> "ClassSuggester":
        from mirelay.contributor.review.suggestions import ClassSuggester  # It loads torch.

        return ClassSuggester(task, weights, data_path)

    try:
        async with (
            create_reading_client(directory, None) as client,
            lock_model_cache(client) as path,
        ):
            version = (await client.get_head()).version
            weights = await WeightsSynchronizer(client, path).get_weights(version)
        await (await asyncio.to_thread(create_suggester)).suggest_classes(session)
    except Exception as error:  # noqa: BLE001 - Labelling works without suggestions.
        _logger.warning("The model cannot suggest classes: %s", error)
