"""What all tasks with a pretrained model share (journal/pretrained-models.md)."""
