"""Runs turns on an offline chain, without a network."""
