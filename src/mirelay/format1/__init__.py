"""Ledger format 1, whose log stored only commands and whose hashes cover generated text.

All but `conversion` is frozen: any change to a rule, even to a message, changes the hashes
of existing networks. The package imports nothing else from Mirelay, and works on plain JSON values.
"""
