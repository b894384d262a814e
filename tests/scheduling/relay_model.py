"""Modelled devices at full size, on the real scheduler and ledger, in virtual time."""

import heapq
import itertools
import math
import random
from dataclasses import dataclass, field

from mirelay.contributor.pacing import Pacer, TurnBudget
from mirelay.protocol import commands
from mirelay.protocol.api import QueueState, SlotState
from mirelay.protocol.commands import GateDecision
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness

TURN_MS = 180_000
SPOILERS = "spoiler", "informed-spoiler"


@dataclass(frozen=True)
class Workload:
    """`behaviors` counts the online devices of each kind.

    A `newcomer` draws a behavior from `newcomer_shares`, and is replaced after one turn. The others
    queue again. `slow` is honest with a tenth of the link rate, and `idle` never downloads. `liar`
    reports each head without downloading it, and is never ready. `staller` is ready at once, and
    never submits. `cheat` submits a bad delta like an honest device, and `spoiler` at the end of
    `slot_ms`, as `delayer` does with a valid one. `informed-spoiler` knows when its slot really
    ends. `late` uploads, and then falls silent.
    """

    behaviors: dict[str, int]
    link_sigma: float = 0.0  # Of the logarithm of the rates, around 100 Mbit/s down and 20 up.
    gate_ms: int = 4000
    turn_ms: int = TURN_MS
    tick_ms: int = 500  # The clock's resolution, which is also the latency of a message.
    step_ms: int = 2000
    step_sigma: float = 0.0  # Of the logarithm of each last step's duration, as on busy cores.
    cpu_sigma: float = 0.0  # Of the logarithm of each device's time for any computation.
    encode_ms: int = 1500
    snapshot_mbit: int = 6400
    delta_mbit: int = 448
    preparation_range_ms: tuple[int, int] | None = None  # From a call to its first download.
    training_range_ms: tuple[int, int] = (TURN_MS, TURN_MS)  # How long collections last.
    parameters: dict[str, int] = field(default_factory=dict)
    newcomer_shares: dict[str, int] = field(
        default_factory=lambda: {"honest": 85, "vanish": 5, "cheat": 10}
    )


class RelayModel(Harness):
    def __init__(self, workload, seed):
        depth = workload.parameters.get("pipeline_depth", 4)
        defaults = {
            "pipeline_depth": depth,
            "turn_duration_ms": workload.turn_ms,
            "turn_timeout_ms": workload.turn_ms + workload.turn_ms // depth,
            "slot_ms": workload.turn_ms // depth,
            "lease_ms": 10_000,
            "gate_timeout_ms": 600_000,
        }
        super().__init__(0, seed, **defaults | workload.parameters)
        self.apply_request(OPERATOR_KEY, commands.FundPool(10**7))
        self.generator, self.workload = random.Random(seed), workload
        self.devices, self._wakeups, self._wakeup_ids = {}, [], itertools.count()
        behaviors = [name for name, count in workload.behaviors.items() for _ in range(count)]
        for behavior in self.generator.sample(behaviors, len(behaviors)):
            self.add_device(behavior)

    def add_device(self, behavior):
        device = Device(self, self.add_account(balance=10**6), behavior)
        self.devices[device.account_id] = device
        self._schedule_process(device.run_turns(), 0)

    def run_until(self, end_ms):
        while self.clock.time_ms < end_ms:
            self.advance_clock(self.workload.tick_ms)
            while self._wakeups[0][0] <= self.clock.time_ms:
                process = heapq.heappop(self._wakeups)[2]
                if (delay_ms := next(process, None)) is not None:
                    self._schedule_process(process, delay_ms)
            self._run_validator()
            self.apply_planned_commands()

    def _schedule_process(self, process, delay_ms):
        heapq.heappush(
            self._wakeups, (self.clock.time_ms + delay_ms, next(self._wakeup_ids), process)
        )

    def _run_validator(self):
        self.scheduler.jobs.record_poll(0, None, self.clock.time_ms)
        gate_ms = self.workload.gate_ms
        for turn in self.state.pending_turns:
            if turn.submission and self.clock.time_ms >= turn.submission.time_ms + gate_ms:
                if self.devices[turn.account_id].behavior in ("cheat", *SPOILERS):
                    self.report_gate(turn, GateDecision.REFUSE)
                else:
                    self.report_gate(turn, GateDecision.ACCEPT)
                    self.report_audit(turn)


