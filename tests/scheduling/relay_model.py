"""Modelled devices at full size, on the real scheduler and ledger, in virtual time."""

import heapq
import itertools
import random
from dataclasses import dataclass, field

from mirelay.contributor.pacing import Pacer, TurnBudget, estimate_latency_ms
from mirelay.protocol import commands
from mirelay.protocol.api import QueueState
from mirelay.protocol.commands import GateDecision
from mirelay.protocol.records import TurnState
from tests.deterministic.network_definition import OPERATOR_KEY
from tests.scheduling.harness import Harness

TURN_MS, STEP_MS = 180_000, 500
MIN_HEAD_TRAINING_MS, ENCODING_MS = 2000, 1500
SNAPSHOT_MBIT, DELTA_MBIT = 6400, 448


@dataclass(frozen=True)
class Workload:
    """`behaviors` counts the online devices of each kind.

    A `newcomer` draws a behavior from `newcomer_shares`, and is replaced after one turn. The others
    queue again. `idle` never downloads, `liar` reports each head without downloading and never
    submits, and `slow` is honest with a tenth of the link rate.
    """

    behaviors: dict[str, int]
    link_sigma: float = 0.0  # Of the logarithm of the rates, around 100 Mbit/s down and 20 up.
    gate_ms: int = 15_000
    liar_latency_ms: int | None = None  # What a `liar` reports, instead of an honest estimate.
    parameters: dict[str, int] = field(default_factory=dict)
    newcomer_shares: dict[str, int] = field(
        default_factory=lambda: {"honest": 85, "vanish": 5, "cheat": 10}
    )


class RelayModel(Harness):
    def __init__(self, workload, seed):
        depth = workload.parameters.get("pipeline_depth", 4)
        defaults = {
            "pipeline_depth": depth,
            "turn_duration_ms": TURN_MS,
            "turn_timeout_ms": TURN_MS + TURN_MS // depth,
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
            self.advance_clock(STEP_MS)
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
        for turn in self.state.pending_turns[:1]:
            if turn.submission and self.clock.time_ms >= turn.submission.time_ms + gate_ms:
                if self.devices[turn.account_id].behavior == "cheat":
                    self.report_gate(turn, GateDecision.REJECT)
                else:
                    self.report_gate(turn, GateDecision.ACCEPT)
                    self.report_audit(turn)


class Device:
    """Its generator methods yield the time until their next action."""

    def __init__(self, model, account_id, behavior):
        self._model, self.account_id = model, account_id
        self._is_newcomer, generator = behavior == "newcomer", model.generator
        if self._is_newcomer:
            shares = model.workload.newcomer_shares
            (behavior,) = generator.choices(list(shares), list(shares.values()))
        self.behavior = behavior
        scale = generator.lognormvariate(0, model.workload.link_sigma)
        self.downlink_mbit_s = (10 if behavior == "slow" else 100) * scale
        bytes_per_s = 125_000 * self.downlink_mbit_s
        self._budget = TurnBudget(
            interval_ms=model.state.parameters.interval_ms,
            pipeline_depth=model.state.parameters.pipeline_depth,
            byte_count=125_000 * DELTA_MBIT,
            step_ms=MIN_HEAD_TRAINING_MS,
            encode_ms=ENCODING_MS,
            downlink_bytes_per_s=bytes_per_s,
            uplink_bytes_per_s=bytes_per_s / 5,
        )
        self._latency_ms = estimate_latency_ms(self._budget)
        self._version = None  # Of its weights.
        self._download = None  # The version, and the time of its arrival.

    def run_turns(self):
        while True:
            while (reply := self._poll_leader()).state is not QueueState.ASSIGNED:
                is_active = reply.state is QueueState.CALLED and self.behavior != "idle"
                yield STEP_MS if is_active else reply.poll_interval_ms
            yield from self._run_turn()
            if self._is_newcomer:
                self._model.add_device("newcomer")
                return
            self._model.apply_request(self.account_id, commands.JoinQueue())

    def _run_turn(self):
        model, submit_ms = self._model, None
        vanish_ms = model.clock.time_ms + model.generator.randrange(TURN_MS)
        while (turn := model.state.find_pending_turn(self.account_id)) is not None:
            now_ms = model.clock.time_ms
            if self.behavior != "vanish" or now_ms < vanish_ms:
                self._poll_leader()
            if submit_ms is None and turn.due_ms and self._version == turn.parent_version:
                encoded_ms = now_ms + MIN_HEAD_TRAINING_MS + ENCODING_MS
                self.byte_share = Pacer(self._budget).compute_byte_share(
                    turn.due_ms - now_ms - MIN_HEAD_TRAINING_MS, turn.deadline_ms - turn.due_ms
                )
                submit_ms = max(turn.due_ms, encoded_ms + self.byte_share * self._budget.upload_ms)
                vanish_ms = min(vanish_ms, submit_ms)
            is_due = submit_ms is not None and submit_ms <= now_ms <= turn.deadline_ms
            if (
                is_due
                and turn.state is TurnState.TRAINING
                and self.behavior not in ("vanish", "liar")
            ):
                model.submit_turn(turn)
            yield STEP_MS

    def _poll_leader(self):
        model = self._model
        if self._download and model.clock.time_ms >= self._download[1]:
            self._version, self._download = self._download[0], None
        has_weights = self._version is not None
        weights_hash = model.state.versions[self._version].weights_hash if has_weights else None
        latency_ms = self._latency_ms if has_weights else 0
        if self.behavior == "liar":
            latency_ms = model.workload.liar_latency_ms or latency_ms
        fields = {"weights_hash": weights_hash, "latency_ms": latency_ms}
        model.presence_fields[self.account_id] = fields
        reply = model.poll_presence(self.account_id)
        if reply.head and reply.head_version != self._version and not self._download:
            self._start_download(reply.head_version)
        return reply

    def _start_download(self, version):
        size_mbit = SNAPSHOT_MBIT + version % 16 * DELTA_MBIT
        if self._version is not None:
            size_mbit = min(size_mbit, (version - self._version) * DELTA_MBIT)
        duration_ms = 0 if self.behavior == "liar" else 1000 * size_mbit / self.downlink_mbit_s
        if self.behavior != "idle":
            self._download = version, self._model.clock.time_ms + duration_ms
