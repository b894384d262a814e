"""`mirelay model`: export the weights."""

from pathlib import Path

import click

from mirelay.cli.client_options import (
    create_output_option,
    create_reading_client,
    directory_option,
    invite_option,
)
from mirelay.cli.common import json_option, print_result, run_command
from mirelay.client.exports import ModelExport, export_model
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.types import MAX_INTEGER
from mirelay.validation.history import ANCHOR_LENGTH


@click.group()
def model() -> None:
    """Export the model."""


@model.command("export", params=[create_output_option("model.safetensors")])
@click.option(
    "--version",
    type=click.IntRange(0, MAX_INTEGER),
    help="Export exactly this version, instead of the mean of the latest versions.",
)
@invite_option
@directory_option
@json_option
def export_weights(
    output: Path, version: int | None, invite: str | None, directory: StateDirectory, as_json: bool
) -> None:
    """Write a safetensors file that plain PyTorch loads. An interrupted download resumes."""

    async def download_model() -> ModelExport:
        async with create_reading_client(directory, invite) as client:
            if version is not None:
                return await export_model(client, output, version)
            head = await client.get_head()
            return await export_model(client, output, head.version, ANCHOR_LENGTH)

    result = run_command(download_model())
    versions = ", ".join(map(str, result.averaged_versions))
    source = f"version {result.version}"
    if len(result.averaged_versions) > 1:
        source = f"the mean of versions {versions}"
    text = f"Wrote {source} ({result.parameter_count} parameters) to {output}."
    print_result(result, as_json, text)
