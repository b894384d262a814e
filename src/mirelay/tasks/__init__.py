"""The Task protocol, the training loop and the built-in tasks."""
