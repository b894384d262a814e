"""Scenario runner, scripted cheaters, history checker and report."""
