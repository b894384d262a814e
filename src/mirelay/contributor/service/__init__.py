"""Contributes in the background, under the operating system's own service manager."""
