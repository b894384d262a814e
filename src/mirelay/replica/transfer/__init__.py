"""State transfer to a replica with an empty or far older log (journal/state-transfer.md)."""
