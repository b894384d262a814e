"""Compares an offline chain that has cheaters with pooled training (docs/performance.md)."""
