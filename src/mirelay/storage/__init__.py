"""Durable files, content-addressed blobs and snapshots."""
