"""Backs up, restores and replaces the members of a network."""
