"""Typed API client with failover, monotonic reads and verified downloads."""
