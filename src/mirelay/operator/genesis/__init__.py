"""Creates a network: version 0, the terms of its first turns, and the directories."""
