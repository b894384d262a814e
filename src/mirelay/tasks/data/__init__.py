"""Selects, identifies and divides the examples of any task."""
