"""The replica process: a core without I/O, its runtime and its HTTP APIs."""
