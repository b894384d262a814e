"""The training loop, its recipe and its optimizers."""
