"""Importing this module does not import torch."""


class CalibrationError(ValueError):
    """The gate's limits are invalid, or the task, its data or its recipe cannot support any."""
