"""The checks of a turn, without I/O: gate, audit, spot check, evidence and their calibration."""
