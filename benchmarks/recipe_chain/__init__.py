"""Compares recipes and gates in offline chains on pretrained models. See README.md."""
