"""The weights that simulated cheaters submit in place of an honest turn."""
