"""The `--device` option of the commands that train or evaluate."""

import os

import click

from mirelay.tasks.compute.backend_environment import CHOICES, DEVICE_VARIABLE


def _set_device(context: click.Context, parameter: click.Parameter, device: str | None) -> None:
    if device is not None:
        os.environ[DEVICE_VARIABLE] = device


device_option = click.option(
    "--device",
    type=click.Choice(CHOICES[DEVICE_VARIABLE], case_sensitive=False),
    callback=_set_device,
    expose_value=False,
    help="Compute on this device. Default: the fastest in a practice step.",
)
