"""The offline runs that a network is compared with: the ideal relay, and pooled training."""
