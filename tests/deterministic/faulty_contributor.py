"""A contributor who draws one misbehavior for each turn, which the ledger must fence."""

from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.protocol import commands, events
from tests.deterministic.contributor import Contributor

BEHAVIORS = ("train", "cheat", "cheat", "cheat", "vanish", "late", "withdraw", "early")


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
            delay_ms = world.genesis.parameters.slack_ms + world.random.randrange(-200, 800)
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
        elif self._behavior == "early":  # Also as a successor.
            result = self._create_result(turn)
            self.call_leader(lambda process: self._put_segments(result, process))
            self.send_request(
                commands.SubmitTurn(turn.turn_id, result.references, result.weights_hash)
            )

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
        if is_accepted and not self.is_honest and world.random.random() < 0.15:
            window_ms = world.genesis.parameters.window_ms
            delay_ms = world.random.choice([100, window_ms - 100, window_ms + 200])
            request = commands.OpenChallenge(event.turn_id, max_bond=400)
            world.schedule_event(delay_ms, self.send_request, request)
