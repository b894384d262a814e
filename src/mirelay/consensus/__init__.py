"""Raft without I/O, with its log store and transport."""
