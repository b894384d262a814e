"""Connects the work of `check` and `contribute` to the contributor's limits and terminal."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import click
import msgspec

from mirelay.cli.activities import CheckActivity, ContributorActivity
from mirelay.cli.common import run_command
from mirelay.cli.contributor_text import wrap_text
from mirelay.cli.indexing import index_with_progress
from mirelay.cli.privacy_text import list_privacy_notices
from mirelay.cli.progress import ActivityDisplay
from mirelay.cli.receipt_printer import ReceiptPrinter
from mirelay.cli.terminal import convert_output_errors, restrict_suspension
from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.confirmed_reads import OutdatedViewError, confirm_current_view
from mirelay.client.network_client import NetworkClient
from mirelay.client.task_files import fetch_task
from mirelay.contributor.battery import watch_battery
from mirelay.contributor.check.readiness import ReadinessCheck, ReadinessReport
from mirelay.contributor.check.resources import measure_available_disk_bytes, require_resources
from mirelay.contributor.data_check import require_unused_examples
from mirelay.contributor.data_stamps import has_example_stamps
from mirelay.contributor.decision_contents import refresh_selection
from mirelay.contributor.examples import UsedExamples
from mirelay.contributor.host import Contributor, NoPendingTurnError
from mirelay.contributor.moved_records import require_current_record, require_moved_decisions
from mirelay.contributor.privacy_terms import (
    infer_shown_guarantee,
    is_notice_current,
    record_notice,
    require_shown_guarantee,
)
from mirelay.contributor.requirements import (
    BYTES_PER_UNIT,
    Limits,
    Requirements,
    fetch_link_requirements,
)
from mirelay.contributor.selections import record_absent_decisions
from mirelay.contributor.sleep_inhibition import inhibit_sleep
from mirelay.contributor.state import Device
from mirelay.contributor.stopping import run_with_orderly_stop
from mirelay.contributor.terms import (
    describe_missing_deposit,
    has_pending_turn,
    require_current_client,
    require_open_network,
    require_turn_terms,
)
from mirelay.contributor.work import MIN_EXAMPLE_COUNT, InsufficientDataError, WorkOptions
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import TaskSpecification
from mirelay.protocol.records import TurnState
from mirelay.tasks.compute.heap import use_single_arena
from mirelay.tasks.photos.cache import remove_obsolete_caches
from mirelay.tasks.pretrained.extras import require_network_extras
from mirelay.tasks.task import TaskError

_CONFIRMATION_TIMEOUT_S = 1.5
_TURN_CHECK_INTERVAL_S = 0.1


def create_limits(
    max_download: float | None, max_upload: float | None, max_disk: float | None
) -> Limits:
    return Limits(
        download_bytes_per_s=max_download and max_download * BYTES_PER_UNIT["Mbit/s"],
        upload_bytes_per_s=max_upload and max_upload * BYTES_PER_UNIT["Mbit/s"],
        disk_bytes=None if max_disk is None else round(max_disk * BYTES_PER_UNIT["GB"]),
    )


class Session:
    """Call a `verify_` method, then `prepare_data`, and then the work."""

    accepts_weaker_privacy = False

    def __init__(self, device: Device, data: Path, task: str | None, limits: Limits) -> None:
        use_single_arena()  # Verification and indexing start threads before the worker exists.
        remove_obsolete_caches()
        self._device = device
        self._account_id = device.directory.load_key().public_key
        self._data = data
        self._task = task
        self._limits = limits
        self._display = ActivityDisplay()
        self._agreed_deposit: int | None = None
        self._has_pending_turn = False
        self._has_unconfirmed_start = False
        self._is_training = False  # The pending turn is not submitted yet.
        # They run beside `take_turns`.
        self.watchers: list[Callable[[Contributor], Coroutine[Any, Any, None]]] = []

    def prepare_contribution(
        self,
        max_deposit: int | None,
        select_data: Callable[[TaskSpecification], None] | None,
        *,
        can_resume_turn: bool,
    ) -> None:
        """An outage is an error only here, at the start."""
        verification = self.verify_contribution(max_deposit, can_resume_turn=can_resume_turn)
        task = run_command(verification, is_final=False)
        if select_data is not None:  # Also before a pending turn, which may train on other DATA.
            select_data(task)
        self.prepare_data(task, MIN_EXAMPLE_COUNT)
        self.verify_data(task)

    def run_contribution(
        self,
        turn_count: int | None,
        max_deposit: int | None,
        select_data: Callable[[TaskSpecification], None] | None = None,
        **options: bool,
    ) -> None:
        """`options` are those of `take_turns`."""
        for can_resume_turn in (True, False):
            self.prepare_contribution(max_deposit, select_data, can_resume_turn=can_resume_turn)
            if run_command(self._try_turns(turn_count, max_deposit, **options), is_final=False):
                return

    async def _try_turns(self, count: int | None, max_deposit: int | None, **options: bool) -> bool:
        try:
            await self.take_turns(count, max_deposit, **options)
        except NoPendingTurnError:
            return False  # The turn is another machine's, or has ended.
        return True

    async def verify_check(self) -> TaskSpecification:
        async with self._create_client() as client:
            await require_current_client(client)
            await confirm_current_view(client, DEFAULT_TIMEOUT_S)
            await require_open_network(client)
            await self._require_moved_records(client)
            return await self._verify_limits(client)

    async def _require_moved_records(self, client: NetworkClient) -> None:
        directory = self._device.directory
        account = await client.get_account_or_empty(self._account_id)
        await require_current_record(self._device, client, account.turn_ids)
        is_restored = directory.restore_marker_path.exists()
        if is_restored and has_example_stamps((await client.get_genesis()).task):
            require_moved_decisions(directory)

    async def verify_contribution(
        self, max_deposit: int | None, *, can_resume_turn: bool = True
    ) -> TaskSpecification:
        """With `can_resume_turn`, a pending turn of the account omits the slow checks."""
        async with (
            convert_output_errors(),
            self._create_client(allows_unconfirmed_start=True) as client,
        ):
            self._has_unconfirmed_start = True
            # One attempt: a lease may be running, and one replica suffices for a turn.
            with contextlib.suppress(OutdatedViewError, TimeoutError):
                await asyncio.wait_for(
                    confirm_current_view(client, timeout_s=0), _CONFIRMATION_TIMEOUT_S
                )
                self._has_unconfirmed_start = False
            if client.needs_confirmation and not await has_pending_turn(client, self._account_id):
                await client.require_confirmation()
            if not client.needs_confirmation:
                self._device.directory.checkpoint_file.create_marker().remove_file()
            await require_turn_terms(client, self._account_id, max_deposit)
            await require_open_network(client)
            account = await client.get_account_or_empty(self._account_id)
            await self._require_moved_records(client)
            # `check` keeps it, because the old machine may take further turns.
            if not self._has_unconfirmed_start:
                self._device.directory.restore_marker_path.unlink(missing_ok=True)
            record_absent_decisions(self._device.directory)
            await infer_shown_guarantee(self._device.directory, client, account.turn_ids)
            deposit = (await client.get_parameters()).deposit
            if not account.turn_ids and account.total_balance < deposit:
                raise click.ClickException(describe_missing_deposit(deposit))
            self._agreed_deposit = account.max_deposit or deposit
            if account.turn_ids:
                state = (await client.get_turn(account.turn_ids[-1])).state
                is_pending = state in (TurnState.TRAINING, TurnState.SUBMITTED)
                self._has_pending_turn = can_resume_turn and is_pending
                self._is_training = can_resume_turn and state is TurnState.TRAINING
            if not self._has_pending_turn:
                await require_resources(client, self._device.directory)
                await UsedExamples(self._device.directory).update_from_lineage(client)
            click.echo(f"Each turn locks a deposit of {deposit} credits.", err=True)
            # `Contributor` checks a pending turn's own recipe, against the recorded agreement.
            if not self._has_pending_turn or self.accepts_weaker_privacy:
                await self._check_recipe(client, is_first_turn=not account.turn_ids)
            return await self._verify_limits(client)

    async def _check_recipe(self, client: NetworkClient, *, is_first_turn: bool) -> None:
        """Require its libraries and its guarantee, and show the privacy notice if that is new."""
        task_name, record = (await client.get_genesis()).task.name, await client.get_recipe(None)
        directory = self._device.directory
        require_network_extras(task_name, record.epsilon)
        if not self.accepts_weaker_privacy:
            require_shown_guarantee(directory, record)
        if is_first_turn or not is_notice_current(directory, record):
            ordinal = "first" if is_first_turn else "next"
            click.echo(f"Before your {ordinal} turn (Ctrl-C stops):", err=True)
            for paragraph in list_privacy_notices(task_name, record.recipe_json):
                click.echo(wrap_text(paragraph, "- ", "  "), err=True)
            record_notice(directory, record)

    def prepare_data(self, task: TaskSpecification, min_photo_count: int = 0) -> None:
        """Index photos before the wait in the queue, because that can take longer than a call."""
        if not self._is_training:  # Otherwise its lease is running, so `take_turns` reports later.
            self._report_data(task, min_photo_count)

    async def _report_after_training(self, contributor: Contributor) -> None:
        if self._is_training:
            task = await fetch_task(contributor.client, self._device.directory.path)
            while contributor.core.reply is None or contributor.core.turn_machine is not None:  # noqa: ASYNC110
                await asyncio.sleep(_TURN_CHECK_INTERVAL_S)
            await asyncio.to_thread(self._report_data, task, 0)
        await asyncio.Event().wait()

    def _report_data(self, task: TaskSpecification, min_photo_count: int) -> None:
        options = msgspec.json.decode(task.options_json)
        with (
            contextlib.suppress(*[TaskError] * self._has_pending_turn),  # Its receipt comes first.
            refresh_selection(self._device.directory, task, self._data).activate(),
        ):
            index_with_progress(
                task.name, options, self._data, min_photo_count, is_contributed=True
            )

    def verify_data(self, task: TaskSpecification) -> None:
        if not self._has_pending_turn:  # Otherwise its lease is running.
            require_unused_examples(task, self._device.directory, self._data, self._task)

    async def run_check(self) -> ReadinessReport:
        async with convert_output_errors() as output, self._create_client() as client:
            options = await self._create_options(client)
            check = ReadinessCheck(client, self._device, options, self._limits)
            with self._display.reserve_output(output), self._display.capture_logs():
                display = self._display.run(CheckActivity(check).get_activity)
                return await run_until_first_exit(display, check.run())

    async def take_turns(
        self, turn_count: int | None, max_deposit: int | None, *, allow_battery: bool, as_json: bool
    ) -> None:
        max_deposit = max_deposit or self._agreed_deposit
        # A pending turn cannot wait for a majority. This prints no head version.
        client = self._create_client(math.inf, allows_unconfirmed_start=self._has_pending_turn)
        async with contextlib.AsyncExitStack() as stack:
            # It can end the process, so it ends last.
            output = await stack.enter_async_context(convert_output_errors())
            await stack.enter_async_context(client)
            display, options = self._display, await self._create_options(client)
            print_receipt = ReceiptPrinter(as_json, display.print_output)
            contributor = Contributor(client, self._device, options, print_receipt)
            contributor.expects_pending_turn = self._has_pending_turn
            contributor.has_unconfirmed_start = self._has_unconfirmed_start
            activity = ContributorActivity(contributor)
            restrict_suspension(lambda: not contributor.core.needs_heartbeats)
            try:
                with display.reserve_output(output), display.capture_logs():
                    work = run_until_first_exit(
                        *([] if allow_battery else [watch_battery(contributor.set_availability)]),
                        *(watch(contributor) for watch in self.watchers),
                        self._report_after_training(contributor),
                        inhibit_sleep(lambda: contributor.core.needs_heartbeats),
                        display.run(activity.get_activity),
                        activity.refresh_overview(),
                        contributor.run(turn_count, max_deposit),
                    )
                    await run_with_orderly_stop(work, contributor.prepare_stop)
            except InsufficientDataError as error:
                if not print_receipt.has_accepted_turn:
                    raise
                click.echo(f"Finished: {error}", err=True)
            except RequestError as error:
                if error.code in (ErrorCode.CLIENT_OUTDATED, ErrorCode.DEPOSIT_NOT_AGREED):
                    await require_turn_terms(client, self._account_id, max_deposit)
                elif error.code is ErrorCode.NETWORK_CLOSED:
                    await require_open_network(client)
                elif error.code is ErrorCode.INSUFFICIENT_FUNDS:
                    deposit = (await client.get_parameters()).deposit
                    raise click.ClickException(describe_missing_deposit(deposit)) from error
                raise

    def _create_client(
        self, timeout_s: float = DEFAULT_TIMEOUT_S, *, allows_unconfirmed_start: bool = False
    ) -> NetworkClient:
        client = self._device.directory.create_client(
            timeout_s=timeout_s, allows_unconfirmed_start=allows_unconfirmed_start
        )
        client.link.downlink.max_bytes_per_s = self._limits.download_bytes_per_s
        client.link.uplink.max_bytes_per_s = self._limits.upload_bytes_per_s
        return client

    async def _verify_limits(self, client: NetworkClient) -> TaskSpecification:
        limits = self._limits
        (await _fetch_requirements(client)).check_limits(limits)
        has_link_limit = limits.download_bytes_per_s or limits.upload_bytes_per_s
        if has_link_limit and not self._has_pending_turn:  # A lease cannot wait for a download.
            (await fetch_link_requirements(client)).check_limits(limits)
        self._device.directory.save_task((await client.get_genesis()).task)
        return await fetch_task(client, self._device.directory.path)

    async def _create_options(self, client: NetworkClient) -> WorkOptions:
        requirements = await _fetch_requirements(client)
        available_bytes = measure_available_disk_bytes(self._device.directory)
        disk_bytes = min(self._limits.disk_bytes or available_bytes, available_bytes)
        return WorkOptions(
            data_path=self._data.absolute(),  # The working directory can be moved to the trash.
            trusted_task=self._task,
            max_cache_bytes=requirements.compute_cache_bytes(disk_bytes),
        )


async def _fetch_requirements(client: NetworkClient) -> Requirements:
    return Requirements(await client.get_genesis(), await client.get_parameters())
