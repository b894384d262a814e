"""The state of a running network, and the causes of a stall."""
