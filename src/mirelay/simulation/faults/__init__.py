"""Injects faults into the real processes of a run, from outside their code."""
