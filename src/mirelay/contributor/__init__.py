"""The contributor process: queue, prefetch, train, submit."""
