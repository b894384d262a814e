"""The mirelay command."""