class Device:
    """Its generator methods yield the time until their next action."""

    def __init__(self, model, account_id, behavior):
        self._model, self._workload, self.account_id = model, model.workload, account_id
        self._is_newcomer, generator = behavior == "newcomer", model.generator
        if self._is_newcomer:
            shares = model.workload.newcomer_shares
            (behavior,) = generator.choices(list(shares), list(shares.values()))
        self.behavior = behavior
        scale = generator.lognormvariate(0, model.workload.link_sigma)
        self.downlink_mbit_s = (10 if behavior == "slow" else 100) * scale
        sigma = model.workload.cpu_sigma
        self._slowdown = generator.lognormvariate(0, sigma) if sigma else 1
        self._encode_ms = self._slowdown * self._workload.encode_ms
        self.ready_version = None  # The head when it had trained.
        bytes_per_s = 125_000 * self.downlink_mbit_s
        self._budget = TurnBudget(
            slot_ms=model.state.parameters.slot_ms,
            byte_count=125_000 * self._workload.delta_mbit,
            encode_ms=self._encode_ms,
            uplink_bytes_per_s=bytes_per_s / 5,
        )
        self.attempt_count = self.downloaded_mbit = 0
        self._prepared_ms = None
        self._version = None  # Of its weights.
        self._download = None  # The version, and the time of its arrival.

    def run_turns(self):
        while True:
            while (reply := self._poll_leader()).state is not QueueState.ASSIGNED:
                is_active = reply.state is QueueState.CALLED and self.behavior != "idle"
                yield self._workload.tick_ms if is_active else reply.poll_interval_ms
            yield from self._run_turn()
            if self._is_newcomer:
                self._model.add_device("newcomer")
                return
            if self.account_id not in self._model.state.tickets:
                self._model.apply_request(self.account_id, commands.JoinQueue())

    def _run_turn(self):
        model, generator, start_ms = self._model, self._model.generator, self._model.clock.time_ms
        training_ms = self._slowdown * generator.uniform(*model.workload.training_range_ms)
        training_ms = min(
            training_ms, max(model.workload.training_range_ms[1], model.workload.turn_ms)
        )
        delays_ms = {"staller": 0, "liar": math.inf, **dict.fromkeys(SPOILERS, 0)}
        ready_ms = start_ms + delays_ms.get(self.behavior, training_ms)
        vanish_ms = start_ms + generator.uniform(
            0, training_ms + model.state.parameters.slot_ms / 2
        )
        attempt_version, upload_end_ms, permission_ms = None, math.inf, 0
        while (turn := model.state.find_pending_turn(self.account_id)) is not None:
            now_ms = model.clock.time_ms
            silence_ms = {"vanish": min(vanish_ms, upload_end_ms), "late": upload_end_ms}
            if now_ms < silence_ms.get(self.behavior, math.inf):
                reply = self._poll_leader(progress=float(now_ms >= ready_ms))
                if now_ms >= ready_ms and self.ready_version is None:
                    self.ready_version = reply.head_version
                if reply.slot is SlotState.NONE or reply.head_version != attempt_version:
                    attempt_version, slot_start_ms = reply.head_version, now_ms
                    upload_end_ms, is_upload_pending = math.inf, False
                if reply.slot is not SlotState.SUBMIT:
                    permission_ms = now_ms + self._workload.tick_ms  # Its upload waits for that.
                if reply.slot is not SlotState.NONE and upload_end_ms == math.inf:
                    step_ms = self._draw_step_ms()
                    delivery_ms = self._compute_delivery_ms(now_ms - slot_start_ms, step_ms)
                    upload_end_ms = now_ms + delivery_ms
                    upload_start_ms = now_ms + step_ms + self._encode_ms
                    is_upload_pending = self.behavior not in SPOILERS and upload_end_ms < math.inf
                if (
                    is_upload_pending
                    and reply.slot is SlotState.SUBMIT
                    and now_ms >= upload_start_ms
                ):
                    upload_end_ms += max(permission_ms - upload_start_ms, 0)
                    is_upload_pending = False
                    self.attempt_count += 1
                if self.behavior == "informed-spoiler" and reply.slot is SlotState.SUBMIT:
                    remaining_ms = model.scheduler.slots._compute_remaining_ms(turn.turn_id)
                    upload_end_ms = now_ms + remaining_ms - self._workload.tick_ms
                if reply.slot is SlotState.SUBMIT and now_ms >= upload_end_ms:
                    model.scheduler.authorize_submission(turn.turn_id)
                    model.submit_turn(turn)
            yield self._workload.tick_ms

    def _draw_step_ms(self):
        sigma = self._workload.step_sigma
        factor = self._model.generator.lognormvariate(0, sigma) if sigma else 1
        return factor * self._slowdown * self._workload.step_ms

    def _compute_delivery_ms(self, slot_elapsed_ms, step_ms):
        last_moment_ms = self._budget.slot_ms - slot_elapsed_ms - 3 * self._workload.tick_ms
        if self.behavior in SPOILERS:
            return last_moment_ms
        if self.behavior == "staller" or self._version != self._model.state.head.version:
            return math.inf
        self.byte_share = Pacer(self._budget).compute_byte_share(slot_elapsed_ms + step_ms)
        upload_ms = self.byte_share * 5000 * self._workload.delta_mbit / self.downlink_mbit_s
        min_ms = last_moment_ms if self.behavior == "delayer" else 0
        return max(step_ms + self._encode_ms + upload_ms, min_ms)

    def _poll_leader(self, progress=0.0):
        model = self._model
        if self._download and model.clock.time_ms >= self._download[1]:
            self._version, self._download = self._download[0], None
        has_weights = self._version is not None
        weights_hash = model.state.versions[self._version].weights_hash if has_weights else None
        fields = {"weights_hash": weights_hash, "progress": progress}
        model.presence_fields[self.account_id] = fields
        reply = model.poll_presence(self.account_id)
        if reply.head and self._prepared_ms is None:
            range_ms = self._workload.preparation_range_ms
            self._prepared_ms = reply.time_ms + (
                model.generator.uniform(*range_ms) if range_ms else 0
            )
        is_prepared = reply.head and reply.time_ms >= self._prepared_ms
        if is_prepared and reply.head_version != self._version and not self._download:
            self._start_download(reply.head_version)
        return reply

    def _start_download(self, version):
        size_mbit = self._workload.snapshot_mbit + version % 16 * self._workload.delta_mbit
        if self._version is not None:
            size_mbit = min(size_mbit, (version - self._version) * self._workload.delta_mbit)
        duration_ms = (
            0
            if self.behavior in ("liar", "staller", *SPOILERS)
            else 1000 * size_mbit / self.downlink_mbit_s
        )
        if self.behavior != "idle":
            self.downloaded_mbit += size_mbit
            self._download = version, self._model.clock.time_ms + duration_ms
