"""The variables that override the choice of a backend. This module does not import torch."""

DEVICE_VARIABLE = "MIRELAY_DEVICE"
PRECISION_VARIABLE = "MIRELAY_PRECISION"
AUTOMATIC = "auto"

CHOICES = {
    DEVICE_VARIABLE: (AUTOMATIC, "cpu", "cuda", "mps"),
    PRECISION_VARIABLE: (AUTOMATIC, "float32"),
}
