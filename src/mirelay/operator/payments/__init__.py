"""Exports what the operator owes for withdrawn credits."""
