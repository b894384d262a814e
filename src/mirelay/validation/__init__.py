"""The checks of a turn, without I/O: gate, audit, evidence and their calibration."""
