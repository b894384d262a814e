"""Predicts a network from an offline chain on the operator's own examples."""
