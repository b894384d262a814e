"""Presence, calls, leases and validation jobs. Time and randomness are inputs."""
