"""An independent check of the promises, from outside (docs/fault-tests.md)."""
