"""Gate, audit, calibration and the validator process."""
