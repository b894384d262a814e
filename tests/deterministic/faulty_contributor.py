"""A contributor who draws one misbehavior for each turn, which the ledger must fence."""

from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.protocol import commands, events
from mirelay.protocol.api import SlotState
from tests.deterministic.contributor import Contributor, create_submission

BEHAVIORS = (
    *("train", "cheat", "cheat", "cheat", "cheat", "cheat", "vanish", "withdraw", "withdraw"),
    *("late", "early", "ignore_slot", "wrong_parent", "stall", "never_ready"),
)


class FaultyContributor(Contributor):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.is_honest = False
        self._behavior = "train"
        self._offline_until_ms = 0
        self._last_segments = ()

    def _execute_effect(self, effect):
        world, delay_ms = self.world, 0
        if isinstance(effect, effects.StartSession):
            self._start_behavior(effect.turn)
        elif isinstance(effect, effects.SubmitResult) and self._behavior == "late":
            delay_ms = world.random.randrange(2 * world.genesis.parameters.slot_ms)
        elif isinstance(effect, effects.SubmitResult) and self._behavior == "stall":
            return
        elif isinstance(effect, effects.SendPoll | effects.UploadResult):
            delay_ms = max(self._offline_until_ms - world.now_ms, 0)
        if not self.is_honest and world.random.random() < 0.1:
            if isinstance(effect, effects.ObtainVersion):
                delay_ms = world.random.randrange(4000)
            elif isinstance(effect, effects.PrepareTraining):
                withdrawal = commands.WithdrawCredits(world.random.choice([50, 4700]), "payee")
                self.send_request(world.random.choice([commands.LeaveQueue(), withdrawal]))
        self._continue_effect(delay_ms, super()._execute_effect, effect)

    def _start_behavior(self, turn):
        world = self.world
        self._behavior = "train" if self.is_honest else world.random.choice(BEHAVIORS)
        world.record_event("behavior", self._behavior, f"turn {turn.turn_id}")
        if self._behavior == "vanish":  # The contributor returns at about the time of the expiry.
            offline_ms = world.genesis.parameters.lease_ms + world.random.randrange(1500)
            self._offline_until_ms = world.now_ms + offline_ms
        elif self._behavior == "withdraw":
            self.send_request(commands.WithdrawTurn(turn.turn_id))
        elif self._behavior == "early":
            self._submit_untrained(turn, turn)
        elif self._behavior == "wrong_parent":
            old_parent = replace(turn, parent_version=max(turn.parent_version - 1, 0))
            other_weights = replace(turn, parent_hash=self.key)
            self._submit_untrained(turn, world.random.choice([old_parent, other_weights]))

    def _submit_untrained(self, turn, signed_turn):
        result = self._create_result(turn)
        del self.world.checker.lineage.trained_hashes[result.weights_hash]
        self.call_leader(lambda process: self._put_segments(turn, result, process))
        self.send_request(create_submission(signed_turn, result))

    def _post_presence(self, presence, process):
        if self._behavior == "never_ready":
            presence = replace(presence, progress=0)
        reply = super()._post_presence(presence, process)
        return replace(reply, slot=SlotState.SUBMIT) if self._behavior == "ignore_slot" else reply

    def _create_result(self, turn):
        result = super()._create_result(turn)
        if self._last_segments and self.world.random.random() < 0.5:
            # A blob then has names from several turns, whose outcomes may differ.
            result = replace(result, segments=(self._last_segments[-1], result.segments[0]))
        self._last_segments = result.segments
        is_cheating = self._behavior == "cheat"
        return (
            replace(result, weights_hash="f" + result.weights_hash[1:]) if is_cheating else result
        )

    def _observe_event(self, event):
        super()._observe_event(event)
        world = self.world
        is_accepted = isinstance(event, events.VersionAccepted) and event.turn_id
        if not is_accepted or self.is_honest:
            return
        if world.random.random() < (0.6 if event.weights_hash.startswith("f") else 0.15):
            window_ms = world.genesis.parameters.window_ms
            delay_ms = world.random.choice([100, window_ms - 100, window_ms + 200])
            request = commands.OpenChallenge(
                event.turn_id, 400, world.random.choice(["", "trigger"])
            )
            world.schedule_event(delay_ms, self.send_request, request)
