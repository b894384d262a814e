"""A host of the production `ContributorCore`, with virtual weights. It crashes and restarts."""

from functools import partial

from mirelay.contributor import effects
from mirelay.contributor.core import ContributorCore
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.submission import EncodedTurn
from mirelay.contributor.turn_machine import StopMode
from mirelay.protocol import commands, events
from mirelay.protocol.api import MAX_PAGE_SIZE, UploadDeclaration
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import CLIENT_VERSION
from tests.deterministic.checkers.violation import ViolationError
from tests.deterministic.client import Client
from tests.deterministic.network_definition import OPERATOR_KEY, compute_hash, create_message

RETRY_DELAY_MS = 200
MAX_CRASH_DOWNTIME_MS = 200
# So that a turn has at most one interruption.
INTERRUPTION_INTERVALS_MS = (6000, 12_000)
WAKING_EVENT_TYPES = (
    events.TurnAssigned,
    events.TurnSubmitted,
    events.TurnDeferred,
    events.VersionAccepted,
    events.TurnClosed,
)


def create_submission(turn, result):
    return commands.SubmitTurn(
        turn.turn_id, turn.parent_version, turn.parent_hash, result.references, result.weights_hash
    )


class Contributor(Client):
    def __init__(self, world, name):
        super().__init__(world, compute_hash(name))
        self.is_interruptible = True
        self._name = name
        self._step_ms = world.random.choice([20, 50])
        # These survive a crash.
        self._device_id, self._sequence, self._ledger_index = world.create_name(), 0, 0
        self._saved_result = None
        self._exit_process()
        world.event_listeners.append(self._observe_event)
        world.moment_listeners.append(self._observe_moment)
        voucher = commands.Voucher(5000, world.random.random() < 0.2, serial=name)
        request = commands.RedeemVoucher(create_message(OPERATOR_KEY, voucher))
        # A second device of the account finds the voucher redeemed.
        world.schedule_event(
            world.random.randrange(400), self.send_request, request, lambda _: self._start_process()
        )
        world.schedule_event(world.random.randrange(1000, 9000), self._interrupt_process)

    def _start_process(self):
        self.core = ContributorCore()
        self._advance_core()

    def _exit_process(self):
        self.core, self._effects, self._held_poll = None, [], None
        self._held_hash = self._base_hash = self._trained_hash = self._encoded_turn_id = None
        self._version_hashes, self._turns = {}, {}

    def _interrupt_process(self):
        world, core = self.world, self.core
        world.schedule_event(
            world.random.randint(*INTERRUPTION_INTERVALS_MS), self._interrupt_process
        )
        if core is None or core.stop_mode is not None or not self.is_interruptible:
            return
        phase = core.turn_machine.phase.name.lower() if core.turn_machine else "no_turn"
        if world.random.random() < 0.7:
            world.record_event("contributor_crash", phase, self._name)
            self._exit_process()
            world.schedule_event(world.random.randrange(MAX_CRASH_DOWNTIME_MS), self._start_process)
        else:
            world.record_event("contributor_stop", phase, self._name)
            core.request_stop(StopMode.ORDERLY)
            self._advance_core()

    def _advance_core(self):
        if self.core.is_finished:
            self._exit_process()
            lease_ms = self.world.genesis.parameters.lease_ms
            self.world.schedule_event(2 * lease_ms, self._start_process)
            return
        previous, self._effects = self._effects, self.core.plan_effects(self.world.now_ms)
        for effect in self._effects:
            if effect not in previous:
                self._continue_effect(int(effect.delay_ms), self._execute_effect, effect)

    def _continue_effect(self, delay_ms, action, effect, *arguments):
        """Call `action` later, unless `effect` has ended by then."""
        self.world.schedule_event(
            delay_ms, lambda: effect in self._effects and action(effect, *arguments)
        )

    def _finish_effect(self, effect, outcome=None):
        if isinstance(outcome, RequestError):
            self.world.record_event("refusal", outcome.code, self._name)
            self.core.handle_refusal(self.world.now_ms, effect, outcome)
        else:
            self.core.handle_result(self.world.now_ms, effect, outcome)
        self._advance_core()

    def _execute_effect(self, effect):
        match effect:
            case effects.SendPoll():
                self._start_poll(effect)
            case effects.RequestTicket():
                self._send_command(effect, commands.JoinQueue(client_version=CLIENT_VERSION))
            case effects.UploadResult():
                self._continue_effect(self.world.draw_delay(), self._upload_result, effect)
            case effects.SaveResult():
                self._continue_effect(self.world.draw_delay(), self._save_result, effect)
            case effects.SubmitResult():
                self._submit_result(effect)
            case effects.Withdraw():
                self._withdraw_turn(effect)
            case _:
                is_step = isinstance(effect, effects.RunStep)
                delay_ms = self._step_ms if is_step else self.world.draw_delay()
                self._continue_effect(
                    delay_ms, self._finish_effect, effect, self._compute_result(effect)
                )

    def _compute_result(self, effect):
        result = None
        match effect:
            case effects.ReplaceDeviceId():
                self._device_id = self.world.create_name()
            case effects.ObtainVersion():
                result = self._held_hash = self._version_hashes[effect.version]
            case effects.ReportVerdict() | effects.ReportSettlement():
                result = self._turns[effect.turn_id]
            case effects.LoadResult():
                saved = self._saved_result
                turn = effect.turn
                if saved and (saved.turn_id, saved.parent_hash) == (turn.turn_id, turn.parent_hash):
                    self.world.record_event("session", "loaded_result", f"turn {turn.turn_id}")
                    result = saved
            case effects.StartSession() | effects.RebaseSession():
                if any(isinstance(item, effects.ObtainVersion) for item in self._effects):
                    raise ViolationError("overwritten_version", f"{self._name} runs {effect}")
                if self._encoded_turn_id == effect.turn.turn_id:
                    self.world.record_event("session", "rebased_result", self._name)
                self._base_hash, parameters = self._held_hash, self.world.genesis.parameters
                self._trained_hash = self._encoded_turn_id = None
                result = TurnBudget(
                    duration_ms=parameters.turn_duration_ms,
                    timeout_ms=parameters.turn_timeout_ms,
                    slot_ms=parameters.slot_ms,
                    max_step_count=self.world.random.choice([1, 3, 40, 40]),
                    byte_count=100,
                    step_ms=self._step_ms,
                    encode_ms=10,
                )
            case effects.RunStep():
                self._trained_hash = self._base_hash
            case effects.EncodeResult():
                self._encoded_turn_id = effect.turn.turn_id
                result = self._create_result(effect.turn)
        return result

    def _create_result(self, turn):
        """Validators recognize a cheater's submission by the first digit of its hash."""
        name = self.world.create_name()
        segments = tuple(f"{name}-{i}".encode() for i in range(self.world.random.randint(1, 2)))
        weights_hash = "0" + compute_hash(name)[1:]
        self.world.checker.lineage.trained_hashes[weights_hash] = self._trained_hash
        return EncodedTurn(turn.turn_id, self._base_hash, segments, weights_hash, b"")

    def _save_result(self, effect):
        self._saved_result = effect.result
        self._finish_effect(effect, None)

    def _upload_result(self, effect):
        handler = partial(self._put_segments, effect.turn, effect.result)
        self._attempt_call(effect, handler, self._upload_result)

    def _put_segments(self, turn, result, process):
        self._require_ledger_index(process)
        for segment in result.references:
            declaration = UploadDeclaration(turn.turn_id, turn.parent_version, segment)
            process.put_segment(self.key, declaration)
        return True

    def _submit_result(self, effect):
        turn, result = effect.turn, effect.result
        if result is not self._saved_result or result.parent_hash != turn.parent_hash:
            raise ViolationError("invalid_submission", f"{self._name} submits {result} for {turn}")
        self._send_command(effect, create_submission(turn, result))

    def _withdraw_turn(self, effect):
        turn_id = effect.turn.turn_id
        self.world.record_event("withdrawal", effect.cause, f"turn {turn_id}")
        self._send_command(effect, commands.WithdrawTurn(turn_id, effect.cause))

    def _send_command(self, effect, request):
        def handle_outcome(code):
            if isinstance(effect, effects.RequestTicket):
                outcome = code is None
            else:
                outcome = code and RequestError(code, "Refused.")
            self._continue_effect(0, self._finish_effect, effect, outcome)

        self.send_request(request, handle_outcome, lambda: effect not in self._effects)

    def _start_poll(self, effect):
        """A poll that the leader would hold is sent at the end of that time instead."""
        if self.core.create_presence(self._device_id, 0).seen_revision is None:
            self._send_poll(effect)
        else:
            self._held_poll = effect
            hold_ms = self.core.reply.poll_interval_ms
            if leader := self.world.find_leader():
                hold_ms = leader.process.core.proposer.scheduler.compute_hold_ms(self.key)
            self._continue_effect(hold_ms, self._release_poll, effect)

    def _observe_event(self, event):
        if isinstance(event, WAKING_EVENT_TYPES):
            self._wake_poll()

    def _observe_moment(self, moment, _machine):
        if moment == "slot_changed" and self.core is not None and self.core.turn is not None:
            self._wake_poll()

    def _wake_poll(self):
        if self._held_poll is not None:
            self._continue_effect(self.world.draw_delay(), self._release_poll, self._held_poll)

    def _release_poll(self, effect):
        if self._held_poll is effect:
            self._held_poll = None
            self._send_poll(effect)

    def _send_poll(self, effect):
        self._sequence += 1
        presence = self.core.create_presence(self._device_id, self._sequence)
        self._attempt_call(effect, partial(self._post_presence, presence), self._send_poll)

    def _require_ledger_index(self, process):
        """The header `Mirelay-Min-Index` does this for every request of the real client."""
        if process.core.applied_index < self._ledger_index:
            raise RequestError(ErrorCode.NOT_LEADER, "The replica is behind the client.")

    def _post_presence(self, presence, process):
        self._require_ledger_index(process)
        reply = process.post_presence(self.key, presence)
        state = process.core.get_applied_state().ledger_state
        self._ledger_index = state.index
        # A copy, because the state becomes unreadable if its replica loses the snapshot file.
        turns = state.list_recent_turns(self.key, MAX_PAGE_SIZE)
        self._turns = {turn.turn_id: turn for turn in turns}
        self._version_hashes[reply.head_version] = reply.head_hash
        self.world.coverage[f"slot.{reply.slot}"] += 1
        return reply

    def _attempt_call(self, effect, handler, retry_call):
        if (outcome := self.call_leader(handler)) is None:
            self._continue_effect(RETRY_DELAY_MS, retry_call, effect)
        else:
            self._finish_effect(effect, outcome)
