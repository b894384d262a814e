"""An independent check of the promises, from outside (docs/simulation.md)."""
