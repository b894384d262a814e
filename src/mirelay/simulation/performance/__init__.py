"""Home links, slow CPUs and light clients, and the measurements of what they cost."""
