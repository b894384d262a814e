"""Creation and administration of a network."""
