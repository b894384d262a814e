"""Compares the verdicts of two releases in offline chains (docs/performance.md)."""
