"""`mirelay model`: export the weights."""

import os
import tempfile
from pathlib import Path

import click
import msgspec

from mirelay.cli.client_options import (
    check_output_path,
    confirm_export_view,
    create_output_option,
    create_reading_client,
    directory_option,
    invite_option,
)
from mirelay.cli.common import exclusive_json_option, print_result, run_command
from mirelay.cli.model_comparison import run_model
from mirelay.client.exports import ModelExport, export_model
from mirelay.client.task_files import fetch_task
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.evaluations import describe_evaluation
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.types import MAX_INTEGER
from mirelay.storage.directories import stage_directory
from mirelay.storage.files import is_special_file, write_output
from mirelay.tasks.photos.model_code import generate_model_code


@click.group(commands=[run_model])
def model() -> None:
    """Export or try the model."""


@model.command("export", params=[create_output_option("model.safetensors")])
@click.option(
    "--version",
    type=click.IntRange(0, MAX_INTEGER),
    help="Export exactly this version, instead of the running average of all versions.",
)
@click.option(
    "--code",
    "code_path",
    type=click.Path(dir_okay=False, path_type=Path),
    callback=check_output_path,
    help="Also write a Python module that builds a photo task's model with PyTorch alone.",
)
@click.option(
    "--model-directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Also write a new directory that a pretrained model's own library loads.",
)
@invite_option
@directory_option
@exclusive_json_option
def export_weights(
    output: Path,
    version: int | None,
    code_path: Path | None,
    model_directory: Path | None,
    invite: str | None,
    directory: StateDirectory,
    as_json: bool,
) -> None:
    """Write a safetensors file that plain PyTorch loads. An interrupted download resumes."""
    for path in filter(None, (output, code_path)):
        if model_directory is not None and path.resolve().is_relative_to(model_directory.resolve()):
            raise click.UsageError(
                f"--model-directory {model_directory} must stay empty, but would contain {path}. "
                "Name a new directory."
            )
    if model_directory is not None and is_special_file(output):
        raise click.UsageError(
            f"--model-directory reads the weights from --output, but {output} is not a regular "
            "file. Name a file."
        )

    task_directory = click.get_current_context().with_resource(tempfile.TemporaryDirectory())

    async def download_task() -> TaskSpecification:
        async with create_reading_client(directory, invite) as client:
            return await fetch_task(client, Path(task_directory))

    view_error: str | None = None

    async def download_model() -> ModelExport:
        nonlocal view_error
        async with create_reading_client(directory, invite) as client:
            if (
                version is None
                or not client.has_majority_contact
                or version > (await client.get_status()).version
            ):
                view_error = await confirm_export_view(client, invite)
            return await export_model(client, output, version)

    async def describe_provenance(export: ModelExport) -> str:
        async with create_reading_client(directory, invite) as client:
            head = await client.get_head()
        return (
            f"The weights are {_describe_versions(export)} of the network `{client.network_id}`. "
            f"Its ledger had the hash `{head.ledger_hash}` at entry {head.ledger_index}."
        )

    if code_path is not None:
        task = run_command(download_task())
        code = generate_model_code(task.name, msgspec.json.decode(task.options_json))
        write_output(code_path, code.encode())
    if model_directory is None:
        result = run_command(download_model())
    else:
        from mirelay.tasks.pretrained import export as pretrained_export  # It loads torch.

        backbone_task = pretrained_export.load_pretrained_task(run_command(download_task()))
        with stage_directory(model_directory) as staging_directory:
            result = run_command(download_model())
            provenance = run_command(describe_provenance(result))
            pretrained_export.write_model_card(backbone_task, staging_directory, provenance)
            pretrained_export.export_model(
                backbone_task, output, staging_directory, model_directory
            )
            _apply_umask(*staging_directory.rglob("*"))
        _apply_umask(model_directory)
    source = _describe_versions(result)
    text = f"Wrote {source} ({result.parameter_count} trainable parameters) to {output}."
    if result.evaluation is not None:
        text += f"\nThe validators measured {describe_evaluation(result.evaluation)}."
    if code_path is not None:
        text += f"\n`create_model()` in {code_path} builds the model."
    if model_directory is not None:
        text += f"\n{backbone_task.backbone.library} loads the model from {model_directory}."
    print_result(result, as_json, text)
    if view_error:
        raise click.ClickException(view_error)


def _describe_versions(export: ModelExport) -> str:
    if (count := len(export.averaged_versions)) > 1:
        return f"the running average of {count} versions up to {export.version}"
    return f"version {export.version}"


def _apply_umask(*paths: Path) -> None:
    """The weights are public, but a staging directory and the files of safetensors are private."""
    os.umask(umask := os.umask(0o077))
    for path in paths:
        path.chmod((0o777 if path.is_dir() else 0o666) & ~umask)
