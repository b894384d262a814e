"""Creates, loads and protects the torch models of any task."""
