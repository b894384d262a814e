import dataclasses

from msgspec.structs import replace

from mirelay.contributor import effects
from mirelay.contributor.core import ContributorCore
from mirelay.contributor.pacing import TurnBudget
from mirelay.contributor.submission import EncodedTurn
from mirelay.protocol.api import PresenceReply, QueueState, SlotState
from mirelay.protocol.records import Turn

BUDGET = TurnBudget(
    duration_ms=160_000,
    timeout_ms=200_000,
    slot_ms=40_000,
    max_step_count=1000,
    byte_count=50_000_000,
    step_ms=1000,
    uplink_bytes_per_s=5e6,
)
TURN = Turn(1, "account", 0, "hash 0", 400, 0, 1, 0)
RESULT = EncodedTurn(1, "hash 0", (b"segment",), "child", b"")


class Device:
    """Only steps take time. An effect without an entry in `results` does not finish."""

    def __init__(self, **budget_fields):
        self.core, self.now_ms = ContributorCore(), 0
        self.step_versions, self._held_version, self._base_version = [], None, None
        self.is_leader_reachable = True  # It then answers a poll after each step.
        self._budget = dataclasses.replace(BUDGET, **budget_fields)
        self.results = {
            effects.UpdateUsedExamples: None,
            effects.PrepareTraining: None,
            effects.LoadResult: None,
            effects.ObtainVersion: "hash",
            effects.StartSession: self._budget,
            effects.RebaseSession: None,
            effects.RunStep: None,
        }

    def find_effect(self, effect_type):
        planned = self.core.plan_effects(self.now_ms)
        planned.sort(key=lambda effect: isinstance(effect, effects.RunStep))
        return next((effect for effect in planned if isinstance(effect, effect_type)), None)

    def finish_effect(self, effect_type, result=None):
        effect = self.find_effect(effect_type)
        assert effect is not None
        self.core.handle_result(self.now_ms, effect, result)

    def run_effects(self, duration_ms=BUDGET.slot_ms):
        end_ms = self.now_ms + duration_ms
        while self.now_ms < end_ms and (effect := self.find_effect(tuple(self.results))):
            match effect:
                case effects.ObtainVersion():
                    self._held_version = effect.version
                case effects.StartSession() | effects.RebaseSession():
                    self._base_version = self._held_version
                case effects.RunStep():
                    self.now_ms += self._budget.step_ms
                    self.step_versions.append(self._base_version)
                    if self.is_leader_reachable:
                        reply = replace(self.core.reply, time_ms=self.now_ms)
                        self.finish_effect(effects.SendPoll, reply)
            self.core.handle_result(self.now_ms, effect, self.results[type(effect)])
            self.core.plan_effects(self.now_ms)

    def receive_reply(self, state, version=0, **fields):
        reply = PresenceReply(state, 1000, self.now_ms, version, f"hash {version}", revision="a")
        self.finish_effect(effects.SendPoll, replace(reply, **fields))

    def receive_head(self, version=0, slot=SlotState.NONE):
        self.receive_reply(QueueState.ASSIGNED, version, turn=TURN, slot=slot)

    def follow_version(self, version=0, slot=SlotState.NONE):
        self.receive_head(version, slot)
        self.run_effects()

    def create_presence(self):
        return self.core.create_presence("device", 0)
