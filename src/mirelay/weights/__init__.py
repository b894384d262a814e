"""Tensor manifest, segment codec and weight hashing."""
