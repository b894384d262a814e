"""Compares an offline chain that has cheaters with pooled training (docs/real-data.md)."""
