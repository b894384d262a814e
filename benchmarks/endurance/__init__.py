"""Tens of thousands of versions on real replicas, under faults."""
