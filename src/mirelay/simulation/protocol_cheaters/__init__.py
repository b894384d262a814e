"""Behaviors that abuse the protocol, as opposed to the strategies that abuse the weights."""
