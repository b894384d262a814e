"""`mirelay check`: measures the machine, the link and the data, with no ticket or deposit."""

from mirelay.client.network_client import NetworkClient
from mirelay.client.overviews import fetch_conclusive_overview
from mirelay.contributor.battery import is_on_battery
from mirelay.contributor.check import findings
from mirelay.contributor.check.findings import Finding, Verdict
from mirelay.contributor.check.link_probe import measure_link
from mirelay.contributor.check.practice import PracticeResult, PracticeTurn
from mirelay.contributor.check.resources import (
    measure_available_disk_bytes,
    measure_peak_memory_bytes,
)
from mirelay.contributor.pay_forecast import CollectionSize, PayForecast, forecast_pay
from mirelay.contributor.requirements import Limits, Requirements, fetch_link_requirements
from mirelay.contributor.state import Device
from mirelay.contributor.work import InsufficientDataError, WorkOptions
from mirelay.protocol.network import Parameters
from mirelay.protocol.overview import WaitEstimate
from mirelay.protocol.pages import PaySummary
from mirelay.protocol.pay import PayOutlook
from mirelay.protocol.stalls import Stall
from mirelay.protocol.types import Message
from mirelay.tasks.compute.available_memory import measure_available_memory_bytes


class ReadinessReport(Message, frozen=True):
    has_passed: bool
    findings: tuple[Finding, ...]
    practice: PracticeResult | None  # None if a finding ruled the practice turn out.
    wait: WaitEstimate  # For the account's ticket, or else for a new one, like `position`.
    stall: Stall | None  # Of the network, so it does not affect `has_passed`.
    task_name: str
    turn_bytes: int
    parameters: Parameters
    pay: PaySummary
    pay_outlook: PayOutlook | None = None
    pay_forecast: PayForecast | None = None
    position: int | None = None  # It starts at 1. None without a leader.


class ReadinessCheck:
    def __init__(
        self, client: NetworkClient, device: Device, options: WorkOptions, limits: Limits
    ) -> None:
        self._client = client
        self._device = device
        self._limits = limits
        self._result: PracticeResult | None = None
        self.practice = PracticeTurn(client, device, options)
        self.is_link_measured = False

    async def run(self) -> ReadinessReport:
        client, directory = self._client, self._device.directory
        await self.practice.check_options()
        parameters, overview = await client.get_parameters(), await client.get_overview()
        requirements = Requirements(await client.get_genesis(), parameters)
        link_requirements = await fetch_link_requirements(client)
        paced_bytes_per_s = await measure_link(client, overview.replica_id)
        self.is_link_measured = True
        disk_finding = findings.assess_disk(
            requirements.compute_disk_bytes(self._limits.disk_bytes),
            requirements.min_disk_bytes,
            measure_available_disk_bytes(directory),
        )
        all_findings = [
            disk_finding,
            findings.assess_download(
                client.link.downlink.bytes_per_s, link_requirements, paced_bytes_per_s
            ),
            findings.assess_upload(client.link.uplink.bytes_per_s, link_requirements),
        ]
        if disk_finding.verdict is not Verdict.FAILED:
            all_findings += await self._assess_practice(parameters, requirements)
        account = await client.get_account_or_empty(directory.load_key().public_key)
        all_findings += [
            findings.assess_power(is_on_battery()),
            findings.assess_credits(account, parameters),
        ]
        overview = await fetch_conclusive_overview(client)
        wait, scheduler = overview.wait, overview.scheduler
        position = scheduler.online_ticket_count + 1 if scheduler else None
        page = await client.get_account_page(account.account_id) if account.ticket else None
        if page and page.position and page.wait:
            position, wait = page.position.senior_count + 1, page.wait
        pay, size = (await client.get_network_page()).pay, CollectionSize()
        if result := self._result:
            size = CollectionSize(result.unused_example_count, result.examples_per_turn)
        return ReadinessReport(
            has_passed=all(item.verdict is not Verdict.FAILED for item in all_findings),
            findings=tuple(all_findings),
            practice=self._result,
            wait=wait,
            position=position,
            stall=overview.stall,
            task_name=(await client.get_genesis()).task.name,
            turn_bytes=link_requirements.turn_bytes,
            parameters=parameters,
            pay=pay,
            pay_forecast=forecast_pay(pay.recent_rewards, size, parameters.max_reward),
            pay_outlook=(await client.get_status()).pay,
        )

    async def _assess_practice(
        self, parameters: Parameters, requirements: Requirements
    ) -> list[Finding]:
        available_bytes = measure_available_memory_bytes()
        min_bytes = requirements.min_memory_bytes
        if min_bytes > available_bytes:  # The practice turn itself would exhaust the memory.
            return [findings.assess_memory(min_bytes, available_bytes, is_measured=False)]
        try:
            self._result = await self.practice.run()
        except InsufficientDataError as error:
            return [Finding("Data", Verdict.FAILED, str(error), "Add data, and check again.")]
        return [
            findings.assess_memory(measure_peak_memory_bytes(), available_bytes, is_measured=True),
            findings.assess_speed(self._result, parameters),
            findings.assess_data(self._result),
        ]
