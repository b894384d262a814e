"""Pretrained timm and transformers models for `photo-classes` (journal/pretrained-models.md)."""
