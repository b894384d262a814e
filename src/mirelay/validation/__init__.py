"""The checks of a turn, without I/O: gate, confirmation, score, evidence and their calibration."""
