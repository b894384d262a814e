"""The root command. It imports a subcommand only on use, so that start-up stays fast."""

import contextlib
import os
import pkgutil
import signal
from collections.abc import Iterator
from typing import Any, NamedTuple

import click

from mirelay.cli.common import configure_logging, get_reserved_output, report_expected_errors
from mirelay.cli.output_watchdog import exit_if_output_is_blocked
from mirelay.operator.threads import skip_unsafe_finalization
from mirelay.tasks.compute.imports import freeze_imports
from mirelay.tasks.compute.thread_environment import PASSIVE_WAIT, SERIAL_BLAS


class _Subcommand(NamedTuple):
    module: str  # In `mirelay.cli`. The attribute has the name of the subcommand.
    summary: str  # Duplicated here, so that `--help` imports no subcommand.


_SECTIONS = {
    "Contributing": {
        "join": _Subcommand("account", "Join a network with an invite."),
        "check": _Subcommand("contributor", "Check data and hardware, at no cost."),
        "review": _Subcommand("review", "See, exclude and label the examples that turns use."),
        "contribute": _Subcommand("contributor", "Queue for turns and train on local data."),
        "service": _Subcommand("service", "Contribute in the background."),
        "status": _Subcommand("account", "Show the balance, ticket and turns."),
        "statement": _Subcommand("account", "Show where the credits came from and went."),
        "withdraw": _Subcommand("account", "Withdraw credits."),
        "key": _Subcommand("key", "Back up and restore the account's key."),
        "challenge": _Subcommand("challenge", "Dispute an accepted turn, for a bond."),
    },
    "Exporting and auditing": {
        "model": _Subcommand("model", "Export or try the model."),
        "ledger": _Subcommand("ledger", "Export the ledger, and verify it offline."),
    },
    "Operating": {
        "network": _Subcommand("network.group", "Create and administer a network."),
        "replica": _Subcommand("replica", "Run a replica."),
        "validator": _Subcommand("validator", "Run a validator."),
        "backup": _Subcommand("backup", "Back up and restore a replica."),
        "mirror": _Subcommand("mirror", "Fill mirrors, and archive old versions."),
    },
    "Simulating": {
        "demo": _Subcommand("simulation", "Run a complete network on this machine."),
        "simulate": _Subcommand("simulation", "Run a scenario file and write a report."),
    },
}
_SUBCOMMANDS = {name: entry for section in _SECTIONS.values() for name, entry in section.items()}
# Their commands end within a moment, and never run a task's code, which may use public hosts.
_QUICK_MODULES = ("account", "key")
# Servers, simulations and the operator's commands connect directly.
_PROXIED_COMMANDS = {*_SECTIONS["Contributing"], *_SECTIONS["Exporting and auditing"]}
_CERTIFICATE_VARIABLE = "SSL_CERT_FILE"


@contextlib.contextmanager
def _hide_system_authorities() -> Iterator[None]:
    """On import, aiohttp parses the system's certificate authorities, at a cost of 0.1 s."""
    original_path = os.environ.get(_CERTIFICATE_VARIABLE)
    os.environ[_CERTIFICATE_VARIABLE] = os.devnull
    try:
        yield
    finally:
        if original_path is None:
            del os.environ[_CERTIFICATE_VARIABLE]
        else:
            os.environ[_CERTIFICATE_VARIABLE] = original_path


class _LazyGroup(click.Group):
    def main(self, *args: Any, **kwargs: Any) -> Any:
        if PASSIVE_WAIT.keys().isdisjoint(os.environ):
            os.environ.update(PASSIVE_WAIT)  # Before a subcommand loads torch.
        os.environ.update(SERIAL_BLAS)
        with skip_unsafe_finalization():
            return super().main(*args, **kwargs)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_SUBCOMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _SUBCOMMANDS:
            return None
        module = _SUBCOMMANDS[cmd_name].module
        is_quick = module in _QUICK_MODULES
        with freeze_imports(), _hide_system_authorities() if is_quick else contextlib.nullcontext():
            command: click.Command = pkgutil.resolve_name(f"mirelay.cli.{module}:{cmd_name}")
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        for title, section in _SECTIONS.items():
            with formatter.section(title):
                formatter.write_dl([(name, entry.summary) for name, entry in section.items()])

    def invoke(self, ctx: click.Context) -> object:
        try:
            with report_expected_errors():
                return super().invoke(ctx)
        except KeyboardInterrupt:
            exit_if_output_is_blocked(signal.SIGINT, get_reserved_output())
            raise


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="mirelay")
@click.option("-v", "--verbose", is_flag=True, help="Log debug messages and tracebacks.")
@click.pass_context
def main(context: click.Context, verbose: bool) -> None:
    """Take turns training one shared model on private data, and get paid for improving it."""
    configure_logging(is_verbose=verbose)
    if context.invoked_subcommand in _PROXIED_COMMANDS:
        from mirelay.client.proxies import use_system_proxies

        context.with_resource(use_system_proxies())
