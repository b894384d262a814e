"""Finds, hashes and loads the code of an operator's own task."""
