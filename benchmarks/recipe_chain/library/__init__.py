"""The proposed recipe and gate. They import only each other and `mirelay`, so they can move."""
