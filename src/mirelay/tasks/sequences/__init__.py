"""What `chat` and `speech` share: both predict tokens with a transformers model."""
