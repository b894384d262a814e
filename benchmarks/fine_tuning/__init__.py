"""Fine-tunes a hub model on real processes, with only the commands of docs/tutorial.md."""
