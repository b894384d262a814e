"""Checks a recorded run against the five promises, independently of the ledger's state machine."""
