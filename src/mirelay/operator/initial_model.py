"""Re-exports `InitialModel` for the modules that have not moved to `genesis`."""

from mirelay.operator.genesis.model import InitialModel

__all__ = ["InitialModel"]
