"""The effects that a core wants to be running. Its host starts and cancels tasks to match."""

from mirelay.contributor.effects import Effect


class RunningEffects:
    def __init__(self) -> None:
        self._effects: dict[type[Effect], Effect] = {}

    def list_effects(self) -> list[Effect]:
        return list(self._effects.values())

    def has_effect(self, *effect_types: type[Effect]) -> bool:
        return any(isinstance(effect, effect_types) for effect in self._effects.values())

    def start_effect(self, effect: Effect) -> None:
        """Do nothing if an effect of the same type is running."""
        self._effects.setdefault(type(effect), effect)

    def cancel_effects(self, *effect_types: type[Effect]) -> None:
        for effect in self.list_effects():
            if isinstance(effect, effect_types):
                del self._effects[type(effect)]

    def finish_effect(self, effect: Effect) -> bool:
        """Return False if it was cancelled, so that its outcome must be ignored."""
        if self._effects.get(type(effect)) is not effect:
            return False
        del self._effects[type(effect)]
        return True
