"""Checks and rotates the validators' secret dataset."""
