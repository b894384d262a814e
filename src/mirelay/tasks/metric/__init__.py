"""The metric in which turns step and deltas are measured (journal/preconditioned-recipe.md)."""
